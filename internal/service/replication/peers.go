package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

// A peer must answer each request within a timeout. All peers get the short one
// first, so that a trickling peer costs seconds while a slow link still finishes.
const (
	shortRequestTimeout = 2 * time.Second
	longRequestTimeout  = 20 * time.Second
)

// minFileRate, in bytes a second, is required of all peers in a first pass for a single file.
// Wrong bytes show only at its end, so this bounds how long a malicious peer can delay a publication.
const minFileRate = 5e6

var (
	errSlowPeer = errors.New("the peer delivers too slowly")
	errNoHolder = errors.New("no member of a quorum has it")
)

// source is one attempt to download files of a round from one peer.
type source struct {
	*fetcher
	peer           int
	round          uint64
	requestTimeout time.Duration
	// minRate, if positive, means that peer must supply the whole file at this rate, after one requestTimeout.
	minRate float64
	// former replaces peer if it is not nil.
	former *protocol.Operator
}

// tryPeers calls fetch with one peer after another until it succeeds. The peers
// that are known to have the transcript of round come first, and former operators last. Each that is too slow
// is tried again after the others: without minRate, and then with the long timeout.
// That can take minutes, so the peers whose request has failed first get one more try.
func (s *Service) tryPeers(round uint64, minRate float64, fetch func(source) error) error {
	var sources, others []source
	inventories := s.getSurvey().inventories
	for _, peer := range s.config.ListPeers() {
		if next := (source{s.fetcher, peer, round, shortRequestTimeout, minRate, nil}); inventories[peer].hasRound(round) {
			sources = append(sources, next)
		} else {
			others = append(others, next)
		}
	}
	// One peer's link would limit all downloads, so each starts with the least used of the preferred peers.
	preferredCount := min(cmp.Or(len(sources), len(others)), s.config.Network.Quorum())
	if sources = append(sources, others...); preferredCount > 0 && minRate == 0 {
		var peers []int
		for _, preferred := range sources[:preferredCount] {
			peers = append(peers, preferred.peer)
		}
		first, release := s.peerLoads.acquire(peers, 1, func(int) int { return 1 })
		defer release()
		sources[0], sources[first] = sources[first], sources[0]
	}
	failure, isLost := archive.ErrNoSource, len(sources)+1 >= s.config.Network.Quorum()
	for _, former := range s.config.ListFormerOperators(round) {
		sources = append(sources, source{s.fetcher, 0, round, shortRequestTimeout, minRate, &former})
	}
	var failedSources []source
	for i, firstPassLength := 0, len(sources); i < len(sources) && s.ctx.Err() == nil; i++ {
		if i == firstPassLength {
			sources = slices.Insert(sources, i, failedSources...)
		}
		err := fetch(sources[i])
		// A firewall can deny the connection to one peer only.
		if err == nil || durable.IsLocalFailure(err) && !errors.Is(err, bulk.ErrSourceFailed) {
			return err
		}
		if errors.Is(err, errSlowPeer) && sources[i].minRate > 0 {
			sources = append(sources, source{s.fetcher, sources[i].peer, round, shortRequestTimeout, 0, sources[i].former})
		} else if errors.Is(err, errSlowPeer) && sources[i].requestTimeout == shortRequestTimeout {
			sources = append(sources, source{s.fetcher, sources[i].peer, round, longRequestTimeout, 0, sources[i].former})
		} else if errors.Is(err, bulk.ErrSourceFailed) || errors.Is(err, bulk.ErrRefused) {
			failedSources = append(failedSources, sources[i])
		}
		failure = fmt.Errorf("%w; %s: %w", failure, sources[i].describeOperator(), err)
		isLost = isLost && errors.Is(err, bulk.ErrRefused)
	}
	if isLost {
		return fmt.Errorf("%w: %w", errNoHolder, failure)
	}
	return failure
}

// readPath returns the first maxSize bytes of peer's answer to a request for path.
func (f *fetcher) readPath(ctx context.Context, peer int, path string, maxSize int64) ([]byte, error) {
	response, err := bulk.OpenPath(ctx, f.config.Client, peer, bulk.CatchUpConnections.First, path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, maxSize))
}

// runRequest cancels request after the source's timeout, and then returns errSlowPeer.
func (s source) runRequest(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, s.requestTimeout, errSlowPeer)
	defer cancel()
	err := request(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (s source) formatPath(name string) string { return fmt.Sprintf("/archive/%d/%s", s.round, name) }

// readFile returns the first maxSize bytes of a small file of unknown size.
func (s source) readFile(name string, maxSize int64) (content []byte, err error) {
	err = s.runRequest(s.ctx, func(ctx context.Context) error {
		if s.former != nil {
			content, err = s.readFormerFile(ctx, name, maxSize)
		} else {
			content, err = s.readPath(ctx, s.peer, s.formatPath(name), maxSize)
		}
		return err
	})
	return content, err
}

// FetchFile implements archive.Repairer.
func (s *Service) FetchFile(
	round uint64, entry protocol.ManifestEntry, remains io.ReaderAt, install func(path string) error,
) error {
	err := s.fetchIntoStaging(stagingKey{round, entry.Name}, func(peer source, target *staging) error {
		window := s.listWindow
		if peer.minRate > 0 { // An earlier peer may have shrunk the shared window.
			window = link.NewWindow(link.UrgentWindowSize, s.config.GetQueueDelay)
		}
		return download{peer, window, func() {}, remains}.completeFile(s.ctx, target.openFile(entry), install)
	})
	if err != nil {
		return fmt.Errorf("fetch %s: %w", entry.Name, err)
	}
	return nil
}

// FetchHeader implements archive.Repairer.
func (s *Service) FetchHeader(round uint64) (header protocol.SignedHeader, err error) {
	err = s.tryPeers(round, 0, func(peer source) error {
		text, err := peer.readFile(protocol.HeaderFile, protocol.MaxHeaderFileSize)
		if err != nil {
			return err
		}
		if header, err = protocol.ParseSignedHeader(text); err != nil {
			return err
		}
		if header.Round != round {
			return fmt.Errorf("header of round %d, expected %d", header.Round, round)
		}
		return header.Verify(s.config.Network)
	})
	if err != nil {
		err = fmt.Errorf("fetch %s: %w", protocol.HeaderFile, err)
	}
	return header, err
}
