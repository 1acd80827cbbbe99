// Package machine is the contract between an operator's pure state machines and
// the shell that drives them: messages, ticks and job results go in, and writes,
// messages and jobs come out.
package machine

import (
	"time"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Message is a peer message: a struct value that is never modified once sent.
type Message interface {
	// MessageKind returns the type's name on the wire, such as "agreement/vote".
	MessageKind() string
}

// Job is work that the shell performs for a machine.
type Job any

// Result is the outcome of a Job, or another local event, that the shell reports.
type Result any

// Machine is a deterministic state machine. Each method ignores keys, messages
// and results that belong to another machine.
type Machine interface {
	// Restore loads one stored record. The shell calls it for every record, in
	// key order, before any other method.
	Restore(key string, value []byte) error
	// HandleMessage processes a message from the authenticated, untrusted peer sender.
	HandleMessage(sender int, message Message)
	// HandleResult processes a result from the local shell.
	HandleResult(result Result)
	// Tick fires the timers that are due at Env.Uptime.
	Tick()
}

// Keys signs as this operator and verifies the whole roster.
type Keys interface {
	roundrecord.Signer
	protocol.Verifier
}

// Write changes the durable store.
type Write struct {
	Key   string
	Value []byte
	// IsPrefixDelete removes every record whose key starts with Key.
	IsPrefixDelete bool
}

// AllPeers addresses an Envelope to every operator but the sender.
const AllPeers = 0

// Envelope is a message and its recipient.
type Envelope struct {
	Recipient int
	Message   Message
}

// Event is one point on a round's timeline.
type Event struct {
	Round    uint64
	Name     string
	Operator int // The operator that the event concerns, or 0.
	Time     time.Time
}

// Effects is the output of the machines. The shell must sync Writes, and all
// earlier writes, before it sends Messages or starts Jobs.
type Effects struct {
	Writes   []Write
	Messages []Envelope
	Jobs     []Job
	Events   []Event
	// Heartbeats depend on no write. The shell sends them at once, so that a slow
	// sync does not make this operator look dead.
	Heartbeats []Envelope
}

// Env is what the machines of one operator share: identity, time and pending effects.
type Env struct {
	Self    int // This operator's roster index, from 1.
	Network *protocol.Network
	Keys    Keys
	// Wall is the local clock. It can jump in either direction.
	Wall time.Time
	// Uptime is how long this process has run, pauses not counted. All timers use it.
	Uptime time.Duration
	// Monotonic is the raw monotonic time since this process started, pauses included.
	// Limits that other operators rely on use it.
	Monotonic time.Duration
	// StartTime is the local clock when this process started. Adding Monotonic gives
	// steady time, which later steps of the clock do not move.
	StartTime time.Time
	// Configuration is Network with the amendments adopted so far. It is final for
	// labels up to ConfiguredLabel. The replica replaces both as rounds are decided.
	Configuration   *protocol.Configuration
	ConfiguredLabel uint64

	effects Effects
	signed  map[StatementSlot]protocol.Hash
}

// OperatorCount returns the size of the roster.
func (e *Env) OperatorCount() int { return e.Keys.OperatorCount() }

// Quorum returns the number of operators in a quorum.
func (e *Env) Quorum() int { return e.Keys.Quorum() }

// GetDecidedRound returns the last round up to which every decision or header is known.
func (e *Env) GetDecidedRound() uint64 { return e.ConfiguredLabel - protocol.AmendmentDelay }

// GetSilenceTimeout returns the time without any message after which a peer is silent. It
// exceeds the gap between the arrivals of two heartbeats from a timely peer.
func (e *Env) GetSilenceTimeout() time.Duration {
	return 2*e.Network.MaxMessageDelay + 500*time.Millisecond
}

// Send queues message for the peer recipient.
func (e *Env) Send(recipient int, message Message) {
	e.effects.Messages = append(e.effects.Messages, Envelope{recipient, message})
}

// Broadcast queues message for every peer. The sender does not receive it.
func (e *Env) Broadcast(message Message) { e.Send(AllPeers, message) }

// BroadcastHeartbeat queues an unsigned message that need not wait for a sync.
func (e *Env) BroadcastHeartbeat(message Message) {
	e.effects.Heartbeats = append(e.effects.Heartbeats, Envelope{AllPeers, message})
}

// Put stores the encoding of record under key, which starts with the machine's
// package name and a slash.
func (e *Env) Put(key string, record any) { e.PutEncoded(key, Encode(record)) }

// PutEncoded is Put for a large record that the shell has encoded.
func (e *Env) PutEncoded(key string, encoded []byte) {
	e.effects.Writes = append(e.effects.Writes, Write{Key: key, Value: encoded})
}

// DeletePrefix removes every record whose key starts with prefix.
func (e *Env) DeletePrefix(prefix string) {
	e.effects.Writes = append(e.effects.Writes, Write{Key: prefix, IsPrefixDelete: true})
}

// Start queues job for the shell.
func (e *Env) Start(job Job) { e.effects.Jobs = append(e.effects.Jobs, job) }

// RecordEvent adds an event at the current time to the timeline of round.
func (e *Env) RecordEvent(round uint64, name string, operator int) {
	e.effects.Events = append(e.effects.Events, Event{round, name, operator, e.Wall})
}

// TakeEffects returns the effects queued since the last call.
func (e *Env) TakeEffects() Effects {
	effects := e.effects
	e.effects = Effects{}
	return effects
}
