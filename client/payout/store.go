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

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

// Store holds the checkpoint and the charges, in the database of the wallet's balances.
//
// A store also needs a way to add a charge. That transaction must do nothing for a
// charge that exists, and must refuse a new one for which Checkpoint.IsDecided is true.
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
}

// Settlement is the content of one transaction.
type Settlement struct {
	// Header is that of the consumed round. It is nil if Abandon made the settlement.
	Header *protocol.SignedHeader
	// Outputs are the payloads to pay. Equal payloads are separate withdrawals.
	Outputs []client.Output
	// Published lists the charges whose submissions are the round's inputs.
	Published []Charge
	// Expired lists the charges to refund. No settlement ever pays their submissions.
	Expired []Charge
	// ClosesNetwork says that the network has ended or is abandoned.
	ClosesNetwork bool
	// Checkpoint replaces the stored one.
	Checkpoint Checkpoint
}

// classifyCharges sets Published and Expired. isInput is the input set of s.Header.
func (s *Settlement) classifyCharges(pending []Charge, isInput map[protocol.SubmissionID]bool) {
	for _, charge := range pending {
		if isInput[charge.SubmissionID] { // The hash in an ID covers the network.
			s.Published = append(s.Published, charge)
		} else if s.Checkpoint.IsDecided(charge.NetworkID, charge.SubmissionID.Label) {
			s.Expired = append(s.Expired, charge)
		}
	}
}
