package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync/atomic"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// mirrorPart is the locked directory of a mirror that holds one network.
type mirrorPart struct {
	storage mirrorStorage
	key     string
	network *protocol.Network
	// rosters is network with the roster changes that the mirror or the operators have proved.
	rosters atomic.Pointer[protocol.Network]
	// initialLatestRound is the latest round at the time of locking, or 0.
	initialLatestRound uint64
}

func newOtherNetworkError(location string, mirrored *protocol.Network) error {
	return fmt.Errorf("%w: %s mirrors network %s", protocol.ErrWrongNetwork, location, mirrored.ID)
}

func readMirroredNetwork(ctx context.Context, storage mirrorStorage, partKey string) (*protocol.Network, error) {
	key := path.Join(partKey, wire.MirrorNetworkFile)
	text, err := storage.readFile(ctx, key, protocol.MaxNetworkFileSize)
	if err != nil {
		return nil, err
	}
	network, err := protocol.ParseNetwork(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", storage.formatLocation(key), err)
	}
	return network, nil
}

// listMirroredPredecessors returns the networks that precede network in the mirror.
func listMirroredPredecessors(
	ctx context.Context, storage mirrorStorage, network *protocol.Network,
) (predecessors []*protocol.Network, err error) {
	for key := "."; ; key = path.Join(key, wire.MirrorSuccessorDirectory) {
		mirrored, err := readMirroredNetwork(ctx, storage, key)
		switch {
		case err == nil && mirrored.ID != network.ID:
			predecessors = append(predecessors, mirrored)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, err
		case err != nil && len(predecessors) > 0 && predecessors[len(predecessors)-1].ID != network.Predecessor:
			return nil, newOtherNetworkError(storage.formatLocation("."), predecessors[0])
		default:
			return predecessors, nil
		}
	}
}

// openMirrorPart creates or checks the mirror of network in the directory key. It changes no file of another network.
func openMirrorPart(
	ctx context.Context, storage mirrorStorage, key string, network *protocol.Network,
) (*mirrorPart, error) {
	if err := storage.openPart(key); err != nil {
		return nil, err
	}
	p := &mirrorPart{storage: storage, key: key, network: network}
	if existing, err := readMirroredNetwork(ctx, storage, key); err == nil && existing.ID != network.ID {
		return nil, newOtherNetworkError(p.formatLocation(), existing)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	p.rosters.Store(network)
	if err := p.readRosters(ctx); err != nil {
		return nil, err
	}
	latest, err := p.readHeader(ctx, path.Join(key, wire.MirrorLatestHeaderFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	p.initialLatestRound = latest.Round
	return p, storage.writeFile(ctx, path.Join(key, wire.MirrorNetworkFile), network.Encode())
}

// readRosters adopts the roster changes in the mirror's amendments. A file that is missing or does not parse is
// written again, and matters only if the latest header then fails.
func (p *mirrorPart) readRosters(ctx context.Context) error {
	text, err := p.storage.readFile(ctx, path.Join(p.key, wire.MirrorAmendmentsFile), fetch.MaxAmendmentsSize)
	var document wire.Amendments
	if err != nil || json.Unmarshal(text, &document) != nil {
		return ctx.Err()
	}
	return p.adoptRosters(document.Rosters)
}

// adoptRosters returns a *client.ForkError if changes conflict with those that p knows.
func (p *mirrorPart) adoptRosters(changes []protocol.RosterChange) error {
	for {
		known := p.rosters.Load()
		extended, err := known.ExtendRosters(changes)
		if err != nil {
			return netview.ConvertRosterFork(err)
		} else if p.rosters.CompareAndSwap(known, extended) {
			return nil
		}
	}
}

func (p *mirrorPart) formatLocation() string { return p.storage.formatLocation(p.key) }

// formatRoundKey returns the key of a round's directory, or of the file with the optional name in it.
func formatRoundKey(partKey string, round uint64, name ...string) string {
	return path.Join(wire.FormatRoundLocation(partKey, round), path.Join(name...))
}

func (p *mirrorPart) readHeader(ctx context.Context, key string) (protocol.SignedHeader, error) {
	text, err := p.storage.readFile(ctx, key, protocol.MaxHeaderFileSize)
	if err != nil {
		return protocol.SignedHeader{}, err
	}
	return transcript.DecodeHeaderFile(p.rosters.Load(), p.storage.formatLocation(key), text)
}

func (p *mirrorPart) hasSuccessorRounds(ctx context.Context) bool {
	_, err := p.storage.readFile(ctx, path.Join(p.key, wire.MirrorSuccessorDirectory, wire.MirrorLatestHeaderFile), 1)
	return err == nil
}

// checkHeader returns a *client.ForkError if header conflicts with an intact header of its round or an adjacent one,
// or if the roster changes of source, which has verified header, conflict with the mirror's.
func (p *mirrorPart) checkHeader(ctx context.Context, source *client.Client, header protocol.SignedHeader) error {
	if err := p.adoptRosters(source.Network().ListRosterChanges()); err != nil {
		return err
	}
	for _, round := range []uint64{header.Round, header.Round - 1, header.Round + 1} {
		if mirrored, err := p.readHeader(ctx, formatRoundKey(p.key, round, protocol.HeaderFile)); err != nil {
			continue
		} else if err := netview.CheckHeaderPair(mirrored, header); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (p *mirrorPart) readManifest(ctx context.Context, round uint64) (protocol.Manifest, error) {
	text, err := p.storage.readFile(ctx, formatRoundKey(p.key, round, protocol.ManifestFile), protocol.MaxManifestSize)
	if err != nil {
		return protocol.Manifest{}, err
	}
	manifest, err := protocol.ParseManifest(p.rosters.Load(), text)
	if err == nil && manifest.Round != round {
		err = newWrongRoundError(manifest.Round, round)
	}
	return manifest, err
}

// checkRound returns nil if round has a valid manifest, and each file has the listed size and, with shouldHash,
// content.
func (p *mirrorPart) checkRound(ctx context.Context, round uint64, shouldHash bool) error {
	manifest, err := p.readManifest(ctx, round)
	for i := 0; i < len(manifest.Files) && err == nil; i++ {
		entry := manifest.Files[i]
		err = p.storage.checkFile(ctx, formatRoundKey(p.key, round, entry.Name), entry, shouldHash)
	}
	return err
}

// checkReplaceable fails if the directory of round holds another transcript, of which it can be the only copy.
func (p *mirrorPart) checkReplaceable(ctx context.Context, round uint64) error {
	_, err := p.readManifest(ctx, round)
	if errors.Is(err, protocol.ErrWrongNetwork) || errors.Is(err, ErrWrongRound) {
		return fmt.Errorf("move %s away: %w", p.storage.formatLocation(formatRoundKey(p.key, round)), err)
	}
	return nil
}

// writeLatestRound records header as the mirror's latest, with the amendments that it authenticates.
func (p *mirrorPart) writeLatestRound(
	ctx context.Context, configuration *protocol.Configuration, header protocol.SignedHeader,
) error {
	amendments := append([]protocol.AdoptedAmendment{}, configuration.Amendments(header.Round)...)
	rosters := p.rosters.Load().ListRosterChanges()
	text, err := json.Marshal(wire.Amendments{Amendments: amendments, Header: &header, Rosters: rosters})
	if err != nil {
		return err
	} else if err := p.storage.writeFile(ctx, path.Join(p.key, wire.MirrorAmendmentsFile), text); err != nil {
		return err
	}
	return p.storage.writeFile(ctx, path.Join(p.key, wire.MirrorLatestHeaderFile), header.Encode())
}
