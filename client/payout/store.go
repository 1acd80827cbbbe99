// Package payout pays each published withdrawal once, and refunds each other one once.
//
// A wallet's back end records a [Charge] before it releases the signature of a
// submission. [Run] then verifies the rounds in order, and commits one [Settlement]
// for each to a [Store]. [Abandon] gives up a network that has died or forked.
// Package sqlstore has a Store for SQLite and PostgreSQL.
//
// Payments and refunds both follow from one chain of headers, whose end is stored
// with them. So no crash, second worker or fork gets a submission paid twice, or
// both paid and refunded.
package payout

import (
	"context"
	"errors"
	"maps"
	"slices"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

// ErrStoreBusy is an error of Store.Commit: it has stored nothing, because its wait for another
// transaction timed out or was a deadlock. Run passes it to Options.Client.OnRetry and tries again.
var ErrStoreBusy = errors.New("another transaction holds the store's lock")

// Store holds the checkpoint and the charges, in the database of the wallet's balances.
//
// A store also needs a way to add a charge. That transaction must do nothing for a
// charge that exists, and must refuse a new one for which Checkpoint.IsDecided or
// Checkpoint.IsBeforeStart is true, or Checkpoint.CheckReachable fails. For a submission without a charge, it must
// report no outcome if Checkpoint.IsBeforeStart is true, and no expiry if Checkpoint.IsUnrecorded is.
type Store interface {
	// LoadCheckpoint returns the checkpoint of the last commit, or else the zero value.
	LoadCheckpoint(ctx context.Context) (Checkpoint, error)
	// Commit runs one durable transaction. It calls settle, makes the payments and
	// refunds of the result, and stores its checkpoint and the status of its charges.
	// It returns any error of settle, and then stores nothing.
	//
	// The transaction must not overlap another Commit. If the settlement has
	// ClosesNetwork set, it must not overlap one that adds a charge either.
	Commit(ctx context.Context, settle SettleFunc) error
}

// SettleFunc computes a settlement from the stored checkpoint and all pending
// charges. It has no side effects, so a store may call it repeatedly.
type SettleFunc func(stored Checkpoint, pending []Charge) (*Settlement, error)

// Charge records that an account has paid for a submission. It is pending until a
// settlement lists it as published or expired.
type Charge struct {
	NetworkID    protocol.Hash // Labels restart in each network.
	SubmissionID protocol.SubmissionID
	Account      string // Any text that tells the wallet whom to refund.
	// WithdrawalKey is optional. An account has at most one unexpired charge with each key, so a device that has
	// lost its storage cannot repeat a withdrawal. It must not depend on the payload. Settlements leave it empty.
	WithdrawalKey string
	// Details is optional, and is not stored. It passes a value, such as a fee, to the wallet's function for grouped debits.
	Details any
}

// Settlement is the content of one transaction.
type Settlement struct {
	// Header is that of the consumed round. It is nil if Abandon made the settlement, or if
	// the settlement only records Options.After, closes a network whose last round that is, or follows a staged round.
	Header *protocol.SignedHeader
	// IsStaged says that the ranges of Header in a StagingStore take the place of Outputs and Published.
	IsStaged bool
	// StagingID is that of those ranges.
	StagingID string
	// Outputs are the payloads to pay. Equal payloads are separate withdrawals.
	Outputs []client.Output
	// Published lists the charges whose submissions are the round's inputs.
	Published []Charge
	// Expired lists the charges to refund. No settlement ever pays their submissions.
	Expired []Charge
	// OtherPublications lists the paid inputs that have no charge, the charges that a round up to
	// Options.After published, and the inputs of earlier rounds that release 0.3.0 has paid. The store
	// records each as published, unless its outcome is already final. The wallet does nothing.
	OtherPublications []Publication
	// SkippedInputs lists the inputs of a round of Options.SkipRounds. The store records each as expired, unless it has
	// a charge. A worker of release 0.3.0 drops Checkpoint.Exceptions, and they can then appear in OtherPublications.
	SkippedInputs []protocol.SubmissionID
	// AllowsSetAside says that Options.SetAsideRounds lists the round. A store may ignore it.
	AllowsSetAside bool
	// ClosesNetwork says that the network has ended or is abandoned.
	ClosesNetwork bool
	// Checkpoint replaces the stored one.
	Checkpoint Checkpoint
}

// Clone returns a copy that shares no memory with s. A store passes one to the wallet's function, which may change it.
func (s *Settlement) Clone() *Settlement {
	clone := *s
	clone.Header, clone.Checkpoint = cloneHeader(s.Header), s.Checkpoint.clone()
	clone.Published, clone.Expired, clone.OtherPublications = slices.Clone(s.Published), slices.Clone(s.Expired), slices.Clone(s.OtherPublications)
	clone.Outputs, clone.SkippedInputs = slices.Clone(s.Outputs), slices.Clone(s.SkippedInputs)
	for index, output := range s.Outputs {
		clone.Outputs[index].Payload = slices.Clone(output.Payload)
	}
	return &clone
}

// Publication says which round had a submission among its inputs.
type Publication struct {
	NetworkID    protocol.Hash
	SubmissionID protocol.SubmissionID
	Round        uint64
}

// classifyCharges sets Published and Expired. It returns those inputIDs, of s.Header, that are not in pending.
func (s *Settlement) classifyCharges(pending []Charge, inputIDs []protocol.SubmissionID) []protocol.SubmissionID {
	isUnmatched := make(map[protocol.SubmissionID]bool, len(inputIDs))
	for _, id := range inputIDs {
		isUnmatched[id] = true
	}
	for _, charge := range pending {
		if isUnmatched[charge.SubmissionID] { // The hash in an ID covers the network.
			s.Published = append(s.Published, charge)
			delete(isUnmatched, charge.SubmissionID)
		} else if s.Checkpoint.IsDecided(charge.NetworkID, charge.SubmissionID.Label) {
			s.Expired = append(s.Expired, charge)
		}
	}
	return slices.Collect(maps.Keys(isUnmatched))
}
