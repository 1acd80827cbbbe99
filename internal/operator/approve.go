package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	approvalsPath = "/approvals"
	// MaxAmendmentFileSize is the size in bytes of the largest amendment in JSON.
	MaxAmendmentFileSize = 1 << 20
)

// Approval is the state of an amendment after this operator has approved it.
type Approval struct {
	Digest    protocol.Hash `json:"digest"`    // Of the draft.
	Approvers []int         `json:"approvers"` // As far as this operator knows.
	Quorum    int           `json:"quorum"`
	// AdoptedRound is the round that adopted the amendment, or 0.
	AdoptedRound uint64 `json:"adopted_round"`
}

// Approve signs a draft for network with the identity key in directory, and passes the
// approval to the operator that runs there. The signature is what authorizes the
// request, since the admin listener has no authentication.
func Approve(ctx context.Context, directory *operatordir.Directory, network *protocol.Network, draft ceremony.Draft) (approval Approval, err error) {
	keys, err := roundrecord.NewKeys(network, directory.IdentityKey)
	if err != nil {
		return approval, err
	}
	amendment := draft.Amendment
	amendment.Approvals = []protocol.Signature{keys.Sign(amendment.Statement())}
	body, err := json.Marshal(amendment)
	if err != nil {
		return approval, err
	}
	adminURL, err := GetAdminURL(directory)
	if err != nil {
		return approval, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, adminURL+approvalsPath, bytes.NewReader(body))
	if err != nil {
		return approval, err
	}
	// This transport uses no proxy from the environment.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return approval, fmt.Errorf("%w: %w", ErrNotRunning, err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, MaxAmendmentFileSize)); err != nil {
		return approval, err
	}
	if response.StatusCode != http.StatusOK {
		return approval, fmt.Errorf("the operator refused the approval: %.400q", bytes.TrimSpace(body))
	}
	err = json.Unmarshal(body, &approval)
	approval.Digest = draft.Digest()
	return approval, err
}

func (o *Operator) handleApproval(response http.ResponseWriter, request *http.Request) {
	var amendment protocol.Amendment
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, MaxAmendmentFileSize)).Decode(&amendment); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	if len(amendment.Approvals) != 1 || amendment.Approvals[0].Operator != o.keys.Operator() || o.keys.Verify(amendment.Statement(), amendment.Approvals[0]) != nil {
		http.Error(response, "the request is not signed with this operator's identity key", http.StatusForbidden)
		return
	}
	amendment.Approvals = nil
	status, err := o.node.Load().approveAmendment(amendment)
	if err != nil && !errors.Is(err, protocol.ErrAmendmentAdopted) {
		http.Error(response, err.Error(), http.StatusConflict)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	json.NewEncoder(response).Encode(describeApproval(status, amendment.Digest()))
}

// approveAmendment returns the replica's status once the approval is synced.
func (n *node) approveAmendment(amendment protocol.Amendment) (replica.Status, error) {
	var status replica.Status
	var err error
	synced := make(chan struct{})
	n.queueInput(func() {
		configuration := n.replica.GetStatus().Configuration
		if !errors.Is(configuration.CheckAmendment(amendment.ExpiryRound, amendment), protocol.ErrAmendmentAdopted) {
			err = ceremony.CheckAmendedSettings(configuration.LatestSettings(), amendment)
		}
		if err == nil {
			err = n.replica.ApproveAmendment(amendment)
		}
		status = n.replica.GetStatus()
		n.syncWaiters = append(n.syncWaiters, synced)
	})
	select {
	case <-synced:
		return status, err
	case <-n.ctx.Done():
		return replica.Status{}, errors.New("the operator has stopped signing")
	}
}

func describeApproval(status replica.Status, digest protocol.Hash) Approval {
	known := slices.Clone(status.Configuration.Amendments(protocol.MaxRound))
	for _, pending := range status.PendingAmendments {
		known = append(known, protocol.AdoptedAmendment{Amendment: pending})
	}
	approval := Approval{Quorum: status.Configuration.Network().Quorum()}
	if i := slices.IndexFunc(known, func(a protocol.AdoptedAmendment) bool { return a.Amendment.Digest() == digest }); i >= 0 {
		approval.AdoptedRound = known[i].Round
		for _, signature := range known[i].Amendment.Approvals {
			approval.Approvers = append(approval.Approvers, signature.Operator)
		}
	}
	slices.Sort(approval.Approvers)
	return approval
}
