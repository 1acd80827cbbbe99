// Package intake is the state machine that replicates batches of submissions
// without a leader, collects the acks for receipts, and supplies the tips for seals.
//
// A batch is stored once it is verified and written, and held once its ancestors
// are stored too. Every batch that an operator acks is under the tips of its seal
// of the last round that can publish the batch's label. A quorum of acks and a quorum
// of seals share an operator, so every submission with a receipt is published.
package intake

import (
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Machine is one operator's intake state. It implements machine.Machine.
type Machine struct {
	env      *machine.Env
	progress progressRecord
	labels   map[uint64]*labelState
	// collections holds the batches for which acks are being collected.
	collections    map[roundrecord.Tip]*ackCollection
	reportedWindow Window
	unstoredAudits []*batch

	// agreementStartTime is when the round after decidedRound was sealed or became the next to decide.
	agreementStartTime time.Duration
	decidedRound       uint64

	nextGossipTime     time.Duration
	nextAckRequestTime time.Duration
	nextFetchTime      time.Duration
	congestionEndTime  time.Duration
	nextRequestTimes   [protocol.MaxOperatorCount + 1]time.Duration // By peer, during congestion.
}

// New returns a machine without batches.
func New(env *machine.Env) *Machine {
	return &Machine{env: env, labels: map[uint64]*labelState{}, collections: map[roundrecord.Tip]*ackCollection{}}
}

// HandleMessage implements machine.Machine.
func (m *Machine) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case Ack:
		m.handleAck(sender, message)
	case AckRequest:
		m.handleAckRequest(sender, message)
	case TipGossip:
		m.handleTipGossip(sender, message)
	case FetchRequest:
		m.handleFetchRequest(sender, message)
	}
}

// HandleResult implements machine.Machine.
func (m *Machine) HandleResult(result machine.Result) {
	switch result := result.(type) {
	case BatchVerified:
		m.storeBatch(result)
	case DuplicatesReceived:
		m.congestionEndTime = m.env.Uptime + m.getCongestionInterval()
	case ReceiptRequested:
		m.broadcastAckRequest(m.openCollection(result.Tip, result.Nonce))
	}
}

// Tick implements machine.Machine.
func (m *Machine) Tick() {
	m.reportWindow()
	if decidedRound := m.env.GetDecidedRound(); decidedRound != m.decidedRound || decidedRound >= m.progress.ClosedRound {
		m.decidedRound, m.agreementStartTime = decidedRound, m.env.Uptime
	}
	for label := range m.labels {
		m.hasMinimum(label) // Releases the IDs that Restore has loaded.
	}
	if m.env.Uptime >= m.nextGossipTime {
		m.gossipTips()
		m.storeAuditRecords()
	}
	if m.env.Uptime >= m.nextAckRequestTime {
		m.repeatAckRequests()
	}
	if m.env.Uptime >= m.nextFetchTime {
		m.sendDueFetches()
	}
}

func (m *Machine) storeBatch(verified BatchVerified) {
	header := verified.Batch.Header
	if !m.getWindow().CanStore(header.Label) {
		return
	}
	tip := roundrecord.NewTip(header)
	label := m.getOrCreateLabel(header.Label)
	if label.batches[tip.Hash] != nil {
		return
	}
	account, hasCapacity := m.chooseStorageAccount(label, header, label.fetches[tip.Hash])
	if !hasCapacity {
		return
	}
	if other := label.slots[getLaneSlot(header)]; other != nil && !label.forkedSources.Contains(header.Source) {
		label.forkedSources.Add(header.Source)
		m.env.Start(roundrecord.NewForkedLaneEvidence(other.Batch, verified.Batch))
	}

	m.env.Put(formatKey(idsPrefix, tip), verified.IDs)
	m.env.PutEncoded(formatKey(bodyPrefix, tip), verified.BodyRecord)
	if verified.Sender == m.env.Self {
		m.env.Start(SendBatches{Recipient: machine.AllPeers, Label: tip.Label, Hashes: []protocol.Hash{tip.Hash}, Frame: verified.Frame})
		m.openCollection(tip, firstNonce)
	}
	stored := &batch{headerRecord: headerRecord{Batch: verified.Batch, StorageAccount: account}, tip: tip}
	if stored.isExcess() {
		m.env.Start(IndexExcessBatch{tip})
	} else {
		m.env.Start(IndexBatch{header, verified.IDs, stripHead(verified.BodyRecord, protocol.SubmissionSize), verified.Digests,
			m.env.Configuration.Settings(tip.Label).MaxRoundSize})
		label.minimum.addStored(tip.Hash, verified.IDs)
	}
	for _, held := range label.insertBatch(stored) {
		isParentAckable := held.parent == nil || held.parent.Endorser == m.env.Self
		if !isParentAckable || m.isFlooding(tip.Label, header.Source) || !m.endorseBatch(label, held, m.env.Self) {
			continue
		}
		if held != stored {
			m.storeHeader(held)
		}
		label.unacked = append(label.unacked, held)
	}
	m.storeHeader(stored)
	if m.hasMinimum(tip.Label) {
		for _, held := range label.unacked {
			m.sendAck(held.Batch.Header.Source, held, firstNonce)
		}
		label.unacked = nil
	}
	m.continueFetch(label, stored, verified.Sender)
}

