package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// statusInterval is how often the active round's Status is sent.
const statusInterval = 500 * time.Millisecond

// Status says what the sender has and needs of a round. A peer answers with the
// records that the sender lacks.
type Status struct {
	Round     uint64
	RecordIDs []byte
	Files     []protocol.Hash // Of the complete files.
	// Complaint is the ID of the stage whose list the sender must shuffle and cannot get.
	Complaint protocol.Hash
	Requests  []ShareRequest
}

// MessageKind implements machine.Message.
func (Status) MessageKind() string { return "cascade/status" }

// ShareRequest asks all peers for their shares of a slice. It opens no gate.
type ShareRequest struct {
	Chain protocol.Hash
	Slice int
}

type statusExchange struct {
	// peerStatuses holds each operator's latest Status, also this operator's.
	peerStatuses []Status
	complaint    protocol.Hash
	requests     []ShareRequest // Rebuilt by each pass.
	nextStatusAt time.Duration
	replies      machine.ReplyLimiter
}

// sendStatus broadcasts a Status if one is due, or if this operator's needs have changed.
func (r *round) sendStatus() {
	sent := &r.peerStatuses[r.env.Self]
	if r.env.Uptime < r.nextStatusAt && sent.Complaint == r.complaint && slices.Equal(sent.Requests, r.requests) {
		return
	}
	r.nextStatusAt = r.env.Uptime + statusInterval
	*sent = Status{Round: r.number, RecordIDs: slices.Clip(r.recordIDs), Complaint: r.complaint, Requests: r.requests}
	for _, state := range r.files {
		if !state.hash.IsZero() {
			sent.Files = append(sent.Files, state.hash)
		}
	}
	r.env.Broadcast(*sent)
}

// handleStatus answers a Status, and reports whether the sender's needs have changed.
func (r *round) handleStatus(sender int, status Status) bool {
	if max(len(status.Files), len(status.Requests)) > r.getRecordLimit()*r.env.OperatorCount() {
		return false
	}
	isKnown := make([]bool, len(r.records))
	for ids := status.RecordIDs; len(ids) >= len(recordID{}); ids = ids[len(recordID{}):] {
		if index, ok := r.recordIndex[recordID(ids)]; ok {
			isKnown[index] = true
		}
	}
	var missing []Record
	for index, record := range r.records {
		if !isKnown[index] {
			missing = append(missing, record)
		}
	}
	if len(missing) > 0 && r.replies.AllowReply(sender, r.env.Uptime, statusInterval) {
		r.env.Send(sender, Records{r.number, missing})
	}
	previous := r.peerStatuses[sender]
	status.RecordIDs = nil
	r.peerStatuses[sender] = status
	return previous.Complaint != status.Complaint || !slices.Equal(previous.Requests, status.Requests)
}
