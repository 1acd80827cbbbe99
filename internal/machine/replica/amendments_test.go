package replica

import (
	"errors"
	"testing"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

func TestSmallOrderIssuerIsNeitherApprovedNorForwarded(t *testing.T) {
	r := newRunningReplica()
	pendingCount := len(r.GetStatus().PendingAmendments)
	amendment := protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 10, AddIssuers: []protocol.PublicKey{{1}}}
	if err := r.ApproveAmendment(amendment); !errors.Is(err, protocol.ErrAmendmentInapplicable) {
		t.Errorf("error %v, expected ErrAmendmentInapplicable", err)
	}
	amendment.Approvals = machinetest.SignAll(machinetest.NewOperatorSet(2, 3, 4, 5), amendment.Statement())
	r.HandleMessage(2, Approvals{amendment})
	if pending := r.GetStatus().PendingAmendments; len(pending) != pendingCount {
		t.Errorf("pending amendments %+v, expected %d", pending, pendingCount)
	}
}