func (m *Machine) storeHeader(stored *batch) {
	m.env.Put(formatKey(headerPrefix, stored.tip), stored.headerRecord)
}

// Seal returns the tips for this operator's seal of round. From then on, also
// after a restart, the machine acks no label below round, nor round itself if it
// is the final round. Calling it again only returns the current tips.
func (m *Machine) Seal(round uint64) []roundrecord.Tip {
	if round > m.progress.ClosedRound {
		m.progress.ClosedRound = round
		m.env.Put(progressKey, m.progress)
	}
	tips := m.GetTips(round - 1)
	if label := m.labels[round]; label != nil && round != m.env.Configuration.Settings(round).FinalRound {
		// What only peers have acked is due in the next seal, so it need not delay this round.
		return append(tips, label.ackableTips.listSorted()...)
	}
	return append(tips, m.GetTips(round)...)
}

// GetTips returns the sorted tips of label that the seal of its last round would list.
func (m *Machine) GetTips(label uint64) []roundrecord.Tip {
	if state := m.labels[label]; state != nil {
		return state.endorsedTips.listSorted()
	}
	return nil
}

// GetSubmissionCount returns the number of submissions under GetTips(label). A
// submission that several entries batched counts once for each.
func (m *Machine) GetSubmissionCount(label uint64) int {
	if state := m.labels[label]; state != nil {
		return state.submissionCount
	}
	return 0
}

// AreHeld reports whether every one of tips is held.
func (m *Machine) AreHeld(tips []roundrecord.Tip) bool {
	return !slices.ContainsFunc(tips, func(tip roundrecord.Tip) bool { return m.findHeld(tip) == nil })
}

// NewBuildInputSet returns the job for the value of round with digest and tips.
// It panics unless AreHeld(tips).
func (m *Machine) NewBuildInputSet(round uint64, digest, previousRoot protocol.Hash, tips []roundrecord.Tip) BuildInputSet {
	if !m.AreHeld(tips) {
		panic("intake: NewBuildInputSet called with a tip that is not held")
	}
	job := BuildInputSet{Round: round, Digest: digest, PreviousRoot: previousRoot, Configuration: m.env.Configuration}
	var listed []*batch
	for _, tip := range tips {
		for held := m.findHeld(tip); held != nil && !held.isListed; held = held.parent {
			held.isListed, listed = true, append(listed, held)
		}
	}
	job.Batches = make([]protocol.BatchHeader, len(listed))
	for index, held := range listed {
		held.isListed, job.Batches[index] = false, held.Batch.Header
	}
	return job
}

// Forget records that round is published locally, and deletes the batches of
// labels below round-1. A flood ends the retention of label round-1 too: slower peers
// then download the published round.
func (m *Machine) Forget(round uint64) {
	if round <= m.progress.PublishedRound {
		return
	}
	firstUnaudited := m.progress.PublishedRound
	m.progress = progressRecord{ClosedRound: max(m.progress.ClosedRound, round), PublishedRound: round}
	m.env.Put(progressKey, m.progress)
	for _, label := range m.listLabels() {
		if firstUnaudited <= label && label < round {
			m.startAudit(label)
		}
		if label < getFirstRetainedLabel(round) || label < round && m.labels[label].hasExcess {
			delete(m.labels, label)
			for _, prefix := range []string{headerPrefix, idsPrefix, bodyPrefix} {
				m.env.DeletePrefix(machine.FormatRoundKey(prefix, label))
			}
		}
	}
}

func (m *Machine) getWindow() Window {
	return Window{m.env.Configuration, m.env.ConfiguredLabel, m.progress.ClosedRound, m.progress.PublishedRound}
}

func (m *Machine) reportWindow() {
	if window := m.getWindow(); window != m.reportedWindow {
		m.reportedWindow = window
		m.env.Start(SetWindow{window})
	}
}

func (m *Machine) getOrCreateLabel(label uint64) *labelState {
	if m.labels[label] == nil {
		m.labels[label] = newLabelState()
	}
	return m.labels[label]
}

func (m *Machine) listLabels() []uint64 { return slices.Sorted(maps.Keys(m.labels)) }

func (m *Machine) findHeld(tip roundrecord.Tip) *batch {
	if label := m.labels[tip.Label]; label != nil {
		if stored := label.batches[tip.Hash]; stored != nil && stored.isHeld {
			return stored
		}
	}
	return nil
}
