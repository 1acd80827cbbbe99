// Package intake is the state machine that replicates batches of submissions
// without a leader, collects the acks for receipts, and supplies the tips for seals.
//
// A batch is stored once it is verified and written, and held once its ancestors
// are stored too. An ack has a target round, and a receipt is a quorum of acks with one
// target. An operator's seal of that round covers each batch that it acked, and enough
// others to reach the minimum size. A quorum of acks and a quorum of seals share an
// operator, so every submission with a receipt is published.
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
	env              *machine.Env
	progress         progressRecord
	labels           map[uint64]*labelState
	reportedWindow   Window
	unstoredAudits   []*batch
	isAbstaining     bool
	hasLostData      bool // The argument of SetAbstaining.
	bodyRequestCount int

	sealedRound uint64 // The last round that this process has sealed.
	// inputRound is the last round whose input set is decided, and inputRoot its root.
	inputRound uint64
	inputRoot  protocol.Hash
	// isAckWaiting says that an ack has lacked cover since the last SubtractInputSet job.
	isAckWaiting bool

	// agreementStartTime is when the round after decidedRound was sealed or became the next to decide.
	agreementStartTime time.Duration
	decidedRound       uint64

	acks    *ackCollector
	holders *holderTracker
	fetcher *fetcher
	audits  *auditLog

	nextGossipTime time.Duration
}

// New returns a machine without batches.
func New(env *machine.Env) *Machine {
	m := &Machine{
		env: env, labels: map[uint64]*labelState{},
		audits: &auditLog{env: env, unfinished: map[uint64]auditRecord{}, interrupted: map[uint64]AuditLabel{}},
	}
	m.acks = &ackCollector{intake: m, env: env, collections: map[roundrecord.Tip]*ackCollection{}}
	m.holders = &holderTracker{intake: m, env: env}
	m.fetcher = &fetcher{intake: m, env: env, pacer: requestPacer{env: env}}
	return m
}

// HandleMessage implements machine.Machine.
func (m *Machine) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case Ack:
		m.acks.handleAck(sender, message)
	case AckRequest:
		m.handleAckRequest(sender, message)
	case TipGossip:
		m.handleTipGossip(sender, message)
	case HeldTips:
		m.holders.handleHeldTips(sender, message)
	case FetchRequest:
		m.fetcher.handleFetchRequest(sender, message)
	}
}

// HandleResult implements machine.Machine.
func (m *Machine) HandleResult(result machine.Result) {
	switch result := result.(type) {
	case BatchVerified:
		m.storeBatch(result)
		m.holders.sendHeldTips(false)
	case BodiesMissing:
		m.requestBodies(result.Tips)
	case BodyRestored:
		m.restoreBody(result)
	case InputSetSubtracted:
		m.handleSubtraction(result)
	case LabelAudited:
		m.audits.finishAudit(result.Label)
	case DuplicatesReceived:
		m.fetcher.pacer.reportCongestion()
	case ReceiptRequested:
		m.acks.broadcastAckRequest(m.acks.openCollection(result.Tip, result.Nonce))
	}
	m.startSubtraction()
}

