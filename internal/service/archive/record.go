package archive

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// recordName has a leading dot, so that no transcript file can have this name.
	recordName    = ".record"
	formatVersion = 1
	// readErrorTimeout is how long a record must be unreadable to count as a bad sector.
	readErrorTimeout = 30 * time.Second
)

var (
	errDamaged = errors.New("content does not match its hash")
	// errUnusable marks a record of another network or release, or one whose read errors may pass.
	errUnusable = errors.New("the stored round cannot be used, and is left unchanged")
)

// isDamage reports whether err says that stored bytes are missing or wrong. A lack of space,
// descriptors or permissions says nothing about them, and must never start a replacement.
func isDamage(err error) bool {
	return err != nil && !durable.IsLocalFailure(err) && !errors.Is(err, errUnusable) && !errors.Is(err, ErrUnreachable)
}

// isReadError reports whether a device or a file system has failed to deliver a file that may exist.
func isReadError(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && isDamage(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// record describes what the archive holds of one round. Between the writing of
// the transcript and publication, its header has no signatures.
type record struct {
	Round wire.Round `json:"round"`
	// Files lists the synced files. It names the manifest once the transcript is complete.
	Files []protocol.ManifestEntry `json:"files"`
	// TranscriptVersion is the version of the records file. Release 0.1.0 stored none, which means 1.
	TranscriptVersion int `json:"transcript_version,omitempty"`
	// IsEndorsed means that this operator wrote the transcript before the round was published.
	IsEndorsed bool `json:"is_endorsed,omitempty"`
	// Publisher signs the manifest if this operator cannot, because it has joined after the round.
	Publisher protocol.Signature `json:"publisher,omitzero"`
	// Bucket, once it is set, has each of Files that the round's directory lacks. The Storage then has none.
	Bucket string `json:"bucket,omitempty"`
	// HasUnusedObjects means that Bucket may have files that Files no longer lists.
	HasUnusedObjects bool `json:"has_unused_objects,omitempty"`

	// unsyncedPaths are the files of addFile that the next write of the record syncs.
	unsyncedPaths []string
}

func newRecord(header protocol.Header) *record {
	return &record{Round: wire.Round{SignedHeader: roundrecord.NewSignedHeader(header, nil)}}
}

func (r *record) findFile(name string) (protocol.ManifestEntry, bool) {
	return protocol.Manifest{Files: r.Files}.FindFile(name)
}

func (r *record) hasFile(name string) bool {
	_, isFound := r.findFile(name)
	return isFound
}

func (r *record) hasLists() bool {
	return r.hasFile(protocol.InputsFile) && r.hasFile(protocol.OutputsFile)
}

func (r *record) removeFile(name string) {
	r.Files = slices.DeleteFunc(r.Files, func(file protocol.ManifestEntry) bool { return file.Name == name })
}

func (r *record) setFile(entry protocol.ManifestEntry) {
	r.removeFile(entry.Name)
	r.Files = append(r.Files, entry)
}

func (r *record) isCertified() bool { return len(r.Round.Signatures) > 0 }

// list is one of the two files that a header authenticates by itself. They are
// the same at every operator and are never pruned.
type list struct {
	name       string
	recordSize int
	root       protocol.Hash
}

func getLists(header protocol.Header) []list {
	return []list{
		{protocol.InputsFile, protocol.SubmissionIDSize, header.InputRoot},
		{protocol.OutputsFile, protocol.PayloadSize, header.OutputRoot},
	}
}

func isList(name string) bool { return name == protocol.InputsFile || name == protocol.OutputsFile }

// keepOnlyLists removes every other entry.
func (r *record) keepOnlyLists() {
	r.Files = slices.DeleteFunc(r.Files, func(file protocol.ManifestEntry) bool { return !isList(file.Name) })
}

// envelope is the stored form of records and evidence.
type envelope struct {
	Version  int             `json:"version"`
	Checksum protocol.Hash   `json:"checksum"` // SHA-256 of Content.
	Content  json.RawMessage `json:"content"`
}

// writeEnvelope stores value with writeFile, a function of package durable.
func writeEnvelope(path string, value any, writeFile func(string, []byte, os.FileMode) error) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	text, err := json.Marshal(envelope{formatVersion, sha256.Sum256(content), content})
	if err != nil {
		return err
	}
	return writeFile(path, text, fileMode)
}

func readEnvelope(path string, target any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var stored envelope
	if json.Unmarshal(text, &stored) != nil || stored.Checksum != sha256.Sum256(stored.Content) {
		return fmt.Errorf("%s: %w", path, errDamaged)
	}
	if stored.Version != formatVersion {
		return fmt.Errorf("%s: %w %d", path, protocol.ErrUnsupportedVersion, stored.Version)
	}
	return json.Unmarshal(stored.Content, target)
}

// recordStore reads and replaces the records of rounds. It is safe for concurrent use.
type recordStore struct {
	directory dataDirectory
	networkID protocol.Hash
	mutexes   [2 * maxConcurrentRecords]sync.Mutex
	// readErrorTimes maps each round whose record has read errors to the time.Time of the first.
	readErrorTimes sync.Map
}

func (s *recordStore) readRecord(round uint64) (*record, error) {
	path := s.directory.getFilePath(round, recordName)
	var stored record
	err := readEnvelope(path, &stored)
	if !isReadError(err) {
		s.readErrorTimes.Delete(round)
	} else if since, _ := s.readErrorTimes.LoadOrStore(round, time.Now()); time.Since(since.(time.Time)) < readErrorTimeout {
		return nil, fmt.Errorf("%w: %w", errUnusable, err)
	}
	networkID := stored.Round.NetworkID
	if err != nil {
		networkID = readHeaderNetworkID(s.directory.getRoundDirectory(round))
	}
	switch {
	case !networkID.IsZero() && networkID != s.networkID:
		return nil, fmt.Errorf("%w: %s belongs to network %s", errUnusable, s.directory.getRoundDirectory(round), networkID)
	case errors.Is(err, protocol.ErrUnsupportedVersion):
		return nil, fmt.Errorf("%w: %w", errUnusable, err)
	case err != nil:
		return nil, err
	case stored.Round.Round != round:
		return nil, fmt.Errorf("%s describes round %d", path, stored.Round.Round)
	}
	return &stored, nil
}

// lockRecord serializes the changes to the record of a certified round. The caller unlocks the result.
func (s *recordStore) lockRecord(round uint64) *sync.Mutex {
	mutex := &s.mutexes[round%uint64(len(s.mutexes))]
	mutex.Lock()
	return mutex
}

// writeRecord syncs the files that were added to stored, and then replaces the record.
// The caller holds the lock of lockRecord.
func (s *recordStore) writeRecord(stored *record) error {
	round := stored.Round.Round
	if len(stored.unsyncedPaths) > 0 {
		if err := durable.SyncPaths(append(stored.unsyncedPaths, s.directory.getRoundDirectory(round))...); err != nil {
			return err
		}
	}
	return writeEnvelope(s.directory.getFilePath(round, recordName), stored, durable.WriteFile)
}

// updateRecord applies change to the record of round and stores the result.
func (s *recordStore) updateRecord(round uint64, change func(*record) error) error {
	defer s.lockRecord(round).Unlock()
	stored, err := s.readRecord(round)
	if err != nil {
		return err
	}
	if err := change(stored); err != nil {
		return err
	}
	return s.writeRecord(stored)
}
