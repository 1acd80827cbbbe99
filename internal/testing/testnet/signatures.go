package testnet

import (
	"slices"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// InvalidQuorum is a list of signatures that is not a quorum, and the reason.
type InvalidQuorum struct {
	Name       string
	Signatures []protocol.Signature
	Err        error
}

// ListInvalidQuorums returns lists in which exactly one signature on statement is faulty.
func (n *Network) ListInvalidQuorums(statement protocol.Statement) []InvalidQuorum {
	valid, last := n.SignQuorum(statement), n.Quorum()
	replaceLast := func(replacements ...protocol.Signature) []protocol.Signature {
		return slices.Concat(valid[:last-1], replacements)
	}
	otherRound, otherType, otherSlot := statement, statement, statement
	otherRound.Round++
	otherType.Type--
	otherSlot.Slot++
	otherNetwork := *n.Network
	otherNetwork.ID[0]++
	keys, otherNetworkKeys := n.GetKeys(last), cryptotest.Must(roundrecord.NewKeys(&otherNetwork, n.IdentityKeys[last-1]))
	attributeTo := func(operator int) protocol.Signature {
		return protocol.Signature{Operator: operator, Bytes: valid[last-1].Bytes}
	}
	return []InvalidQuorum{
		{"signature missing", replaceLast(), protocol.ErrNoQuorum},
		{"signature repeated", replaceLast(valid[0]), protocol.ErrRepeatedSigner},
		{"signature of operator 0", replaceLast(attributeTo(0)), protocol.ErrUnknownOperator},
		{"signature of an outsider", replaceLast(attributeTo(n.OperatorCount() + 1)), protocol.ErrUnknownOperator},
		{"signature for another round", replaceLast(keys.Sign(otherRound)), protocol.ErrInvalidSignature},
		{"signature for another slot", replaceLast(keys.Sign(otherSlot)), protocol.ErrInvalidSignature},
		{"signature for another type", replaceLast(keys.Sign(otherType)), protocol.ErrInvalidSignature},
		{"signature for another network", replaceLast(otherNetworkKeys.Sign(statement)), protocol.ErrInvalidSignature},
		{"invalid signature after a quorum", replaceLast(valid[last-1], attributeTo(last+1)), protocol.ErrInvalidSignature},
	}
}
