package audit

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// The private entries of a mirror's directory.
const (
	stagingDirectory       = ".staging"
	repairStagingDirectory = ".staging-repair"
	lockFile               = ".lock"
	rejectionTimeFile      = ".last-rejection"
)

// publicDirectoryMode lets a web server that runs as another user reach the files.
const publicDirectoryMode = 0o755

// ErrMirrorLocked means that another process is writing the mirror.
var ErrMirrorLocked = errors.New("another process is writing this mirror")

// mirrorDirectory is the locked part of a mirror that holds one network.
type mirrorDirectory struct {
	path    string
	network *protocol.Network
	lock    *flock.Flock
	// initialLatestRound is the latest round at the time of locking, or 0.
	initialLatestRound uint64
}

func newOtherNetworkError(path string, mirrored *protocol.Network) error {
	return fmt.Errorf("%w: %s mirrors network %s", protocol.ErrWrongNetwork, path, mirrored.ID)
}

// listMirroredPredecessors returns the networks that precede network in the mirror at root.
func listMirroredPredecessors(root string, network *protocol.Network) (predecessors []*protocol.Network, err error) {
	for path := root; ; path = filepath.Join(path, wire.MirrorSuccessorDirectory) {
		mirrored, err := protocol.LoadNetwork(filepath.Join(path, wire.MirrorNetworkFile))
		switch {
		case err == nil && mirrored.ID != network.ID:
			predecessors = append(predecessors, mirrored)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, err
		case err != nil && len(predecessors) > 0 && predecessors[len(predecessors)-1].ID != network.Predecessor:
			return nil, newOtherNetworkError(root, predecessors[0])
		default:
			return predecessors, nil
		}
	}
}

// openMirrorDirectory creates or checks the mirror of network. The caller closes its lock.
func openMirrorDirectory(network *protocol.Network, path string) (*mirrorDirectory, error) {
	if err := cmp.Or(makePublicDirectory(path), makePublicDirectory(filepath.Join(path, wire.MirrorRoundsDirectory))); err != nil {
		return nil, err
	}
	d := &mirrorDirectory{path: path, network: network, lock: flock.New(filepath.Join(path, lockFile))}
	if isLocked, err := d.lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("%s: %w", path, ErrMirrorLocked)
	}
	if err := d.prepareFiles(); err != nil {
		d.lock.Close()
		return nil, err
	}
	return d, nil
}

// makePublicDirectory creates path with publicDirectoryMode whatever the umask. An existing directory keeps its mode.
func makePublicDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err := durable.MakeDirectory(path, publicDirectoryMode); err != nil {
		return err
	}
	return addPublicPermissions(path)
}

// addPublicPermissions keeps the other bits of the mode, such as an inherited set-group-ID bit.
func addPublicPermissions(directory string) error {
	info, err := os.Stat(directory)
	if err != nil || info.Mode()&publicDirectoryMode == publicDirectoryMode {
		return err
	}
	return os.Chmod(directory, info.Mode()|publicDirectoryMode)
}

