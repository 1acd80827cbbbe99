package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/platform/canonical"
)

// Operator is one roster entry. In a public operator.json, Index is 0.
type Operator struct {
	Index       int       `json:"index,omitempty"`
	Name        string    `json:"name"`
	APIURL      string    `json:"api_url"`
	PeerAddress string    `json:"peer_address"`
	IdentityKey PublicKey `json:"identity_key"` // Ed25519.
	ShareKey    PublicKey `json:"share_key"`    // X25519, for HPKE.
}

// Parameters are a network's settings at genesis. Times are whole milliseconds.
// Amendments can change the issuers and size limits: see Configuration.
type Parameters struct {
	GenesisTime     time.Time
	RoundDuration   time.Duration
	MinRoundSize    int
	MaxRoundSize    int
	MaxMessageDelay time.Duration
	ReleaseDelay    time.Duration
	Issuers         []PublicKey
	// OpenAdmission admits submissions without an issuer signature.
	OpenAdmission bool
	// Predecessor is the ID of the network that this one succeeds, or zero.
	Predecessor Hash
	// KeyEpochDuration is the time between two rotations of the encryption key. With 0, the
	// network keeps its first key until it adopts KeyEpochMarker.
	KeyEpochDuration time.Duration
	// Threshold is the size of a quorum, or 0 for a majority. See ValidateThreshold.
	Threshold int
}

// NewDefaultParameters returns the defaults. The caller sets GenesisTime and Issuers.
func NewDefaultParameters() Parameters {
	return Parameters{
		RoundDuration:   10 * time.Minute,
		MinRoundSize:    100,
		MaxRoundSize:    200_000,
		MaxMessageDelay: time.Second,
		ReleaseDelay:    10 * time.Second,
	}
}

// Cutoff returns the time at which round closes and the next one opens.
// Cutoff(0) is the genesis time. The result saturates 292 years after genesis.
func (p *Parameters) Cutoff(round uint64) time.Time {
	round = min(round, uint64(math.MaxInt64/p.RoundDuration))
	return p.GenesisTime.Add(time.Duration(round) * p.RoundDuration)
}

// BatchTimeout returns the time within which a batch that one honest operator has acked or
// counted is assumed to reach the others: 60 s, or a quarter of a round if that is shorter.
func (p *Parameters) BatchTimeout() time.Duration { return min(time.Minute, p.RoundDuration/4) }

// OpenRound returns the round that is open at now, or 0 before genesis.
func (p *Parameters) OpenRound(now time.Time) uint64 {
	elapsed := now.Sub(p.GenesisTime)
	if elapsed < 0 {
		return 0
	}
	return uint64(elapsed/p.RoundDuration) + 1
}

// NetworkProposal is the input of key generation: parameters and a roster.
type NetworkProposal struct {
	Parameters
	// Operators is the roster. Operators[i].Index is i+1.
	Operators []Operator
}

// OperatorCount returns the size of the roster.
func (p *NetworkProposal) OperatorCount() int { return len(p.Operators) }

// Quorum implements QuorumSystem.
func (p *NetworkProposal) Quorum() int { return cmp.Or(p.Threshold, ComputeMajority(len(p.Operators))) }

// FindOperator returns the roster index of the operator with identityKey.
func (p *NetworkProposal) FindOperator(identityKey PublicKey) (index int, isFound bool) {
	return findOperator(p.Operators, identityKey)
}

// RosterHash returns the hash of everything in p but the operators' addresses.
// Addresses only route traffic that the roster's keys authenticate, so a user
// can edit them in a local copy of the network file.
func (p *NetworkProposal) RosterHash() Hash {
	e := canonical.NewEncoder("petrel/v1/roster").AppendUint64(uint64(p.GenesisTime.UnixMilli()))
	for _, duration := range []time.Duration{p.RoundDuration, p.MaxMessageDelay, p.ReleaseDelay} {
		e = e.AppendUint64(uint64(duration.Milliseconds()))
	}
	e = appendKeys(e.AppendInt(p.MinRoundSize).AppendInt(p.MaxRoundSize), p.Issuers)
	e = e.AppendBool(p.OpenAdmission).Append32(p.Predecessor).AppendInt(len(p.Operators))
	for _, operator := range p.Operators {
		e = e.AppendString(operator.Name).Append32(operator.IdentityKey).Append32(operator.ShareKey)
	}
	if IsSupermajority(p) {
		e = e.AppendString("threshold").AppendInt(p.Threshold)
	}
	if p.KeyEpochDuration != 0 {
		e = e.AppendString("key_epoch_duration").AppendUint64(uint64(p.KeyEpochDuration.Milliseconds()))
	}
	return e.Sum()
}

// Fingerprint returns the hash of the whole proposal, addresses included, which
// operators compare out of band before key generation.
func (p *NetworkProposal) Fingerprint() Hash {
	e := canonical.NewEncoder("petrel/v1/proposal").Append32(p.RosterHash())
	for _, operator := range p.Operators {
		e = e.AppendString(operator.APIURL).AppendString(operator.PeerAddress)
	}
	return e.Sum()
}

// Dealing is one dealer's public contribution to the joint key.
type Dealing struct {
	// Commitments[j][k] commits to coefficient k of the polynomial of key j.
	// There are KeyCount polynomials with Quorum coefficients each.
	Commitments [][]Point `json:"commitments"`
	// EncryptedShares[i] is the HPKE ciphertext for operator i+1.
	EncryptedShares []HexBytes `json:"encrypted_shares"`
}

// Network is the network file, the only thing that clients and verifiers trust.
// It implements Verifier. It must not be modified once it is in use.
//
// After ExtendRosters it also knows the roster changes, and ForRound gives a view with
// the Operators and Threshold of a later roster. Such a view still encodes as the file.
type Network struct {
	NetworkProposal
	// ID is the result of ComputeID.
	ID Hash
	// CeremonyID identifies the run of key generation.
	CeremonyID Hash
	// Dealings[i] is by operator i+1.
	Dealings []Dealing
	// Signatures holds every operator's signature on Statement.
	Signatures []Signature

	chain      *rosterChain // Nil for the file alone.
	rosterID   Hash         // Zero for the file's roster.
	firstLabel uint64
}

// ComputeID returns the hash of RosterHash and the result of key generation.
func (n *Network) ComputeID() Hash {
	e := canonical.NewEncoder("petrel/v1/network").Append32(n.GetFile().RosterHash()).Append32(n.CeremonyID)
	for _, dealing := range n.Dealings {
		for _, commitment := range slices.Concat(dealing.Commitments...) {
			e = e.Append32(commitment)
		}
		for _, share := range dealing.EncryptedShares {
			e = e.AppendString(string(share))
		}
	}
	return e.Sum()
}

// Statement returns what every operator signs to complete key generation.
func (n *Network) Statement() Statement { return Statement{Type: TypeNetwork, Digest: n.ID} }
