// Package machinetest supplies tests of the state machines with a network and a
// signature scheme that cost no cryptography.
package machinetest

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// NewNetwork returns a network with default parameters, operatorCount operators and no keys.
func NewNetwork(operatorCount int) *protocol.Network {
	network := &protocol.Network{CeremonyID: protocol.NewCeremonyID(protocol.Hash{}, protocol.OnTimeMarker)}
	network.Parameters = protocol.NewDefaultParameters()
	network.GenesisTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for index := 1; index <= operatorCount; index++ {
		network.Operators = append(network.Operators, protocol.Operator{Index: index})
	}
	return network
}

// NewEnv returns the environment of operator self in a new network, at genesis.
func NewEnv(self, operatorCount int) *machine.Env {
	network := NewNetwork(operatorCount)
	return &machine.Env{
		Self:            self,
		Network:         network,
		Keys:            Keys{Self: self, RosterSize: operatorCount},
		Wall:            network.GenesisTime,
		StartTime:       network.GenesisTime,
		Configuration:   protocol.NewConfiguration(network),
		ConfiguredLabel: protocol.AmendmentDelay,
	}
}

// NewOperatorSet returns the set of operators.
func NewOperatorSet(operators ...int) (set machine.OperatorSet) {
	for _, operator := range operators {
		set.Add(operator)
	}
	return set
}

// Keys implements machine.Keys. A signature is a copy of the statement and the
// signer's index, so it binds both, and anyone can forge it.
type Keys struct {
	Self       int
	RosterSize int
	Threshold  int // 0 for a majority.
}

// Sign returns the signature of operator on statement.
func Sign(operator int, statement protocol.Statement) protocol.Signature {
	signature := protocol.Signature{Operator: operator}
	copy(signature.Bytes[:], statement.Digest[:])
	binary.BigEndian.PutUint64(signature.Bytes[32:], statement.Round)
	binary.BigEndian.PutUint64(signature.Bytes[40:], statement.Slot)
	signature.Bytes[48], signature.Bytes[49] = byte(statement.Type), byte(operator)
	return signature
}

// SignAll returns the signatures of operators on statement, in roster order.
func SignAll(operators machine.OperatorSet, statement protocol.Statement) []protocol.Signature {
	signatures := make([]protocol.Signature, 0, operators.Len())
	for operator := 1; len(signatures) < operators.Len(); operator++ {
		if operators.Contains(operator) {
			signatures = append(signatures, Sign(operator, statement))
		}
	}
	return signatures
}

// Sign implements roundrecord.Signer.
func (k Keys) Sign(statement protocol.Statement) protocol.Signature { return Sign(k.Self, statement) }

// OperatorCount implements protocol.Verifier.
func (k Keys) OperatorCount() int { return k.RosterSize }

// Quorum implements protocol.Verifier.
func (k Keys) Quorum() int { return cmp.Or(k.Threshold, protocol.ComputeMajority(k.RosterSize)) }

// Verify implements protocol.Verifier.
func (k Keys) Verify(statement protocol.Statement, signature protocol.Signature) error {
	if signature.Operator < 1 || signature.Operator > k.RosterSize {
		return protocol.ErrUnknownOperator
	}
	if signature != Sign(signature.Operator, statement) {
		return protocol.ErrInvalidSignature
	}
	return nil
}

// Store is a durable store in memory.
type Store map[string][]byte

// Apply performs writes in order.
func (s Store) Apply(writes []machine.Write) {
	for _, write := range writes {
		if write.IsPrefixDelete {
			maps.DeleteFunc(s, func(key string, _ []byte) bool { return strings.HasPrefix(key, write.Key) })
		} else {
			s[write.Key] = write.Value
		}
	}
}

// Replay calls restore for every record, in key order, until it fails.
func (s Store) Replay(restore func(key string, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if err := restore(key, s[key]); err != nil {
			return err
		}
	}
	return nil
}
