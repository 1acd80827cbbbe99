package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"

	"petrel.example/petrel/client/wire"
)

var errOtherSize = errors.New("the size differs from that in the manifest")

// CheckMirroredRound returns nil if Options.Mirror has the signed header and manifest of round number, and
// each file of that manifest at its full size. It asks no operator, and does not hash those files.
func (c *Client) CheckMirroredRound(ctx context.Context, number uint64) error {
	location := wire.FormatRoundLocation(c.locateMirror(ctx), number)
	manifest, header, err := c.fetchManifest(ctx, location, "")
	if err != nil {
		return err
	} else if header.Round != number {
		return errOtherHeader
	}
	for _, entry := range manifest.Files {
		if err := c.checkFileSize(ctx, location+"/"+entry.Name, entry.Size); err != nil {
			return fmt.Errorf("%s: %w", entry.Name, err)
		}
	}
	return nil
}

func (c *Client) checkFileSize(ctx context.Context, location string, expectedSize int64) error {
	if !wire.IsURL(location) {
		var tail bytes.Buffer
		offset := max(expectedSize-1, 0)
		if err := copyFileRange(ctx, &tail, location, offset, 2); err != nil || offset+int64(tail.Len()) == expectedSize {
			return err
		}
		return errOtherSize
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, location, nil)
	if err != nil {
		return newUnreachableError(err)
	}
	response, err := c.httpClient.Do(request.WithContext(context.WithValue(ctx, requestURLKey{}, request.URL)))
	if err != nil {
		return classifyTransportError(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return parseErrorResponse(response)
	} else if max(response.ContentLength, 0) != expectedSize { // A server may omit the length of an empty file.
		return errOtherSize
	}
	return nil
}
