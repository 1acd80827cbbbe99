package job

import (
	"time"

	"petrel.example/petrel/internal/machine"
)

// Urgency orders the files that an operator sends. A lower value goes first.
type Urgency uint8

// The urgencies, in the order in which a round needs the files.
const (
	UrgencyCascade   Urgency              = iota // A list that a shuffler waits for.
	UrgencyLastList                              // The relay of L_m.
	UrgencyColumn                                // Column A.
	UrgencyProof                                 // Column B and the proof.
	UrgencyShare                                 // A share, for its combiner.
	UrgencyPlaintext                             // The plaintexts of a slice.
	UrgencyWitness                               // A disputed list, for its first witness. Each further one has the next value.
	UrgencyLateCopy  = UrgencyWitness + 7        // In a late round, any other file that all shufflers need.
)

// Offer says that Peers have cause to fetch File from this operator. Each gets one copy with
// Urgency. Other requests for it get only the capacity that all offers leave. An Offer may
// be repeated, and may precede the file or follow the request. It has no result.
type Offer struct {
	Round   uint64
	File    File
	Peers   machine.OperatorSet
	Urgency Urgency
}

func (Offer) isCascadeJob() {}

// Progress reports that HeldSize of the Size bytes of the file of a running Fetch are held.
// It comes at most every ProgressInterval, and only if bytes have arrived from the source.
type Progress struct {
	Task           Task
	HeldSize, Size int64
}

// ProgressInterval is the time between two Progress results of one Fetch.
const ProgressInterval = 100 * time.Millisecond
