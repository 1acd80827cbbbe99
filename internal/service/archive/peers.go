package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// PeerPattern is the http.ServeMux pattern of an Archive on the peer listener.
const PeerPattern = "GET /archive/{round}/{name}"

// A peer must deliver each piece within a timeout. All peers get the short one
// first, so that a trickling peer costs seconds while a slow link still finishes.
const (
	pieceSize         = 1 << 20
	shortPieceTimeout = 2 * time.Second
	longPieceTimeout  = 20 * time.Second
)

var (
	errSlowPeer = errors.New("the peer delivers too slowly")
	errNoHolder = errors.New("no member of a quorum has it")
)

// ServeHTTP sends the inventory or a file to a peer. It sends a file also before this
// operator has published the round: it may be the only signer of the header that is still running.
func (a *Archive) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.URL.Path == inventoryPath {
		a.writeInventory(response)
		return
	}
	round, _ := strconv.ParseUint(request.PathValue("round"), 10, 64)
	name, isWholeFile := request.PathValue("name"), request.URL.RawQuery == ""
	stored, err := a.readRecord(round)
	switch {
	case err == nil && name == protocol.HeaderFile && stored.isCertified() && isWholeFile:
		response.Write(stored.Round.SignedHeader.Encode())
	case err == nil && stored.hasFile(name):
		file, err := a.openListedFile(stored, name)
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer file.Close()
		if isWholeFile {
			io.Copy(response, file) // A short body fails the peer's check.
		} else {
			a.uploader.ServeContent(response, request, file, file.Size())
		}
	default:
		http.NotFound(response, request)
	}
}

// source is one attempt to download files of a round from one peer.
type source struct {
	archive      *Archive
	peer         int
	round        uint64
	pieceTimeout time.Duration
}

// tryPeers calls fetch with one peer after another until it succeeds. The peers
// that are known to have the transcript of round come first.
func (a *Archive) tryPeers(round uint64, fetch func(source) error) error {
	var sources, others []source
	a.mutex.Lock()
	inventories := a.survey.inventories
	a.mutex.Unlock()
	for _, peer := range a.config.ListPeers() {
		if next := (source{a, peer, round, shortPieceTimeout}); inventories[peer].hasRound(round) {
			sources = append(sources, next)
		} else {
			others = append(others, next)
		}
	}
	sources = append(sources, others...)
	failure, isLost := errors.New("no peer supplied it"), len(sources)+1 >= a.config.Network.Quorum()
	for i := 0; i < len(sources) && a.ctx.Err() == nil; i++ {
		err := fetch(sources[i])
		if err == nil || durable.IsDiskFull(err) {
			return err
		}
		if errors.Is(err, errSlowPeer) && sources[i].pieceTimeout == shortPieceTimeout {
			sources = append(sources, source{a, sources[i].peer, round, longPieceTimeout})
		}
		failure = fmt.Errorf("%w; operator %d: %w", failure, sources[i].peer, err)
		isLost = isLost && errors.Is(err, bulk.ErrRefused)
	}
	if isLost {
		return fmt.Errorf("%w: %w", errNoHolder, failure)
	}
	return failure
}

// openPeerPath returns the body of peer's successful answer to a GET request for path.
func (a *Archive) openPeerPath(ctx context.Context, peer int, path string) (io.ReadCloser, error) {
	response, err := a.config.Client.Get(ctx, peer, bulk.CatchUpConnections.First, path)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%w with status %d for %s", bulk.ErrRefused, response.StatusCode, path)
	}
	return response.Body, nil
}

// runTransfer cancels transfer unless it reports each pieceSize bytes within the source's timeout.
func (s source) runTransfer(transfer func(ctx context.Context, reportProgress func(size int64)) error) error {
	ctx, cancel := context.WithCancelCause(s.archive.ctx)
	defer cancel(nil)
	timer := time.AfterFunc(s.pieceTimeout, func() { cancel(errSlowPeer) })
	defer timer.Stop()
	var receivedSize atomic.Int64
	err := transfer(ctx, func(size int64) {
		if receivedSize.Add(size)%pieceSize < size {
			timer.Reset(s.pieceTimeout)
		}
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (s source) formatPath(name string) string { return fmt.Sprintf("/archive/%d/%s", s.round, name) }

// readFile returns the first maxSize bytes of a small file of unknown size.
func (s source) readFile(name string, maxSize int64) (content []byte, err error) {
	err = s.runTransfer(func(ctx context.Context, _ func(int64)) error {
		body, err := s.archive.openPeerPath(ctx, s.peer, s.formatPath(name))
		if err != nil {
			return err
		}
		defer body.Close()
		content, err = io.ReadAll(io.LimitReader(body, maxSize))
		return err
	})
	return content, err
}

// downloadFile saves the peer's file entry.Name at path and syncs it. Every list and
// transcript file arrives through this function. The caller checks the content, and
// entry.Hash is zero for a list of which only the Merkle root is known.
func (s source) downloadFile(entry protocol.ManifestEntry, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = s.runTransfer(func(ctx context.Context, reportProgress func(int64)) error {
		return bulk.NewFile(file, entry.Size).Download(ctx, bulk.Source{
			Client: s.archive.config.Client, Peer: s.peer, Path: s.formatPath(entry.Name), Connections: bulk.CatchUpConnections, ReportProgress: reportProgress,
		})
	})
	if err != nil {
		return err
	}
	return file.Sync()
}

// fetchFile replaces a file of round with the first peer's copy that passes check.
func (a *Archive) fetchFile(round uint64, entry protocol.ManifestEntry, check func(path string) error) error {
	directory, err := a.makeIncomingDirectory()
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, entry.Name)
	err = a.tryPeers(round, func(s source) error {
		if err := s.downloadFile(entry, path); err != nil {
			return err
		}
		return check(path)
	})
	if err != nil {
		return fmt.Errorf("fetch %s: %w", entry.Name, err)
	}
	if err := durable.MakeDirectory(a.getRoundDirectory(round), directoryMode); err != nil {
		return err
	}
	if err := os.Rename(path, a.getFilePath(round, entry.Name)); err != nil {
		return err
	}
	return durable.SyncDirectory(a.getRoundDirectory(round))
}

// fetchList downloads a list and checks it against its Merkle root in header.
func (a *Archive) fetchList(header protocol.Header, list list) (protocol.ManifestEntry, error) {
	entry := protocol.ManifestEntry{Name: list.name, Size: int64(header.InputCount) * int64(list.recordSize)}
	err := a.fetchFile(header.Round, entry, func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if root, err := roundrecord.ReadRoot(file, list.recordSize, header.InputCount); err != nil {
			return err
		} else if root != list.root {
			return fmt.Errorf("root %s, expected %s", root, list.root)
		}
		_, entry.Hash, _, err = hashFile(path)
		return err
	})
	return entry, err
}

// fetchHeader downloads and verifies the certified header of round.
func (a *Archive) fetchHeader(round uint64) (header protocol.SignedHeader, err error) {
	err = a.tryPeers(round, func(s source) error {
		text, err := s.readFile(protocol.HeaderFile, protocol.MaxHeaderFileSize)
		if err != nil {
			return err
		}
		if header, err = protocol.ParseSignedHeader(text); err != nil {
			return err
		}
		if header.Round != round {
			return fmt.Errorf("header of round %d, expected %d", header.Round, round)
		}
		return header.Verify(a.config.Network)
	})
	if err != nil {
		err = fmt.Errorf("fetch %s: %w", protocol.HeaderFile, err)
	}
	return header, err
}
