package client

import (
	"bytes"
	"encoding/json"
)

// The size limits of JSON responses, in bytes.
const (
	maxReceiptSize = 64 << 10
	// maxQuerySize is for a round, a lookup and a status.
	maxQuerySize = 1 << 20
	// maxAmendmentsSize is for a network file and for amendments. Operators apply it to both together.
	maxAmendmentsSize = 8 << 20
	// maxDocumentSize limits a JSON response that has no limit of its own.
	maxDocumentSize = 16 << 20

	// A document may have one array element or object member for each sizeLimitPerValue bytes of its size limit.
	sizeLimitPerValue = 64
)

// getMaxBatchResponseSize allows a receipt with every operator's signature for each submission.
func (c *Client) getMaxBatchResponseSize(submissionCount int) int64 {
	const maxResultSize, maxSignatureSize = 3 << 10, 256
	return maxReceiptSize + int64(submissionCount)*int64(maxResultSize+maxSignatureSize*len(c.endpoints))
}

// checkValueCount bounds the memory that decoding text takes. The
// size alone does not, because the three bytes "{}," can become hundreds.
func checkValueCount(text []byte, maxSize int64) error {
	if maxCount := maxSize / sizeLimitPerValue; int64(bytes.Count(text, []byte(","))) > maxCount {
		return newInvalidResponseError("the document has more than %d values", maxCount)
	}
	return nil
}

// decodeDocument decodes a response whose size limit is maxSize. It ignores
// unknown fields, so that operators can be upgraded before clients.
func decodeDocument[T any](text []byte, maxSize int64) (*T, error) {
	if err := checkValueCount(text, maxSize); err != nil {
		return nil, err
	}
	document := new(T)
	if err := json.Unmarshal(text, document); err != nil {
		return nil, newInvalidResponseError("%.200q", err)
	}
	return document, nil
}
