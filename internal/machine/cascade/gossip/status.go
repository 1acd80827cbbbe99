// Package gossip exchanges the unsigned state of a round: which records and files each operator
// has, and what it needs from its peers.
package gossip

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/protocol"
)

// Status says what the sender has and needs of a round. A peer answers with the
// records that the sender lacks.
type Status struct {
	Round     uint64
	RecordIDs []byte
	Files     []workspace.HeldFile
	// Complaint is the ID of the stage whose list the sender must shuffle and cannot get.
	Complaint protocol.Hash
	// IsListInvalid says that the sender holds that list, and cannot decode it.
	IsListInvalid bool `cbor:",omitempty"`
	Requests      []ShareRequest
	// FailedSources are the peers from which the sender cannot download.
	FailedSources machine.OperatorSet `cbor:",omitempty"`
	ShareKeys     []ShareKey          `cbor:",omitempty"` // They have passed the sender's gate.
	// PlainSharers must answer Requests with plain shares, even if they have encrypted ones.
	PlainSharers machine.OperatorSet `cbor:",omitempty"`
	// Baseline repeats the sender's report, for peers that have restarted since.
	Baseline measurement.Report

	// Sequence increases by 1 with each Status of a process.
	Sequence uint64 `cbor:",omitempty"`
	// With IsDelta, RecordIDs, Files and DroppedFiles are the changes since the previous Status.
	IsDelta      bool                 `cbor:",omitempty"`
	DroppedFiles []workspace.HeldFile `cbor:",omitempty"`
	// SynchronizedPeers may send such a Status, because the sender has lost none of theirs.
	SynchronizedPeers machine.OperatorSet `cbor:",omitempty"`
	// HeardRecordCounts has, by roster index, how many record IDs of each peer the sender has received.
	HeardRecordCounts []int `cbor:",omitempty"`
}

// MessageKind implements machine.Message.
func (Status) MessageKind() string { return "cascade/status" }

func (s Status) hasSameNeeds(other Status) bool {
	return s.Complaint == other.Complaint && s.IsListInvalid == other.IsListInvalid &&
		s.FailedSources == other.FailedSources &&
		slices.Equal(s.Requests, other.Requests) &&
		slices.Equal(s.ShareKeys, other.ShareKeys) && s.PlainSharers == other.PlainSharers
}

// ShareRequest asks all peers for their shares of a slice. It opens no gate.
type ShareRequest struct {
	Chain protocol.Hash
	Slice int
}

// Exchange holds what the operators have told each other of a round, without signatures.
type Exchange struct {
	env     *machine.Env
	round   uint64
	log     *recordlog.Log
	timing  *timing.Timing
	byPeer  []Status // Each operator's latest Status, also this operator's.
	sentAt  time.Duration
	replies machine.ReplyLimiter

	synchronizedPeers machine.OperatorSet
	// relayedCounts has, for each peer, the length of the log at the last reply.
	relayedCounts [protocol.MaxOperatorCount + 1]int

	needs Status // The fields of the next Status that the planners set.
}

// New returns the exchange of round, whose first Status is due at once.
func New(env *machine.Env, round uint64, log *recordlog.Log, roundTiming *timing.Timing) *Exchange {
	e := &Exchange{env: env, round: round, log: log, timing: roundTiming, byPeer: make([]Status, env.OperatorCount()+1)}
	e.ExpireStatus()
	return e
}

// GetStatus returns the latest Status of operator, which the caller must not modify.
func (e *Exchange) GetStatus(operator int) *Status { return &e.byPeer[operator] }

// StartPass withdraws the requests and keys, which each planning pass adds again.
func (e *Exchange) StartPass() { e.needs.Requests, e.needs.ShareKeys = nil, nil }

// Complain says that this operator cannot get the list of the stage with stageID or, if isListInvalid, decode it.
func (e *Exchange) Complain(stageID protocol.Hash, isListInvalid bool) {
	e.needs.Complaint, e.needs.IsListInvalid = stageID, isListInvalid
}

// RequestShares asks all peers for their shares, and plainSharers for unencrypted ones.
func (e *Exchange) RequestShares(request ShareRequest, plainSharers machine.OperatorSet) {
	e.needs.Requests = append(e.needs.Requests, request)
	e.needs.PlainSharers |= plainSharers
}

// AnnounceKey releases key, which must have passed the gate.
func (e *Exchange) AnnounceKey(key ShareKey) { e.needs.ShareKeys = append(e.needs.ShareKeys, key) }

