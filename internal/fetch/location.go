package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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

var errOtherSize = NewInvalidResponseError("the size differs from that in the manifest")

// rangeIgnoredError is the whole file in answer to a range request.
type rangeIgnoredError struct {
	fileSize int64 // -1 if the headers do not tell it.
}

func newRangeIgnoredError(response *http.Response) error {
	if response.Header.Get("Content-Encoding") != "" {
		return &rangeIgnoredError{-1}
	}
	return &rangeIgnoredError{response.ContentLength}
}

func (*rangeIgnoredError) Error() string { return "invalid response: HTTP 200 for a range request" }

func (*rangeIgnoredError) Unwrap() error { return ErrInvalidResponse }

// CheckFileSize returns nil if the file at location, a URL or a path, has expectedSize. It asks for the last byte
// and the one after it, because a response to HEAD need not have a length, and a signed URL allows only GET.
func CheckFileSize(ctx context.Context, httpClient *http.Client, location string, expectedSize int64) (err error) {
	var size byteCounter
	offset := max(expectedSize-1, 0)
	if wire.IsURL(location) {
		header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+1)}}
		err = Send(ctx, httpClient, Request{URL: location, Header: header, MaxSize: 2}, &size)
	} else {
		err = CopyFileRange(ctx, &size, location, offset, 2)
	}
	hasExpectedSize := err == nil && offset+int64(size) == expectedSize
	if whole, isWhole := errors.AsType[*rangeIgnoredError](err); isWhole && whole.fileSize >= 0 {
		hasExpectedSize, err = whole.fileSize == expectedSize, nil
	} else if !hasExpectedSize && wire.IsURL(location) && !errors.Is(err, ErrUnreachable) && !IsMissingFile(err) {
		size = 0 // The file can be empty or compressed, or the server supports neither ranges nor lengths.
		err = Send(ctx, httpClient, Request{URL: location, MaxSize: expectedSize}, &size)
		hasExpectedSize = int64(size) == expectedSize
	}
	if err == nil && !hasExpectedSize {
		return errOtherSize
	}
	return err
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}
