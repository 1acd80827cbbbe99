package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

// statusInterval is how often the active round's Status is sent, at the least.
const statusInterval = 500 * time.Millisecond

// Status says what the sender has and needs of a round. A peer answers with the
// records that the sender lacks.
type Status struct {
	Round     uint64
	RecordIDs []byte
	Files     []HeldFile
	// Complaint is the ID of the stage whose list the sender must shuffle and cannot get.
	Complaint protocol.Hash
	Requests  []ShareRequest
	// FailedSources are the peers from which the sender cannot download.
	FailedSources machine.OperatorSet `cbor:",omitempty"`
	ShareKeys     []ShareKey          `cbor:",omitempty"` // They have passed the sender's gate.
	// PlainSharers must answer Requests with plain shares, even if they have encrypted ones.
	PlainSharers machine.OperatorSet `cbor:",omitempty"`
	// Speed is all that a Status for round 0 carries.
	Speed Speed
}

// MessageKind implements machine.Message.
func (Status) MessageKind() string { return "cascade/status" }

func (s Status) hasSameNeeds(other Status) bool {
	return s.Complaint == other.Complaint && s.FailedSources == other.FailedSources && slices.Equal(s.Requests, other.Requests) &&
		slices.Equal(s.ShareKeys, other.ShareKeys) && s.PlainSharers == other.PlainSharers
}

// HeldFile announces a complete file. It has the name too, because a malicious operator can put one content under several names.
type HeldFile struct {
	NameID, Hash protocol.Hash
}

// NewHeldFile returns the announcement of file with the content hash.
func NewHeldFile(file job.File, hash protocol.Hash) HeldFile {
	return HeldFile{NameID: getNameID(file), Hash: hash}
}

// ShareRequest asks all peers for their shares of a slice. It opens no gate.
type ShareRequest struct {
	Chain protocol.Hash
	Slice int
}

// statusExchange holds what the operators have told each other of a round, without signatures.
type statusExchange struct {
	env     *machine.Env
	byPeer  []Status // Each operator's latest Status, also this operator's.
	sentAt  time.Duration
	replies machine.ReplyLimiter

	complaint    protocol.Hash
	plainSharers machine.OperatorSet
	requests     []ShareRequest // Rebuilt by each pass.
	shareKeys    []ShareKey     // Rebuilt by each pass.
}

func newStatusExchange(env *machine.Env) *statusExchange {
	return &statusExchange{env: env, byPeer: make([]Status, env.OperatorCount()+1), sentAt: -statusInterval}
}

// sendStatus broadcasts a Status if one is due, if this operator's needs have changed, or if
// it has a new file while a shuffler may be looking for another source.
func (r *round) sendStatus() {
	e, shufflers := r.statuses, newOperatorSet(r.attempt.order...)
	status := Status{Round: r.number, RecordIDs: slices.Clip(r.log.recordIDs), Complaint: e.complaint, Requests: e.requests,
		ShareKeys: e.shareKeys, PlainSharers: e.plainSharers,
		FailedSources: r.downloads.selector.GetFailedPeers() &^ newOperatorSet(r.env.Self), Speed: r.stragglers.speeds[r.env.Self]}
	status.Files = r.work.listServedFiles()
	sent, interval := e.byPeer[r.env.Self], r.timing.getStatusInterval()
	if len(status.Files) > len(sent.Files) && slices.ContainsFunc(r.attempt.order, func(peer int) bool { return e.byPeer[peer].FailedSources&shufflers != 0 }) {
		interval = planInterval
	}
	if r.env.Uptime-e.sentAt >= interval || !status.hasSameNeeds(sent) {
		e.byPeer[r.env.Self], e.sentAt = status, r.env.Uptime
		r.env.Broadcast(status)
	}
}

// handleStatus answers a Status from log, and reports whether the sender's needs have changed.
func (e *statusExchange) handleStatus(sender int, status Status, log *recordLog, replyInterval time.Duration) bool {
	if max(len(status.Files), len(status.Requests), len(status.ShareKeys)) > log.getRecordLimit()*e.env.OperatorCount() {
		return false
	}
	if missing := log.listMissingRecords(status.RecordIDs); len(missing) > 0 && e.replies.AllowReply(sender, e.env.Uptime, replyInterval) {
		e.env.Send(sender, Records{status.Round, missing})
	}
	previous := e.byPeer[sender]
	e.byPeer[sender] = status
	return !status.hasSameNeeds(previous)
}

// sendMissingRecords does not wait for the peers' next Status.
func (e *statusExchange) sendMissingRecords(log *recordLog, peers []int) {
	for _, peer := range peers {
		if missing := log.listMissingRecords(e.byPeer[peer].RecordIDs); len(missing) > 0 {
			e.env.Send(peer, Records{log.round, missing})
		}
	}
}

// listHolders returns those of peers that say they have file, with the content hash.
func (e *statusExchange) listHolders(file job.File, hash protocol.Hash, peers []int) (holders []int) {
	held := NewHeldFile(file, hash)
	for _, peer := range peers {
		if !hash.IsZero() && slices.Contains(e.byPeer[peer].Files, held) {
			holders = append(holders, peer)
		}
	}
	return holders
}

// listRequesters returns the operators that have made request.
func (e *statusExchange) listRequesters(request ShareRequest) (requesters []int) {
	for peer := range e.byPeer {
		if slices.Contains(e.byPeer[peer].Requests, request) {
			requesters = append(requesters, peer)
		}
	}
	return requesters
}
