package operator

import (
	"errors"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestDraftWithAQuorumIsNotReportedAsExpired(t *testing.T) {
	network := testnet.New(3)
	o := &Operator{network: network.Network, keys: network.GetKeys(3), options: Options{GetTime: func() time.Time { return network.Cutoff(2) }}}
	approvals := []protocol.Signature{{Operator: 1}, {Operator: 2}}
	for approvalCount, expected := range map[int]error{1: protocol.ErrAmendmentExpired, 2: nil} {
		pending := protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 1, MaxRoundSize: 500, Approvals: approvals[:approvalCount]}
		status := replica.Status{Configuration: protocol.NewConfiguration(network.Network), PendingAmendments: []protocol.Amendment{pending}}
		if err := o.checkExpiry(status, pending); !errors.Is(err, expected) {
			t.Errorf("%d approvals: error %v, expected %v", approvalCount, err, expected)
		}
	}
}
