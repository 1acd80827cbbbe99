package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// maxRecordCount bounds the records kept of one operator in one round. An honest
// operator signs three, and two more for each redo.
const maxRecordCount = 256

// List announces the output list of a stage before its proof exists.
type List struct {
	Stage     protocol.StageV1
	Signature protocol.Signature
}

// Records carries signed records of a round, from their signer or from a relay.
type Records struct {
	Round    uint64
	Lists    []List
	Shuffles []protocol.ShuffleV1
	Shares   []protocol.ShareV1
}

// MessageKind implements machine.Message.
func (Records) MessageKind() string { return "cascade/records" }

// Status says what the sender has of a round. A peer answers with the records that it lacks.
type Status struct {
	Round     uint64
	RecordIDs []protocol.Hash // The digests of the records' statements.
	Files     []File
}

// MessageKind implements machine.Message.
func (Status) MessageKind() string { return "cascade/status" }

// Messages returns one value of each message type.
func Messages() []machine.Message { return []machine.Message{Records{}, Status{}} }

// announce adopts this operator's own records and sends them to all peers.
func (r *round) announce(records Records) {
	records.Round = r.number
	r.addRecords(records)
	r.env.Broadcast(records)
}

// addRecords keeps the valid records. One whose stage or parent is unknown is
// dropped, and comes again in answer to a Status.
func (r *round) addRecords(records Records) {
	if len(records.Lists)+len(records.Shuffles)+len(records.Shares) > r.getRecordLimit() {
		return
	}
	r.hasForgery = false
	for _, list := range records.Lists {
		r.addList(list)
	}
	for _, shuffle := range records.Shuffles {
		r.addShuffle(shuffle)
	}
	for _, record := range records.Shares {
		r.addShare(record)
	}
}

func (r *round) getRecordLimit() int { return (maxRecordCount + 1) * r.env.OperatorCount() }

// isSigned verifies the signature of a record. No honest peer relays an invalid
// one, so the rest of such a message costs no verification.
func (r *round) isSigned(statement protocol.Statement, signature protocol.Signature) bool {
	r.hasForgery = r.hasForgery || r.env.Keys.Verify(statement, signature) != nil
	return !r.hasForgery
}

// acceptRecord reports whether a record is new, within its signer's limit and
// signed by operator, and counts it if so.
func (r *round) acceptRecord(operator int, statement protocol.Statement, signature protocol.Signature) bool {
	if statement.Round != r.number || signature.Operator != operator || operator < 1 || operator > r.env.OperatorCount() ||
		r.recordCounts[operator] >= maxRecordCount || slices.Contains(r.recordIDs, statement.Digest) || !r.isSigned(statement, signature) {
		return false
	}
	r.recordCounts[operator]++
	r.recordIDs = append(r.recordIDs, statement.Digest)
	return true
}

func (r *round) addList(list List) {
	if list.Stage.Validate(r.env.OperatorCount()) != nil {
		return
	}
	s := &stage{StageV1: list.Stage, listSignature: list.Signature, parent: r.stagesByID[list.Stage.Parent]}
	if s.Position > 1 {
		if s.parent == nil || !s.IsChildOf(s.parent.StageV1) || s.parent.shufflers.Contains(s.Operator) {
			return
		}
		s.chain, s.shufflers = slices.Clone(s.parent.chain), s.parent.shufflers
	}
	statement := s.ListStatement()
	if !r.acceptRecord(s.Operator, statement, list.Signature) {
		return
	}
	s.id, s.chain = statement.Digest, append(s.chain, s)
	s.shufflers.Add(s.Operator)
	r.stages, r.stagesByID[s.id] = append(r.stages, s), s
	r.mark(EventShuffled, s.Operator)
}

func (r *round) addShuffle(shuffle protocol.ShuffleV1) {
	s, statement := r.stagesByID[shuffle.Stage.ID()], shuffle.Statement()
	if s == nil || !r.acceptRecord(s.Operator, statement, shuffle.Signature) {
		return
	}
	if s.shuffle != nil {
		// An honest operator proves a stage once. Two proofs could split the peers' verdicts.
		r.rejectStage(s)
		return
	}
	s.shuffle, s.shuffleID = &shuffle, statement.Digest
	r.mark(EventProved, s.Operator)
}

func (r *round) addShare(record protocol.ShareV1) {
	s, statement := r.stagesByID[record.Stage], record.Statement()
	if s != nil && s.Position >= r.env.Quorum() && record.IsForStage(s.StageV1) && r.acceptRecord(record.Operator, statement, record.Signature) {
		s.shares = append(s.shares, &share{ShareV1: record, id: statement.Digest})
		r.mark(EventShared, record.Operator)
	}
}

func (r *round) newStatus() Status {
	return Status{Round: r.number, RecordIDs: slices.Clip(r.recordIDs), Files: slices.Clip(r.heldFiles)}
}

func (r *round) answerStatus(sender int, status Status) {
	if max(len(status.RecordIDs), len(status.Files)) > r.getRecordLimit() {
		return
	}
	r.peerFiles[sender] = status.Files
	answer := Records{Round: r.number}
	for _, s := range r.stages {
		if !slices.Contains(status.RecordIDs, s.id) {
			answer.Lists = append(answer.Lists, s.getListRecord())
		}
		if s.shuffle != nil && !slices.Contains(status.RecordIDs, s.shuffleID) {
			answer.Shuffles = append(answer.Shuffles, *s.shuffle)
		}
		for _, share := range s.shares {
			if !slices.Contains(status.RecordIDs, share.id) {
				answer.Shares = append(answer.Shares, share.ShareV1)
			}
		}
	}
	if len(answer.Lists)+len(answer.Shuffles)+len(answer.Shares) > 0 &&
		r.statusReplies.AllowReply(sender, r.env.Uptime, statusInterval) {
		r.env.Send(sender, answer)
	}
}
