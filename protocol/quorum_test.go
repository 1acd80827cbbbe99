package protocol_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
)

func TestThresholdIsMajorityOrAboveTwoThirds(t *testing.T) {
	for operatorCount, expected := range map[int][]int{
		3: {2, 3}, 4: {3, 4}, 6: {4, 5, 6}, 9: {5, 7, 8, 9}, 12: {7, 9, 10, 11, 12}, 13: {7, 9, 10, 11, 12, 13},
	} {
		for threshold := -1; threshold <= operatorCount+1; threshold++ {
			err := protocol.ValidateThreshold(threshold, operatorCount)
			if (err == nil) != slices.Contains(expected, threshold) {
				t.Errorf("threshold %d of %d: error %v, expected only %v to be valid",
					threshold, operatorCount, err, expected)
			}
		}
	}
}

func TestOnlySupermajorityChangesRosterHash(t *testing.T) {
	proposal := testnet.New(9).NetworkProposal
	hashes := map[int]protocol.Hash{}
	for _, proposal.Threshold = range []int{0, 5, 7, 8} {
		hashes[proposal.Threshold] = proposal.RosterHash()
	}
	if hashes[0] != hashes[5] || hashes[7] == hashes[5] || hashes[7] == hashes[8] {
		t.Errorf("roster hashes by threshold %v, expected only those of 0 and 5 to be equal", hashes)
	}
}

func TestMajorityCertificatesAreRefused(t *testing.T) {
	network := testnet.New(13, testnet.SetThreshold(9))
	receipt := network.NewReceipts(network.NewBatch(1, network.GenerateSubmissions(1, 1)))[0]
	header := network.SignHeader(protocol.Header{Version: protocol.FormatVersion, NetworkID: network.ID, Round: 1})
	amendment := network.ApproveAmendment(protocol.Amendment{MinRoundSize: 5})
	decision := network.NewDecision(1, nil)
	for name, verifyWithSigners := range map[string]func(signerCount int) error{
		"receipt": func(signerCount int) error {
			changed := receipt
			changed.Signatures = receipt.Signatures[:signerCount]
			return changed.Verify(network)
		},
		"header": func(signerCount int) error {
			changed := header
			changed.Signatures = header.Signatures[:signerCount]
			return changed.Verify(network.Network)
		},
		"amendment": func(signerCount int) error {
			changed := amendment
			changed.Approvals = amendment.Approvals[:signerCount]
			return changed.Verify(network)
		},
		"commits": func(signerCount int) error {
			changed := decision
			changed.Commits = decision.Commits[:signerCount]
			return changed.Verify(network)
		},
		"seals": func(signerCount int) error {
			changed := roundrecord.Decision{Round: 1, Value: roundrecord.NewValue(decision.Value.Seals[:signerCount])}
			changed.Commits = network.SignQuorum(changed.Statement())
			return changed.Verify(network)
		},
	} {
		for signerCount, expected := range map[int]error{7: protocol.ErrNoQuorum, 8: protocol.ErrNoQuorum, 9: nil} {
			if err := verifyWithSigners(signerCount); !errors.Is(err, expected) {
				t.Errorf("%s with %d signers: error %v, expected %v", name, signerCount, err, expected)
			}
		}
	}
}

func TestSupermajorityNetworkVectors(t *testing.T) {
	addCases := func(network *testnet.Network, file *networkVectors) {
		file.AddCase("unchanged", networkMembers{}, true, "")
		count := network.OperatorCount()
		for _, testCase := range []struct {
			threshold int
			message   string
		}{
			{0, "threshold 0"}, {count / 2, "more than two thirds"},
			{count/2 + 1, "commitments"}, {count + 1, "more than two thirds"},
		} {
			members := networkMembers{"threshold": json.RawMessage(fmt.Sprint(testCase.threshold))}
			file.AddCase(fmt.Sprint("threshold set to ", testCase.threshold), members, false, testCase.message)
		}
	}
	vectorfile.RunCasesInNetwork(t, "supermajority/networks.json", testnet.NewSupermajority, addCases, evaluateNetwork)
}

// signAcks returns acks of header by the operators from 1, each with its element of slots.
func signAcks(network *testnet.Network, header protocol.BatchHeader, slots []uint64) (acks []protocol.Signature) {
	statement := header.AckStatement()
	for index, slot := range slots {
		statement.Slot = slot
		acks = append(acks, network.GetKeys(index+1).Sign(statement))
	}
	return acks
}

func TestSupermajorityReceiptVectors(t *testing.T) {
	addCases := func(network *testnet.Network, file *receiptVectors) {
		receipt := network.NewReceipts(network.NewBatch(2, network.GenerateSubmissions(7, 2)))[1]
		quorum, majority := network.Quorum(), protocol.ComputeMajority(network.OperatorCount())
		addCase := func(name, message string, slots ...uint64) {
			receipt.Signatures = signAcks(network, receipt.Batch, slots)
			file.AddCase(name, receipt, message == "", message)
		}
		for slot := range uint64(2) {
			slots := slices.Repeat([]uint64{slot}, quorum)
			addCase(fmt.Sprint("acks with slot ", slot), "", slots...)
			addCase(fmt.Sprint("majority of acks with slot ", slot), "too few signers", slots[:majority]...)
			addCase(fmt.Sprint("only the last ack with slot ", 1-slot), "invalid signature",
				append(slots[1:], 1-slot)...)
		}
		addCase("acks with slot 2", "invalid signature", slices.Repeat([]uint64{2}, quorum)...)
	}
	vectorfile.RunCasesInNetwork(t, "supermajority/receipts.json", testnet.NewSupermajority, addCases, evaluateReceipt)
}

func TestMajorityReceiptRefusesSlot1(t *testing.T) {
	network := testnet.New(3)
	receipt := network.NewReceipts(network.NewBatch(1, network.GenerateSubmissions(1, 1)))[0]
	receipt.Signatures = signAcks(network, receipt.Batch, []uint64{1, 1})
	if err := receipt.Verify(network); !errors.Is(err, protocol.ErrInvalidSignature) {
		t.Errorf("error %v, expected %v", err, protocol.ErrInvalidSignature)
	}
}
