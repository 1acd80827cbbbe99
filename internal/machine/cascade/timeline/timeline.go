// Package timeline names the events of a round's mix, and records each of them once.
package timeline

import (
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// Names of the timeline events. Each concerns the operator that made the file.
const (
	EventInputOpened    = "input_opened"
	EventShuffleStarted = "shuffle_started"
	EventShuffled       = "shuffled"
	EventListReceived   = "list_received"
	EventProved         = "proved"
	EventProofReceived  = "proof_received"
	EventChainVerified  = "chain_verified"
	EventSkipped        = "skipped"
	EventGateOpened     = "gate_opened"
	EventShared         = "shared"
	EventSliceCombined  = "slice_combined"
	EventSliceReceived  = "slice_received"
	EventSlicesChecked  = "slices_checked"
	EventDecrypted      = "decrypted"

	EventDiagnosisStarted = "diagnosis_started"
)

// Timeline records each event of a round once.
type Timeline struct {
	env        *machine.Env
	round      uint64
	isRecorded map[eventKey]bool
}

type eventKey struct {
	name     string
	operator int
	scope    protocol.Hash
}

// New returns the empty timeline of round.
func New(env *machine.Env, round uint64) *Timeline {
	return &Timeline{env, round, map[eventKey]bool{}}
}

// Record reports an event, unless it has been recorded with the same operator and scope.
func (t *Timeline) Record(name string, operator int, scope protocol.Hash) {
	if key := (eventKey{name, operator, scope}); !t.isRecorded[key] {
		t.isRecorded[key] = true
		t.env.RecordEvent(t.round, name, operator)
	}
}

// CountEvents returns the number of recorded events.
func (t *Timeline) CountEvents() int { return len(t.isRecorded) }
