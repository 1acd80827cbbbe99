package fetch

import (
	"bytes"
	"encoding/json"
)

// The size limits of JSON responses, in bytes.
const (
	MaxReceiptSize = 64 << 10
	// MaxQuerySize is for a round, a lookup and a status.
	MaxQuerySize = 1 << 20
	// MaxAmendmentsSize is for a network file and for amendments. Operators apply it to both together.
	MaxAmendmentsSize = 8 << 20
	// MaxDocumentSize limits a JSON response that has no limit of its own.
	MaxDocumentSize = 16 << 20

	// A document may have one array element or object member for each sizeLimitPerValue bytes of its size limit.
	sizeLimitPerValue = 64
)

// CheckValueCount bounds the memory that decoding text takes. The
// size alone does not, because the three bytes "{}," can become hundreds.
func CheckValueCount(text []byte, maxSize int64) error {
	if maxCount := maxSize / sizeLimitPerValue; int64(bytes.Count(text, []byte(","))) > maxCount {
		return NewInvalidResponseError("the document has more than %d values", maxCount)
	}
	return nil
}

// DecodeDocument decodes a response whose size limit is MaxSize. It ignores
// unknown fields, so that operators can be upgraded before clients.
func DecodeDocument[T any](text []byte, maxSize int64) (*T, error) {
	if err := CheckValueCount(text, maxSize); err != nil {
		return nil, err
	}
	document := new(T)
	if err := json.Unmarshal(text, document); err != nil {
		return nil, NewInvalidResponseError("%.200q", err)
	}
	return document, nil
}
