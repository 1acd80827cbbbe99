package protocol

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
)

// MaxManifestSize is the size in bytes of the largest manifest.
const MaxManifestSize = 4 << 20

// maxFileSize is the size in bytes of the largest transcript file.
const maxFileSize = 1 << 40

// ErrWrongNetwork marks a document of another network.
var ErrWrongNetwork = errors.New("wrong network")

var fileNamePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}\.[a-z]{1,8}$`)

// ManifestEntry names one transcript file.
type ManifestEntry struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	Hash Hash   `json:"hash"` // The content hash.
}

// Manifest is one operator's signed list of the files in its transcript of a round.
type Manifest struct {
	Version   int             `json:"version"` // That of the transcript's records.
	NetworkID Hash            `json:"network_id"`
	Round     uint64          `json:"round"`
	Files     []ManifestEntry `json:"files,omitempty"` // Strictly ascending by name.
	// Rosters leads from the network file to the roster of Round. It proves itself, so Signature does not cover it.
	Rosters   []RosterChange `json:"rosters,omitempty"`
	Signature Signature      `json:"signature"`
}

// Statement returns what the operator signs.
func (m Manifest) Statement() Statement {
	e := canonical.NewEncoder(fmt.Sprintf("petrel/v%d/manifest", m.Version)).AppendInt(len(m.Files))
	for _, file := range m.Files {
		e = e.AppendString(file.Name).AppendUint64(uint64(file.Size)).Append32(file.Hash)
	}
	return Statement{Type: TypeManifest, Round: m.Round, Digest: e.Sum()}
}

// Encode returns the content of ManifestFile.
func (m Manifest) Encode() []byte { return canonical.EncodeJSON(m) }

// FindFile returns the entry of the file name.
func (m Manifest) FindFile(name string) (entry ManifestEntry, isFound bool) {
	index := slices.IndexFunc(m.Files, func(file ManifestEntry) bool { return file.Name == name })
	if index < 0 {
		return ManifestEntry{}, false
	}
	return m.Files[index], true
}

// ParseManifest parses the content of ManifestFile and checks its signature.
// Changing any byte of text makes it fail. The names in the result are safe to
// use as file names and in URLs. The caller checks that Round is the expected one.
func ParseManifest(network *Network, text []byte) (Manifest, error) {
	manifest, err := canonical.DecodeJSON[Manifest](ManifestFile, text, MaxManifestSize, TranscriptVersion)
	if err != nil {
		return Manifest{}, err
	}
	if err := manifest.verify(network); err != nil {
		return Manifest{}, err
	}
	return manifest, nil
}

func (m Manifest) verify(network *Network) error {
	if !IsValidRound(m.Round) {
		return canonical.NewMalformedError("%s: round %d is out of range", ManifestFile, m.Round)
	}
	for i, file := range m.Files {
		switch {
		case !fileNamePattern.MatchString(file.Name) || file.Name == ManifestFile:
			return canonical.NewMalformedError("%s: invalid file name %.60q", ManifestFile, file.Name)
		case i > 0 && m.Files[i-1].Name >= file.Name:
			return canonical.NewMalformedError("%s: names are not strictly ascending at %s", ManifestFile, file.Name)
		case file.Size < 0 || file.Size > maxFileSize:
			return canonical.NewMalformedError("%s: size %d of %s is out of range", ManifestFile, file.Size, file.Name)
		}
	}
	if m.NetworkID != network.ID {
		return fmt.Errorf("%w: %s is for network %s, expected %s", ErrWrongNetwork, ManifestFile, m.NetworkID, network.ID)
	}
	view, err := m.FindRoster(network)
	if err != nil {
		return err
	}
	return view.Verify(m.Statement(), m.Signature)
}

// FindRoster returns the view of network for the round of m, which also knows the roster changes of m.
func (m Manifest) FindRoster(network *Network) (*Network, error) {
	network, err := network.ExtendRosters(m.Rosters)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", ManifestFile, err)
	}
	if expectedCount := len(network.ListRosterChangesUpTo(m.Round)); len(m.Rosters) != expectedCount {
		return nil, fmt.Errorf("%w: %s of round %d has %d roster changes, expected %d",
			ErrWrongRoster, ManifestFile, m.Round, len(m.Rosters), expectedCount)
	}
	return network.ForRound(m.Round), nil
}

const (
	// MaxTranscriptRowSize bounds the bytes that one input adds to one operator's shuffle
	// and share together, and to the files of submissions, IDs and outputs together.
	MaxTranscriptRowSize = 1 << 10
	// maxTranscriptOverhead bounds the files that do not grow with the round's own inputs.
	maxTranscriptOverhead = 2 << 30
)

// SumFileSizes returns the size in bytes of the listed files.
func (m Manifest) SumFileSizes() (size int64) {
	for _, file := range m.Files {
		size += file.Size
	}
	return size
}

// CheckSize refuses a manifest that is far too large for a round of inputCount
// inputs, so that its signer cannot fill the disk of a downloader.
func (m Manifest) CheckSize(inputCount, operatorCount int) error {
	maxSize := int64(inputCount)*int64(operatorCount+1)*MaxTranscriptRowSize + maxTranscriptOverhead
	if size := m.SumFileSizes(); size > maxSize {
		return fmt.Errorf("the manifest lists %d bytes, expected at most %d for %d inputs", size, maxSize, inputCount)
	}
	return nil
}