// prepareFiles sets initialLatestRound. It changes no file of another network.
func (d *mirrorDirectory) prepareFiles() error {
	networkPath := filepath.Join(d.path, wire.MirrorNetworkFile)
	if existing, err := protocol.LoadNetwork(networkPath); err == nil && existing.ID != d.network.ID {
		return newOtherNetworkError(d.path, existing)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	latest, err := ReadHeader(d.network, filepath.Join(d.path, wire.MirrorLatestHeaderFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.initialLatestRound = latest.Round
	return errors.Join(os.RemoveAll(filepath.Join(d.path, stagingDirectory)), os.RemoveAll(filepath.Join(d.path, repairStagingDirectory)),
		durable.WriteFile(networkPath, d.network.Encode(), 0o644))
}

func (d *mirrorDirectory) hasSuccessorRounds() bool {
	_, err := os.Stat(filepath.Join(d.path, wire.MirrorSuccessorDirectory, wire.MirrorLatestHeaderFile))
	return err == nil
}

// findFirstRound returns the lowest round that has a directory, but at most initialLatestRound.
func (d *mirrorDirectory) findFirstRound() (uint64, error) {
	entries, err := os.ReadDir(filepath.Join(d.path, wire.MirrorRoundsDirectory))
	first := d.initialLatestRound
	for _, entry := range entries {
		if round, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil && protocol.IsValidRound(round) {
			first = min(first, round)
		}
	}
	return first, err
}

func (d *mirrorDirectory) getFilePath(round uint64, name string) string {
	return filepath.Join(wire.FormatRoundLocation(d.path, round), name)
}

// checkHeader returns a *client.ForkError if header conflicts with an intact header of its round or an adjacent one.
func (d *mirrorDirectory) checkHeader(header protocol.SignedHeader) error {
	for _, round := range []uint64{header.Round, header.Round - 1, header.Round + 1} {
		if mirrored, err := ReadHeader(d.network, d.getFilePath(round, protocol.HeaderFile)); err != nil {
			continue
		} else if err := netview.CheckHeaderPair(mirrored, header); err != nil {
			return err
		}
	}
	return nil
}

// checkRound returns nil if round has a valid manifest, and each file has the listed size and, with shouldHash, content.
func (d *mirrorDirectory) checkRound(round uint64, shouldHash bool) error {
	text, err := os.ReadFile(d.getFilePath(round, protocol.ManifestFile))
	if err != nil {
		return err
	}
	manifest, err := protocol.ParseManifest(d.network, text)
	if err != nil {
		return err
	} else if manifest.Round != round {
		return newWrongRoundError(manifest.Round, round)
	}
	for _, entry := range manifest.Files {
		if err := checkFile(d.getFilePath(round, entry.Name), entry, shouldHash); err != nil {
			return err
		}
	}
	return nil
}

func checkFile(path string, entry protocol.ManifestEntry, shouldHash bool) error {
	if info, err := os.Stat(path); err != nil {
		return err
	} else if info.Size() != entry.Size {
		return client.ErrDamagedFile
	} else if !shouldHash {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash, err := contenthash.SumReader(file, entry.Size)
	if err == nil && hash != entry.Hash {
		return client.ErrDamagedFile
	}
	return err
}

// installRound moves the verified transcript in staging to the directory of round, and deletes an incomplete copy.
func (d *mirrorDirectory) installRound(round uint64, staging string) error {
	destination := d.getFilePath(round, "")
	if err := d.checkRound(round, false); errors.Is(err, protocol.ErrWrongNetwork) || errors.Is(err, ErrWrongRound) {
		return fmt.Errorf("move %s away: %w", destination, err) // It can be the only copy of that transcript.
	} else if err := addPublicPermissions(staging); err != nil {
		return err
	} else if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return errors.Join(os.Rename(staging, destination), durable.SyncDirectory(filepath.Dir(destination)))
}

// writeLatestRound records header as the mirror's latest, with the amendments that it authenticates.
func (d *mirrorDirectory) writeLatestRound(configuration *protocol.Configuration, header protocol.SignedHeader) error {
	text, err := json.Marshal(wire.Amendments{Amendments: append([]protocol.AdoptedAmendment{}, configuration.Amendments(header.Round)...), Header: &header})
	if err != nil {
		return err
	} else if err := durable.WriteFile(filepath.Join(d.path, wire.MirrorAmendmentsFile), text, 0o644); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(d.path, wire.MirrorLatestHeaderFile), header.Encode(), 0o644)
}

// readRejectionTime returns the time of the last rejection by the mirror at root, or zero if none is recorded.
func readRejectionTime(root string) time.Time {
	text, _ := os.ReadFile(filepath.Join(root, rejectionTimeFile))
	rejectionTime, _ := time.Parse(time.RFC3339, string(text))
	return rejectionTime
}

func writeRejectionTime(root string, rejectionTime time.Time) error {
	return durable.WriteFile(filepath.Join(root, rejectionTimeFile), []byte(rejectionTime.UTC().Format(time.RFC3339)), 0o644)
}
