package fetch

import (
	"bytes"
	"context"
	"errors"
	"net/http"

	"petrel.example/petrel/client/wire"
)

// ReadLocation returns the content of a URL or a file. The result exceeds MaxSize by at most one byte.
func ReadLocation(ctx context.Context, httpClient *http.Client, location string, maxSize int64) ([]byte, error) {
	if wire.IsURL(location) {
		return Body(ctx, httpClient, Request{URL: location, MaxSize: maxSize})
	}
	var content bytes.Buffer
	err := CopyFileRange(ctx, &content, location, 0, maxSize+1)
	return content.Bytes(), err
}

var errOtherSize = errors.New("the size differs from that in the manifest")

// CheckFileSize returns nil if the file at location, a URL or a path, has expectedSize. It reads at most two bytes.
func CheckFileSize(ctx context.Context, httpClient *http.Client, location string, expectedSize int64) error {
	if !wire.IsURL(location) {
		var tail bytes.Buffer
		offset := max(expectedSize-1, 0)
		if err := CopyFileRange(ctx, &tail, location, offset, 2); err != nil ||
			offset+int64(tail.Len()) == expectedSize {
			return err
		}
		return errOtherSize
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, location, nil)
	if err != nil {
		return NewUnreachableError(err)
	}
	response, err := httpClient.Do(request.WithContext(context.WithValue(ctx, requestURLKey{}, request.URL)))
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
