package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"time"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/platform/textfile"
)

// MaxNetworkFileSize is the size in bytes of the largest network file or proposal.
const MaxNetworkFileSize = 16 << 20

// Errors for a file of the other kind.
var (
	ErrFileIsProposal = errors.New("this is a network proposal, not a network file: run key generation first")
	ErrFileIsNetwork  = errors.New("this is a network file, not a network proposal")
)

// networkDocument is the JSON form of a network file. A proposal leaves out the
// network ID and the last three fields.
type networkDocument struct {
	Version          int         `json:"version"`
	NetworkID        Hash        `json:"network_id,omitzero"`
	Predecessor      Hash        `json:"predecessor,omitzero"`
	GenesisTime      string      `json:"genesis_time"`
	RoundDuration    float64     `json:"round_duration_seconds"`
	MaxMessageDelay  float64     `json:"max_message_delay_seconds"`
	ReleaseDelay     float64     `json:"release_delay_seconds"`
	KeyEpochDuration float64     `json:"key_epoch_duration_seconds,omitempty"`
	MinRoundSize     int         `json:"min_round_size"`
	MaxRoundSize     int         `json:"max_round_size"`
	PayloadSize      int         `json:"payload_size"`
	Threshold        int         `json:"threshold"`
	OpenAdmission    bool        `json:"open_admission"`
	Issuers          []PublicKey `json:"issuers"`
	Operators        []Operator  `json:"operators"`
	CeremonyID       Hash        `json:"ceremony_id,omitzero"`
	Dealings         []Dealing   `json:"dealings,omitempty"`
	Signatures       []Signature `json:"signatures,omitempty"`
}

// Encode returns the network file as indented JSON.
func (n *Network) Encode() []byte {
	n = n.GetFile()
	toSeconds := func(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }
	// No field has an canonical.Encoder that can fail.
	text, _ := json.MarshalIndent(networkDocument{
		Version:          FormatVersion,
		NetworkID:        n.ID,
		Predecessor:      n.Predecessor,
		GenesisTime:      n.GenesisTime.UTC().Format("2006-01-02T15:04:05.000Z"),
		RoundDuration:    toSeconds(n.RoundDuration),
		MaxMessageDelay:  toSeconds(n.MaxMessageDelay),
		ReleaseDelay:     toSeconds(n.ReleaseDelay),
		KeyEpochDuration: toSeconds(n.KeyEpochDuration),
		MinRoundSize:     n.MinRoundSize,
		MaxRoundSize:     n.MaxRoundSize,
		PayloadSize:      PayloadSize,
		Threshold:        n.Quorum(),
		OpenAdmission:    n.OpenAdmission,
		Issuers:          append([]PublicKey{}, n.Issuers...),
		Operators:        n.Operators,
		CeremonyID:       n.CeremonyID,
		Dealings:         n.Dealings,
		Signatures:       n.Signatures,
	}, "", "  ")
	return append(text, '\n')
}

// Encode returns the proposal as indented JSON.
func (p *NetworkProposal) Encode() []byte { return (&Network{NetworkProposal: *p}).Encode() }

// genesisTimePattern excludes what time.Parse accepts beyond RFC 3339, and parts of a millisecond.
var genesisTimePattern = regexp.MustCompile(`T\d\d:\d\d:\d\d(\.\d{1,3}0*)?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)$`)

// decodeNetwork parses either kind of file and validates the proposal in it.
func decodeNetwork(text []byte) (*Network, error) {
	var document networkDocument
	if err := canonical.DecodeSavedJSON(text, MaxNetworkFileSize, FormatVersion, &document); err != nil {
		return nil, canonical.NewMalformedError("network file: %w", err)
	}
	genesisTime, err := time.Parse(time.RFC3339, document.GenesisTime)
	if err != nil || !genesisTimePattern.MatchString(document.GenesisTime) {
		return nil, canonical.NewMalformedError("network file: genesis_time %.60q, expected an RFC 3339 time in whole milliseconds", document.GenesisTime)
	}
	toDuration := func(name string, seconds float64, maximum time.Duration) time.Duration {
		milliseconds := math.Round(seconds * 1000)
		if milliseconds/1000 != seconds || math.Abs(seconds) > maximum.Seconds() {
			err = canonical.NewMalformedError("network file: %s %v, expected whole milliseconds up to %v", name, seconds, maximum)
		}
		return time.Duration(milliseconds) * time.Millisecond
	}
	network := &Network{ID: document.NetworkID, CeremonyID: document.CeremonyID, Dealings: document.Dealings, Signatures: document.Signatures}
	network.Operators = document.Operators
	network.Parameters = Parameters{
		GenesisTime:      genesisTime.UTC(),
		RoundDuration:    toDuration("round_duration_seconds", document.RoundDuration, maxDuration),
		MaxMessageDelay:  toDuration("max_message_delay_seconds", document.MaxMessageDelay, maxDuration),
		ReleaseDelay:     toDuration("release_delay_seconds", document.ReleaseDelay, maxDuration),
		KeyEpochDuration: toDuration("key_epoch_duration_seconds", document.KeyEpochDuration, maxKeyEpochDuration),
		MinRoundSize:     document.MinRoundSize,
		MaxRoundSize:     document.MaxRoundSize,
		Issuers:          document.Issuers,
		OpenAdmission:    document.OpenAdmission,
		Predecessor:      document.Predecessor,
	}
	if err != nil {
		return nil, err
	}
	if document.Threshold != network.Quorum() {
		network.Threshold = document.Threshold
	}
	if err := network.Validate(); err != nil {
		return nil, err
	}
	if document.PayloadSize != PayloadSize || document.Threshold != network.Quorum() {
		return nil, canonical.NewMalformedError("network file: payload_size %d and threshold %d, expected %d and %d",
			document.PayloadSize, document.Threshold, PayloadSize, network.Quorum())
	}
	return network, nil
}

// ParseNetworkProposal parses and validates a proposal. It normalizes the operators'
// names, so that proposals which look the same have one fingerprint.
func ParseNetworkProposal(text []byte) (*NetworkProposal, error) {
	network, err := decodeNetwork(text)
	if err != nil {
		return nil, err
	}
	if !network.isProposal() {
		return nil, ErrFileIsNetwork
	}
	for index, operator := range network.Operators {
		network.Operators[index].Name = textfile.NormalizeName(operator.Name)
	}
	if err := network.NetworkProposal.Validate(); err != nil {
		return nil, err
	}
	return &network.NetworkProposal, nil
}

// ParseNetwork parses a network file and checks it with VerifyFile.
func ParseNetwork(text []byte) (*Network, error) {
	network, err := decodeNetwork(text)
	if err != nil {
		return nil, err
	}
	if network.isProposal() {
		return nil, ErrFileIsProposal
	}
	if err := network.VerifyFile(); err != nil {
		return nil, err
	}
	return network, nil
}

func (n *Network) isProposal() bool {
	return n.ID.IsZero() && n.CeremonyID.IsZero() && len(n.Dealings) == 0 && len(n.Signatures) == 0
}

// LoadNetwork is ParseNetwork for the file at path.
func LoadNetwork(path string) (*Network, error) { return loadFile(path, ParseNetwork) }

// LoadNetworkProposal is ParseNetworkProposal for the file at path.
func LoadNetworkProposal(path string) (*NetworkProposal, error) {
	return loadFile(path, ParseNetworkProposal)
}

func loadFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	text, err := textfile.ReadFile(path, MaxNetworkFileSize)
	if err != nil {
		return nil, err
	}
	value, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
