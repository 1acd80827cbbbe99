package protocol_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
)

type lookupInput struct {
	SubmissionID protocol.SubmissionID `json:"submission_id"`
	Proof        protocol.LookupProof  `json:"proof"`
}

type lookupResult struct {
	Status string `json:"status"`
	Round  uint64 `json:"round,omitempty"`
}

type lookupVectors = vectorfile.File[lookupInput, lookupResult]

func TestLookupVectors(t *testing.T) {
	vectorfile.RunCases(t, "lookups.json", addLookupCases, func(file *lookupVectors, input lookupInput) (lookupResult, error) {
		switch round, err := input.Proof.Verify(file.Network, file.Network, input.SubmissionID); {
		case err != nil:
			return lookupResult{Status: "invalid"}, err
		case round == 0:
			return lookupResult{Status: "expired"}, nil
		default:
			return lookupResult{"published", round}, nil
		}
	})
}

func newID(label uint64, number int) protocol.SubmissionID {
	return protocol.SubmissionID{Label: label, Hash: protocol.Hash{byte(number >> 16), byte(number >> 8), byte(number)}}
}

// publishIDs returns a round that consists of a signed header and its input IDs.
func publishIDs(network *testnet.Network, configuration *protocol.Configuration, round uint64, previous protocol.Hash, ids ...protocol.SubmissionID) *testnet.Transcript {
	header := roundrecord.NewHeader(configuration, round, previous, len(ids), roundrecord.ComputeIDRoot(ids), roundrecord.EmptyRoot())
	return &testnet.Transcript{Header: network.SignHeader(header), Files: map[string][]byte{protocol.InputsFile: roundrecord.EncodeIDs(ids)}}
}

func addLookupCases(network *testnet.Network, file *lookupVectors) {
	configuration := protocol.NewConfiguration(network.Network).
		AdoptAmendments(3, []protocol.Amendment{network.ApproveAmendment(protocol.Amendment{FinalRound: 9})})
	first := publishIDs(network, configuration, 1, protocol.Hash{}, newID(1, 10), newID(1, 20), newID(1, 30))
	second := publishIDs(network, configuration, 2, first.Header.HeaderHash, newID(1, 15), newID(2, 10))
	third := publishIDs(network, configuration, 3, second.Header.HeaderHash)
	buildInput := func(id protocol.SubmissionID, rounds ...*testnet.Transcript) lookupInput {
		input := lookupInput{SubmissionID: id}
		for _, round := range rounds {
			input.Proof.Rounds = append(input.Proof.Rounds, round.ProveID(id))
		}
		return input
	}
	expired, invalid := lookupResult{Status: "expired"}, lookupResult{Status: "invalid"}
	const inconclusive, notAdjacent = "neither publication nor expiry", "not adjacent"

	file.AddCase("published in its round", buildInput(newID(1, 30), first), lookupResult{"published", 1}, "")
	file.AddCase("published in the next round", buildInput(newID(1, 15), second), lookupResult{"published", 2}, "")
	file.AddCase("expired between two leaves", buildInput(newID(1, 25), first, second), expired, "")
	file.AddCase("expired before the first leaf", buildInput(newID(1, 5), first, second), expired, "")
	file.AddCase("expired after the last leaf and in an empty round", buildInput(newID(2, 50), second, third), expired, "")
	file.AddCase("no rounds", lookupInput{newID(1, 15), protocol.LookupProof{Rounds: []protocol.RoundProof{}}}, invalid, "0 rounds")
	file.AddCase("absent from one round only", buildInput(newID(1, 15), first), invalid, inconclusive)
	file.AddCase("absent from one round twice", buildInput(newID(1, 15), first, first), invalid, inconclusive)
	file.AddCase("absent from two later rounds", buildInput(newID(1, 10), second, third), invalid, inconclusive)
	file.AddCase("absent from two sides of a fork", buildInput(newID(1, 10), publishIDs(network, configuration, 1, protocol.Hash{}), second), invalid, inconclusive)

	leaves := slices.Concat(first.ProveID(newID(1, 15)).Leaves, first.ProveID(newID(1, 30)).Leaves)
	addHiddenCase := func(name, message string, id protocol.SubmissionID, leaves ...protocol.InputLeaf) {
		input := buildInput(id, first, second)
		input.Proof.Rounds[0].Leaves = leaves
		file.AddCase(name, input, invalid, message)
	}
	addHiddenCase("input hidden between its neighbours", notAdjacent, newID(1, 20), leaves[0], leaves[2])
	addHiddenCase("input hidden without leaves", notAdjacent, newID(1, 20))
	addHiddenCase("last input hidden", notAdjacent, newID(1, 30), leaves[0], leaves[1])
	addHiddenCase("first input hidden", notAdjacent, newID(1, 10), leaves[1])
	leaves[2].Index = 1
	addHiddenCase("input hidden with a false index", "invalid Merkle path", newID(1, 20), leaves[0], leaves[2])
	unsigned := buildInput(newID(1, 25), first, second)
	unsigned.Proof.Rounds[1].Header.Signatures = second.Header.Signatures[1:]
	file.AddCase("header without a quorum", unsigned, invalid, "too few signers")

	buildFinalInput := func(label uint64, round *testnet.Transcript) lookupInput {
		input := buildInput(newID(label, 1), round)
		input.Proof.Amendments = slices.Clone(configuration.Amendments(3))
		return input
	}
	file.AddCase("label after the final round", buildFinalInput(10, third), expired, "")
	file.AddCase("label of the final round", buildFinalInput(9, third), invalid, inconclusive)
	file.AddCase("final round adopted after the header", buildFinalInput(10, second), invalid, inconclusive)
	forged := buildFinalInput(9, third)
	forged.Proof.Amendments[0].Amendment = network.ApproveAmendment(protocol.Amendment{FinalRound: 8})
	file.AddCase("final round approved but not adopted", forged, invalid, "configuration hash")
}