// ListKeys returns the keys that operator has announced. Those of this operator need not have been sent yet.
func (e *Exchange) ListKeys(operator int) []ShareKey {
	if operator == e.env.Self {
		return e.needs.ShareKeys
	}
	return e.byPeer[operator].ShareKeys
}

// ExpireStatus makes the next Status due.
func (e *Exchange) ExpireStatus() { e.sentAt = -timing.StatusInterval }

// SendStatus completes status with this operator's records and needs. It broadcasts the result if a Status is due,
// if the needs have changed, or if there is a new file while one of shufflers may be looking for another source.
func (e *Exchange) SendStatus(status Status, shufflers machine.OperatorSet) {
	status.Round, status.RecordIDs, status.Complaint = e.round, e.log.GetRecordIDs(), e.needs.Complaint
	status.IsListInvalid = e.needs.IsListInvalid
	status.Requests, status.ShareKeys, status.PlainSharers = e.needs.Requests, e.needs.ShareKeys, e.needs.PlainSharers
	sent, interval := e.byPeer[e.env.Self], e.timing.GetStatusInterval()
	for peer := range shufflers.All() {
		if len(status.Files) > len(sent.Files) && e.byPeer[peer].FailedSources&shufflers != 0 {
			interval = timing.PlanInterval
		}
	}
	if e.env.Uptime-e.sentAt >= interval || !status.hasSameNeeds(sent) {
		// Starting from the time keeps a restarted process from continuing the sequence of the previous one.
		status.Sequence = cmp.Or(sent.Sequence, uint64(e.env.Wall.UnixMicro())) + 1
		status.SynchronizedPeers, status.HeardRecordCounts = e.synchronizedPeers, e.countHeardRecords()
		e.byPeer[e.env.Self], e.sentAt = status, e.env.Uptime
		e.sendToPeers(status, sent)
	}
}

// HandleStatus answers a Status with the records that it lacks, and reports whether the sender's needs have changed.
func (e *Exchange) HandleStatus(sender int, status Status) bool {
	maxCount := e.log.GetRecordLimit() * e.env.OperatorCount()
	if max(len(status.Files), len(status.DroppedFiles), len(status.Requests), len(status.ShareKeys)) > maxCount ||
		len(status.HeardRecordCounts) > len(e.byPeer) {
		return false
	}
	if status.Sequence != e.byPeer[sender].Sequence+1 { // The peer may have restarted.
		e.relayedCounts[sender] = 0
	}
	status = e.expandStatus(sender, status)
	if status.IsDelta && max(len(status.Files), len(status.RecordIDs)/recordlog.RecordIDSize) > maxCount {
		e.synchronizedPeers.Remove(sender)
		return false
	}
	missing := e.listRelayedRecords(sender, status)
	if len(missing) > 0 && e.replies.AllowReply(sender, e.env.Uptime, e.timing.GetStatusInterval()) {
		e.env.Send(sender, recordlog.Records{Round: status.Round, Records: missing})
		e.relayedCounts[sender] = len(e.log.ListRecords())
	}
	previous := e.byPeer[sender]
	e.byPeer[sender] = status
	return !status.hasSameNeeds(previous)
}

// SendMissingRecords does not wait for the peers' next Status.
func (e *Exchange) SendMissingRecords(peers []int) {
	for _, peer := range peers {
		missing := e.log.ListMissingRecords(e.byPeer[peer].RecordIDs, func(int) bool { return true })
		if len(missing) > 0 {
			e.env.Send(peer, recordlog.Records{Round: e.round, Records: missing})
		}
	}
}

// ListHolders returns those of peers that say they have file, with the content hash.
func (e *Exchange) ListHolders(file job.File, hash protocol.Hash, peers []int) (holders []int) {
	held := workspace.NewHeldFile(file, hash)
	for _, peer := range peers {
		if !hash.IsZero() && slices.Contains(e.byPeer[peer].Files, held) {
			holders = append(holders, peer)
		}
	}
	return holders
}

// ListRequesters returns the operators that have made request.
func (e *Exchange) ListRequesters(request ShareRequest) (requesters []int) {
	for peer := range e.byPeer {
		if slices.Contains(e.byPeer[peer].Requests, request) {
			requesters = append(requesters, peer)
		}
	}
	return requesters
}

// ShareKey decrypts the sender's EncryptedShareFile of a slice.
type ShareKey struct {
	Chain protocol.Hash
	Slice int
	Key   decrypt.TransferKey
}
