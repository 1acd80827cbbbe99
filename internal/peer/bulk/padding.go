package bulk

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

// paddingName stands for as many zeros as a request asks for. They warm up or measure a connection.
var paddingName = Name{Key: "padding"}

var zeroPiece [pieceSize]byte

func servePadding(response http.ResponseWriter, request *http.Request) {
	size, _ := strconv.ParseUint(request.URL.RawQuery, 10, 31) // An invalid size gets nothing, and a larger one 2 GiB.
	for remaining := int(size); remaining > 0; remaining -= pieceSize {
		if _, err := response.Write(zeroPiece[:min(remaining, pieceSize)]); err != nil {
			return
		}
	}
}

// ReceivePadding downloads size bytes on one connection to peer, and discards them.
func ReceivePadding(ctx context.Context, get GetFunc, peer, connection int, size int64) error {
	response, err := get(ctx, peer, connection, fmt.Sprintf("%s?%d", paddingName.FormatPath(), size))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.CopyN(io.Discard, response.Body, size)
	return err
}