func TestInputIndexProvesEveryIDAndGap(t *testing.T) {
	network := testnet.New(3)
	verifier := protocol.NewCachingVerifier(network)
	for _, inputCount := range []int{0, 1, 2, 3, 15, 16, 17, 255, 256, 257, 769, 4113} {
		var ids []protocol.SubmissionID
		for i := range inputCount {
			ids = append(ids, newID(1, 2*i+1))
		}
		header := publishIDs(network, protocol.NewConfiguration(network.Network), 1, protocol.Hash{}, ids...).Header
		index := cryptotest.Must(roundrecord.NewInputIndex(bytes.NewReader(roundrecord.EncodeIDs(ids)), inputCount))
		for number := range 2*inputCount + 1 {
			leaves, isFound, findErr := index.FindLeaves(newID(1, number))
			isProved, verifyErr := protocol.RoundProof{Header: header, Leaves: leaves}.Verify(verifier, newID(1, number))
			if isInput := number%2 == 1; findErr != nil || verifyErr != nil || isFound != isInput || isProved != isInput {
				t.Fatalf("ID %d with %d inputs: found %v (%v), proved %v (%v)", number, inputCount, isFound, findErr, isProved, verifyErr)
			}
		}
	}
}

func TestInputIndexDetectsLaterDamage(t *testing.T) {
	file := roundrecord.EncodeIDs([]protocol.SubmissionID{newID(1, 1), newID(1, 2)})
	index := cryptotest.Must(roundrecord.NewInputIndex(bytes.NewReader(file), 2))
	file[len(file)-1] ^= 1
	if _, _, err := index.FindLeaves(newID(1, 2)); !errors.Is(err, protocol.ErrInvalidPath) {
		t.Errorf("error %v, expected ErrInvalidPath", err)
	}
}

func TestInputIndexWithDamagedNodesGivesNoFalseProof(t *testing.T) {
	var ids []protocol.SubmissionID
	for i := range 300 {
		ids = append(ids, newID(1, 2*i+1))
	}
	index := cryptotest.Must(roundrecord.NewInputIndex(bytes.NewReader(roundrecord.EncodeIDs(ids)), len(ids)))
	nodes, _, _ := roundrecord.BuildIndexNodes(index.IDs, len(ids))
	damaged, errorCount := index, 0
	damaged.Nodes = bytes.NewReader(nodes)
	for offset := range nodes {
		nodes[offset] ^= 1
		for _, number := range []int{0, 1, 32, 33, 34, 511, 512, 513, 599, 600} {
			expected, _, _ := index.FindLeaves(newID(1, number))
			if leaves, _, err := damaged.FindLeaves(newID(1, number)); err != nil {
				errorCount++
			} else if !reflect.DeepEqual(leaves, expected) {
				t.Fatalf("leaves %v for ID %d with damage at offset %d, expected %v", leaves, number, offset, expected)
			}
		}
		nodes[offset] ^= 1
	}
	if errorCount == 0 {
		t.Error("no damage was detected")
	}
}

func FuzzLookupProof(f *testing.F) {
	network, file := testnet.New(3), &lookupVectors{}
	addLookupCases(network, file)
	for _, testCase := range file.Cases {
		f.Add(cryptotest.Must(json.Marshal(testCase.Input.Proof)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var proof protocol.LookupProof
		if json.Unmarshal(text, &proof) != nil {
			return
		}
		if round, err := proof.Verify(network.Network, network, newID(1, 15)); err == nil && round != 2 {
			t.Errorf("an input of round 2 was proved to have round %d", round)
		}
	})
}
