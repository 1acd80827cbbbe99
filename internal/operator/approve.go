package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	approvalsPath = "/v2/approvals"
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
	// Warnings name the settings that a handover will not carry over.
	Warnings []string `json:"warnings,omitempty"`
}

// Approve signs a draft for network, which comes from LoadConfiguration, with the identity key in directory, and passes the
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
	err = callAdminListener(ctx, directory, http.MethodPost, approvalsPath, body, &approval)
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
	var successor *protocol.Network
	if !amendment.Successor.IsZero() {
		var err error
		if successor, err = o.options.Directory.LoadApprovedSuccessor(amendment.Successor); err != nil {
			http.Error(response, err.Error(), http.StatusConflict)
			return
		}
	}
	status, err := o.approveAmendment(amendment, successor)
	if err != nil && !errors.Is(err, protocol.ErrAmendmentAdopted) {
		http.Error(response, err.Error(), http.StatusConflict)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	approval := describeApproval(status, amendment.Digest())
	approval.Warnings = listHandoverWarnings(status, amendment, successor)
	json.NewEncoder(response).Encode(approval)
}

// approveAmendment returns the replica's status once the approval is synced. successor is
// the network that amendment names, or nil.
func (o *Operator) approveAmendment(amendment protocol.Amendment, successor *protocol.Network) (replica.Status, error) {
	var status replica.Status
	var err error
	stopErr := o.node.Load().loop.CallAndSync(func(r *replica.Replica) {
		status = r.GetStatus()
		configuration, settings := status.Configuration, getOwnSettings(status.Configuration, protocol.MaxRound)
		if !errors.Is(configuration.CheckAmendment(amendment.ExpiryRound, amendment), protocol.ErrAmendmentAdopted) {
			err = cmp.Or(ceremony.CheckAmendedSettings(settings, amendment), checkSuccessorIssuers(configuration, successor),
				ceremony.CheckPendingAddresses(settings, amendment, status.PendingAmendments, o.network.Quorum()), o.checkExpiry(status, amendment))
		}
		if err == nil {
			err = r.ApproveAmendment(amendment)
		}
		status = r.GetStatus()
	})
	if stopErr != nil {
		return replica.Status{}, stopErr
	}
	return status, err
}

// checkExpiry refuses a new approval after the cutoff of amendment.ExpiryRound, unless a quorum
// has approved already. The replica counts decided rounds, which lag the clock during an outage.
func (o *Operator) checkExpiry(status replica.Status, amendment protocol.Amendment) error {
	openRound := o.network.OpenRound(o.options.GetTime())
	known := describeApproval(status, amendment.Digest())
	if openRound <= amendment.ExpiryRound || len(known.Approvers) >= known.Quorum || slices.Contains(known.Approvers, o.keys.Operator()) {
		return nil
	}
	err := fmt.Errorf("%w: round %d is after expiry_round %d", protocol.ErrAmendmentExpired, openRound, amendment.ExpiryRound)
	if status.PublishedRound < amendment.ExpiryRound {
		return fmt.Errorf("%w; an overdue round can still adopt it if a quorum has approved it in time", err)
	}
	return err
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

func (o *Operator) logDroppedAmendments(r *replica.Replica) {
	for _, dropped := range r.TakeDroppedAmendments() {
		draft := ceremony.NewDraft(o.network, dropped.Amendment)
		o.logger.Warn("an approved amendment is dropped, because no round can adopt it", "digest", draft.Digest(), "error", dropped.Cause)
	}
}
