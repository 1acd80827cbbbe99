package client

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/testing/testnet"
)

// tricklingTransport sends an endless response at twice the minimum rate.
type tricklingTransport struct{}

func (tricklingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, writer := io.Pipe()
	go func() {
		for retry.Sleep(request.Context(), time.Second) == nil {
			writer.Write(make([]byte, 2*fetch.MinBytesPerSecond))
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestComparisonEndsWithoutAFirstAnswer(t *testing.T) {
	network := testnet.New(3).Network
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		_, _, err := New(network, Options{Transport: tricklingTransport{}}).CompareRound(t.Context(), 1)
		if duration := time.Since(start); !errors.Is(err, ErrUnreachable) || duration > time.Minute {
			t.Errorf("error %v after %v, expected ErrUnreachable within a minute", err, duration)
		}
	})
}
