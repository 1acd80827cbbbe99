package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"os"
	"strings"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/proxy"
	"petrel.example/petrel/protocol"
)

const headerTimeout = 30 * time.Second

// ErrBadHeaderFile marks a file that was read whole, and holds no valid header of the network.
var ErrBadHeaderFile = errors.New("bad header file")

// fetchLatestHeader returns the verified latest.json of the mirror at root, a directory or a URL.
func fetchLatestHeader(ctx context.Context, network *protocol.Network, root string) (protocol.SignedHeader, error) {
	location := strings.TrimRight(root, "/") + "/" + wire.MirrorLatestHeaderFile
	if !wire.IsURL(root) {
		return ReadHeader(network, location)
	}
	ctx, cancel := context.WithTimeout(ctx, headerTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return protocol.SignedHeader{}, err
	}
	response, err := proxy.SendOnce(request)
	if err != nil {
		return protocol.SignedHeader{}, fmt.Errorf("%s: %w: %w", location, client.ErrUnreachable, err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return protocol.SignedHeader{}, fmt.Errorf("%s: HTTP status 404: %w", location, fs.ErrNotExist)
	} else if response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests {
		return protocol.SignedHeader{}, fmt.Errorf("%s: %w: HTTP status %d", location, client.ErrUnreachable, response.StatusCode)
	} else if response.StatusCode != http.StatusOK {
		return protocol.SignedHeader{}, fmt.Errorf("%s: HTTP status %d", location, response.StatusCode)
	} else if mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")); mediaType == "text/html" {
		return protocol.SignedHeader{}, fmt.Errorf("%s: HTTP 200 with an HTML page, probably from a proxy", location)
	}
	header, err := decodeHeader(network, location, response.Body)
	if err != nil && !errors.Is(err, ErrBadHeaderFile) {
		err = fmt.Errorf("%w: %w", client.ErrUnreachable, err)
	}
	return header, err
}

// ReadHeader returns the verified header in the file at path.
func ReadHeader(network *protocol.Network, path string) (protocol.SignedHeader, error) {
	file, err := os.Open(path)
	if err != nil {
		return protocol.SignedHeader{}, err
	}
	defer file.Close()
	return decodeHeader(network, path, file)
}

// decodeHeader parses and verifies the header in source. Its errors name location.
func decodeHeader(network *protocol.Network, location string, source io.Reader) (header protocol.SignedHeader, err error) {
	text, err := io.ReadAll(io.LimitReader(source, protocol.MaxHeaderFileSize+1))
	if err != nil {
		return header, fmt.Errorf("%s: %w", location, err)
	}
	if header, err = protocol.ParseSignedHeader(text); err == nil {
		err = header.Verify(network)
	}
	if err != nil {
		return protocol.SignedHeader{}, fmt.Errorf("%s: %w: %w", location, ErrBadHeaderFile, err)
	}
	return header, nil
}
