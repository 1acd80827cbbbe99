package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/proxy"
	"petrel.example/petrel/internal/platform/resumable"
	"petrel.example/petrel/protocol"
)

// This file reads the archive of an operator that has left the roster. That is no peer, so it serves only the public API.

// maxRoundDocumentSize bounds a round's header together with its timeline.
const maxRoundDocumentSize = 4 << 20

var formerClient = proxy.NewOperatorClient()

func (s source) describeOperator() string {
	if s.former != nil {
		return fmt.Sprintf("former operator %q", s.former.Name)
	}
	return fmt.Sprintf("operator %d", s.peer)
}

// requestFormer returns the body of the answer for suffix, which follows the round in the path.
func (s source) requestFormer(ctx context.Context, suffix string, header http.Header, maxSize int64) ([]byte, error) {
	url := fmt.Sprintf("%s/v1/rounds/%d%s", strings.TrimRight(s.former.APIURL, "/"), s.round, suffix)
	body, err := fetch.Body(ctx, formerClient, fetch.Request{URL: url, Header: header, MaxSize: maxSize})
	if errors.Is(err, fetch.ErrUnreachable) || fetch.IsLocalFailure(err) {
		return nil, fmt.Errorf("%w: %v", bulk.ErrSourceFailed, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %v", bulk.ErrRefused, err)
	}
	return body, nil
}

// readFormerFile is readPath for a file of the round. A header outlasts the transcript, and so has its own path.
func (s source) readFormerFile(ctx context.Context, name string, maxSize int64) ([]byte, error) {
	suffix := "/transcript/" + name
	if name == protocol.HeaderFile {
		suffix, maxSize = "", maxRoundDocumentSize
	}
	text, err := s.requestFormer(ctx, suffix, nil, maxSize)
	if err != nil || name != protocol.HeaderFile {
		return text, err
	}
	var header protocol.SignedHeader
	err = json.Unmarshal(text, &header)
	return header.Encode(), err
}

// requestFormerPart is requestPart. The lists outlast the transcript too.
func (s source) requestFormerPart(ctx context.Context, name string, target io.WriterAt, part resumable.Piece) error {
	suffix := "/transcript/" + name
	switch {
	case part.Size == 0:
		return nil
	case name == protocol.InputsFile:
		suffix = "/inputs"
	case name == protocol.OutputsFile:
		suffix = "/outputs?encoding=binary"
	}
	header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", part.Offset, part.Offset+part.Size-1)}}
	var content []byte
	err := s.runRequest(ctx, func(ctx context.Context) (err error) {
		content, err = s.requestFormer(ctx, suffix, header, part.Size)
		if err == nil && int64(len(content)) != part.Size {
			return fmt.Errorf("%w: the range has %d bytes, expected %d", bulk.ErrSourceFailed, len(content), part.Size)
		}
		return err
	})
	if err == nil {
		_, err = target.WriteAt(content, part.Offset)
	}
	return err
}