// Tick implements machine.Machine.
func (m *Machine) Tick() {
	m.audits.repeatInterruptedAudits()
	m.reportWindow()
	if decidedRound := m.env.GetDecidedRound(); decidedRound != m.decidedRound || decidedRound >= m.progress.ClosedRound {
		m.decidedRound, m.agreementStartTime = decidedRound, m.env.Uptime
	}
	m.startSubtraction()
	m.holders.checkHolderWaits()
	m.holders.sendHeldTips(m.env.Uptime >= m.nextGossipTime)
	if m.env.Uptime >= m.nextGossipTime {
		m.gossipTips()
		m.storeAuditRecords()
	}
	if m.env.Uptime >= m.acks.nextAckRequestTime {
		m.acks.repeatAckRequests()
	}
	if m.env.Uptime >= m.fetcher.nextFetchTime {
		m.fetcher.sendDueFetches()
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
	if verified.IsOnWorkers {
		m.env.Start(BodyOnWorkers{header})
	} else {
		m.env.PutEncoded(formatKey(bodyPrefix, tip), verified.BodyRecord)
	}
	if verified.Sender == m.env.Self {
		m.env.Start(SendBatches{Recipient: machine.AllPeers, Label: tip.Label, Hashes: []protocol.Hash{tip.Hash}, Frame: verified.Frame})
		m.acks.openCollection(tip, firstNonce)
	}
	stored := &batch{headerRecord: headerRecord{Batch: verified.Batch, StorageAccount: account, IsOnWorkers: verified.IsOnWorkers}, tip: tip}
	if stored.isExcess() {
		m.env.Start(IndexExcessBatch{tip})
	} else {
		m.env.Start(IndexBatch{header, verified.IDs, stripHead(verified.BodyRecord, protocol.SubmissionSize), verified.Digests,
			verified.IssuerNumbers, m.env.Configuration.Settings(tip.Label).MaxRoundSize})
		stored.encodedIDs, stored.IssuerNumbers = verified.IDs, verified.IssuerNumbers
		stored.IsLate = tip.Label <= m.progress.ClosedRound
	}
	for _, held := range label.insertBatch(stored) {
		m.holders.applyEarlyHolders(label, held)
		isParentAckable := held.parent == nil || held.parent.Endorser == m.env.Self
		if !isParentAckable || m.isFlooding(tip.Label, header.Source) || !m.endorseBatch(label, held, m.env.Self) {
			continue
		}
		if held != stored {
			m.storeHeader(held)
		}
		if verified.Sender != m.env.Self {
			label.addClosing(held)
		}
		label.unacked = append(label.unacked, held)
	}
	m.storeHeader(stored)
	if verified.Sender == m.env.Self && m.isNearTipQuota(label) {
		m.env.Put(machine.FormatRoundKey(lanePrefix, tip.Label), header)
	}
	m.sendFirstAcks(tip.Label)
	m.fetcher.continueFetch(label, stored, verified)
}

func (m *Machine) storeHeader(stored *batch) {
	m.env.Put(formatKey(headerPrefix, stored.tip), stored.headerRecord)
}

// SetAbstaining stops all acks while hasLostData or lacksBodies is set. An operator that abstains signs no close, so
// peers would not wait for the batches that it acks. lacksBodies alone keeps the lanes, since no header is lost.
func (m *Machine) SetAbstaining(hasLostData, lacksBodies bool) {
	if hasLostData && !m.hasLostData {
		m.env.DeletePrefix(lanePrefix) // The lost data may have held later batches of those lanes.
	}
	m.hasLostData, m.isAbstaining = hasLostData, hasLostData || lacksBodies
}

// GetTips returns the sorted tips of the endorsed batches of label.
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
	listed := m.listBatches(tips)
	job.Batches = make([]protocol.BatchHeader, len(listed))
	for index, held := range listed {
		job.Batches[index] = held.Batch.Header
	}
	return job
}

// listBatches returns each batch under tips, which are held, once.
func (m *Machine) listBatches(tips []roundrecord.Tip) (listed []*batch) {
	for _, tip := range tips {
		for held := m.findHeld(tip); held != nil && !held.isListed; held = held.parent {
			held.isListed, listed = true, append(listed, held)
		}
	}
	for _, held := range listed {
		held.isListed = false
	}
	return listed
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
		if label == round {
			m.labels[label].cover.uncounted = slices.DeleteFunc(m.labels[label].cover.uncounted, func(b *batch) bool { return b.tip.Label < round })
		}
		if firstUnaudited <= label && label < round {
			m.audits.startAudit(label, m.labels[label].batches)
			for _, stored := range m.labels[label].batches {
				stored.encodedIDs = nil
			}
		}
		if label < getFirstRetainedLabel(round) || label < round && m.labels[label].hasExcess {
			delete(m.labels, label)
			m.audits.deleteLabelRecords(label)
		}
	}
}

func (m *Machine) getWindow() Window {
	return Window{Configuration: m.env.Configuration, ConfiguredLabel: m.env.ConfiguredLabel, ClosedRound: m.progress.ClosedRound, PublishedRound: m.progress.PublishedRound}
}

func (m *Machine) reportWindow() {
	window := m.getWindow()
	for offset := range window.CoverCounts {
		if target := window.ClosedRound + uint64(offset); target <= window.ConfiguredLabel {
			window.CoverCounts[offset] = m.countCover(target)
		}
	}
	window.IsInputSetPending = m.inputRound < window.ClosedRound
	if window != m.reportedWindow {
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
