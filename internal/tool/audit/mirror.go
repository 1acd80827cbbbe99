package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// The private entries of a mirror's directory.
const (
	stagingDirectory = ".staging"
	lockFile         = ".lock"
)

// ErrMirrorLocked means that another process is writing the mirror.
var ErrMirrorLocked = errors.New("another process is writing this mirror")

var errLastRoundMirrored = errors.New("the last round is mirrored")

// Mirror copies verified transcripts into a directory that a static web server
// can serve. All fields but the round numbers are required.
type Mirror struct {
	Client    *client.Client
	Directory string
	// FirstRound is where to start. 0 resumes at the latest mirrored round, or round 1.
	FirstRound uint64
	// LastRound is where to stop. 0 follows the network and its successors.
	LastRound uint64
	// HandleRound receives each round that is added.
	HandleRound func(*verify.Report) error
	// HandleRejection receives the failure of each invalid transcript. Another operator's is tried next.
	HandleRejection func(error)
	Metrics         *MirrorMetrics
}

// CopyRounds runs until LastRound is mirrored, a fork shows, ctx is done or the last network ends.
func (m Mirror) CopyRounds(ctx context.Context) error {
	current, directory := m.Client, m.Directory
	latest, err := openMirrorDirectory(current.Network(), directory)
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(directory, lockFile))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("%s: %w", directory, ErrMirrorLocked)
	}
	defer lock.Close()
	m.Metrics.setLatestRound(directory, current.Network(), latest)
	if m.FirstRound == 0 {
		m.FirstRound = latest // Reading it again links the new rounds to the mirrored ones.
	}
	err = m.Client.FollowRounds(ctx, m.FirstRound, func(source *client.Client, round *wire.Round) (err error) {
		if source != current {
			current, directory = source, filepath.Join(directory, wire.MirrorSuccessorDirectory)
			if latest, err = openMirrorDirectory(source.Network(), directory); err != nil {
				return err
			}
		}
		if err := m.copyRound(ctx, source, round.SignedHeader, directory); err != nil {
			return err
		}
		if err := prepareSuccessorDirectory(ctx, source, round.Round, directory); err != nil {
			return err
		}
		if round.Round >= latest {
			err = writeLatestRound(directory, source.Configuration(), round.SignedHeader)
		}
		m.Metrics.setLatestRound(directory, source.Network(), max(round.Round, latest))
		if err == nil && m.LastRound != 0 && round.Round >= m.LastRound {
			return errLastRoundMirrored
		}
		return err
	})
	if errors.Is(err, errLastRoundMirrored) {
		return nil
	}
	return err
}

// prepareSuccessorDirectory saves the successor's network file if round is the last one of
// source, so that readers can follow the handover before the successor's first round.
func prepareSuccessorDirectory(ctx context.Context, source *client.Client, round uint64, directory string) error {
	settings := source.Configuration().LatestSettings()
	if !settings.IsAfterFinalRound(round) || settings.Successor.IsZero() {
		return nil
	}
	return source.RetryDuringOutage(ctx, func() error {
		successor, err := source.FindNetwork(ctx, settings.Successor)
		if err == nil {
			_, err = openMirrorDirectory(successor.Network(), filepath.Join(directory, wire.MirrorSuccessorDirectory))
		}
		return err
	})
}

// writeLatestRound records header as the mirror's latest, with the amendments that it authenticates.
func writeLatestRound(directory string, configuration *protocol.Configuration, header protocol.SignedHeader) error {
	text, err := json.Marshal(wire.Amendments{Amendments: append([]protocol.AdoptedAmendment{}, configuration.Amendments(header.Round)...), Header: &header})
	if err != nil {
		return err
	} else if err := durable.WriteFile(filepath.Join(directory, wire.MirrorAmendmentsFile), text, 0o644); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, wire.MirrorLatestHeaderFile), header.Encode(), 0o644)
}

// openMirrorDirectory creates or checks the mirror of network and returns its latest round, or 0.
func openMirrorDirectory(network *protocol.Network, directory string) (latest uint64, err error) {
	networkPath := filepath.Join(directory, wire.MirrorNetworkFile)
	if existing, err := protocol.LoadNetwork(networkPath); err == nil && existing.ID != network.ID {
		return 0, fmt.Errorf("%w: %s mirrors network %s", protocol.ErrWrongNetwork, directory, existing.ID)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if err := durable.MakeDirectory(filepath.Join(directory, wire.MirrorRoundsDirectory), 0o755); err != nil {
		return 0, err
	}
	if err := durable.WriteFile(networkPath, network.Encode(), 0o644); err != nil {
		return 0, err
	}
	header, err := ReadHeader(network, filepath.Join(directory, wire.MirrorLatestHeaderFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return header.Round, err
}

// copyRound adds the round of header to the mirror in directory with one rename,
// unless it is there already.
func (m Mirror) copyRound(ctx context.Context, source *client.Client, header protocol.SignedHeader, directory string) error {
	destination, staging := wire.FormatRoundLocation(directory, header.Round), filepath.Join(directory, stagingDirectory)
	if mirrored, err := ReadHeader(source.Network(), filepath.Join(destination, protocol.HeaderFile)); err == nil {
		return client.CheckHeadersEqual(mirrored, header)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	var report *verify.Report
	err := source.RetryDuringOutage(ctx, func() (err error) {
		report, err = source.ExportVerified(ctx, header.Header, staging, client.ExportOptions{OnRejection: func(err error) {
			m.Metrics.countRejection()
			m.HandleRejection(err)
		}})
		return err
	})
	if err != nil {
		return fmt.Errorf("round %d: %w", header.Round, err)
	}
	if err := errors.Join(os.Rename(staging, destination), durable.SyncDirectory(filepath.Dir(destination))); err != nil {
		return err
	}
	return m.HandleRound(report)
}
