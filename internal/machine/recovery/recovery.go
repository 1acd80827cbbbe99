// Package recovery decides when an operator may sign after a start. An old disk can
// look like a current one, so every start compares the disk with what peers saw this
// operator sign, and adopts their tips, locks and decisions.
//
// With intact data, the operator resumes when all peers have answered, 2Δ after a
// quorum of peers has, or after minorityTimeout if it forms a quorum with those that
// have. After a reboot, those must include a peer that it last ran with. With lost data
// it needs a quorum of peers with intact data, and then abstains
// from agreement until it cannot contradict anything that the lost disk signed.
package recovery

import (
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	stateKey = "recovery/state"

	queryInterval   = 250 * time.Millisecond
	minorityTimeout = 30 * time.Second

	maxReplySignatures = (maxStatementsPerRound + 1) * (agreement.TrackedRoundCount + agreement.RetainedRoundCount)
)

// Batches is the part of intake that recovery needs.
type Batches interface {
	GetTips(label uint64) []roundrecord.Tip
	AreHeld(tips []roundrecord.Tip) bool
	Fetch(holder int, tips []roundrecord.Tip)
	StopAcks(round uint64)
}

// Agreement is the part of agreement.Machine that recovery needs.
type Agreement interface {
	GetReport(peer int) agreement.Report
	AdoptReport(sender int, report agreement.Report) bool
}

// state is the record that survives restarts.
type state struct {
	// IsLost is set from the discovery of a loss until a quorum of intact peers has answered.
	IsLost bool
	// TouchedRound is the last round that a lost disk may have signed for.
	TouchedRound uint64
	// IsAbstaining forbids acks, and closes, seals, proposals, votes and commits up to TouchedRound.
	IsAbstaining bool
}

// peer is the state kept for one peer. Times are values of Env.Uptime.
type peer struct {
	nextQueryAt time.Duration
	openRound   uint64
	// From the latest reply.
	isReportComplete bool
	isFinal          bool   // The peer is intact, and the query was sent after settleDelay.
	sealedRound      uint64 // The last round for which it showed a seal.
	tips             []roundrecord.Tip
}

// Machine queries peers after a start, and answers their queries.
type Machine struct {
	env       *machine.Env
	witness   *Witness
	batches   Batches
	agreement Agreement
	nonce     uint64
	replies   machine.ReplyLimiter

	host             Host
	isSuspected      func(operator int) bool
	checkpoints      checkpointRecord
	restoredSequence uint64 // checkpoints.Sequence at the start.
	nextCheckpointAt time.Duration
	// hasUnstoredCheckpoint says that checkpoints.Received has changed. It is stored at nextStoreAt.
	hasUnstoredCheckpoint bool
	nextStoreAt           time.Duration
	// mayBeSnapshot is set from a start after a reboot until this operator resumes.
	mayBeSnapshot bool
	tipDeadline   time.Duration

	state, storedState state
	isRecovering       bool
	// isLossRevocable is set while the only sign of a loss is that the data is a copy.
	isLossRevocable bool

	peers    []peer // Indexed by roster index.
	answered machine.OperatorSet
	intact   machine.OperatorSet
	caughtUp machine.OperatorSet // The peers whose batches, locks and decisions are adopted.
	settled  machine.OperatorSet // Those whose final reply is adopted, with its sealed rounds decided.
	quorumAt time.Duration       // When a quorum of peers had answered.
}

// Config holds the arguments of New.
type Config struct {
	Witness   *Witness
	Batches   Batches
	Agreement Agreement
	// Nonce is a random number that is drawn for each process.
	Nonce uint64
	// IsDataLost is set if the data directory is missing, damaged, copied or restored.
	IsDataLost bool
	// IsDataCopied says that the loss is only a copy or a read error. That is not stored, because
	// every start finds it again unless the error has ended or the administrator declares the copy current.
	IsDataCopied bool
	Host         Host
	// IsSuspected is required if Host has a BootID.
	IsSuspected func(operator int) bool
}

// New returns a machine that is recovering.
func New(env *machine.Env, config Config) *Machine {
	return &Machine{
		env:             env,
		witness:         config.Witness,
		batches:         config.Batches,
		agreement:       config.Agreement,
		nonce:           config.Nonce,
		state:           state{IsLost: config.IsDataLost},
		isRecovering:    true,
		host:            config.Host,
		isSuspected:     config.IsSuspected,
		checkpoints:     checkpointRecord{Secret: config.Host.Secret, Received: make([]Checkpoint, env.OperatorCount()+1)},
		isLossRevocable: config.IsDataCopied,
		peers:           make([]peer, env.OperatorCount()+1),
	}
}

// IsRecovering reports whether this operator must neither sign nor answer clients.
// It becomes true again if a late reply shows that data was lost.
func (m *Machine) IsRecovering() bool { return m.isRecovering }

// IsDataLost reports whether recovery is waiting for a quorum of intact peers.
func (m *Machine) IsDataLost() bool { return m.state.IsLost }

// GetAbstentionRound returns the last round in which this operator abstains, or 0.
func (m *Machine) GetAbstentionRound() uint64 {
	if !m.state.IsAbstaining {
		return 0
	}
	return m.state.TouchedRound
}

// MaySign reports whether this operator may sign closes, seals, proposals, votes and commits in round.
func (m *Machine) MaySign(round uint64) bool {
	return !m.isRecovering && round > m.GetAbstentionRound() && !m.isAwaitingTips()
}

// Restore implements machine.Machine.
func (m *Machine) Restore(key string, value []byte) error {
	if key == checkpointKey {
		return m.restoreCheckpoint(value)
	} else if key != stateKey {
		return nil
	}
	if err := machine.Decode(value, &m.storedState); err != nil {
		return err
	}
	isLost := m.state.IsLost || m.storedState.IsLost
	m.state = m.storedState
	m.state.IsLost = isLost
	m.isLossRevocable = m.isLossRevocable && !m.storedState.IsLost
	return nil
}

// HandleMessage implements machine.Machine.
func (m *Machine) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case Query:
		m.answerQuery(sender, message)
	case Reply:
		m.adoptReply(sender, message)
		m.advance()
	case Checkpoint:
		m.checkpoints.Received[sender], m.hasUnstoredCheckpoint = message, true
	}
}

// Tick implements machine.Machine.
func (m *Machine) Tick() {
	if m.isAwaitingTips() {
		m.fetchTipsAfterReboot()
	}
	if !m.isRecovering && m.env.Uptime >= m.nextCheckpointAt {
		m.issueCheckpoint()
	} else if m.hasUnstoredCheckpoint && !m.isRecovering && m.env.Uptime >= m.nextStoreAt {
		m.storeCheckpoints()
	}
	if !m.isRecovering && !m.state.IsAbstaining && m.isEveryPeer(m.answered) {
		return
	}
	m.advance()
	for operator := 1; operator < len(m.peers); operator++ {
		if peer := &m.peers[operator]; m.needsReply(operator) && m.env.Uptime >= peer.nextQueryAt {
			peer.nextQueryAt = m.env.Uptime + queryInterval
			m.env.Send(operator, Query{m.nonce, m.env.Monotonic})
		}
	}
}

func (m *Machine) isEveryPeer(peers machine.OperatorSet) bool {
	return peers.Len() == m.env.OperatorCount()-1
}

func (m *Machine) needsReply(operator int) bool {
	return operator != m.env.Self && (!m.answered.Contains(operator) ||
		m.state.IsLost && !m.intact.Contains(operator) ||
		m.state.IsAbstaining && (!m.caughtUp.Contains(operator) || m.env.Monotonic >= settleDelay && !m.settled.Contains(operator)))
}

func (m *Machine) answerQuery(sender int, query Query) {
	if !m.replies.AllowReply(sender, m.env.Uptime, queryInterval) {
		return
	}
	reply := Reply{
		Nonce:       query.Nonce,
		QuerySentAt: query.SentAt,
		IsIntact:    !m.state.IsLost && !m.state.IsAbstaining,
		OpenRound:   m.env.Network.OpenRound(m.env.Wall),
		Signatures:  m.witness.getSignatures(sender),
		Agreement:   m.agreement.GetReport(sender),
		Checkpoint:  m.checkpoints.Received[sender],
	}
	for label := max(m.witness.finishedRound, 1); label <= m.env.ConfiguredLabel; label++ {
		reply.Tips = append(reply.Tips, m.batches.GetTips(label)...)
	}
	m.env.Send(sender, reply)
}

func (m *Machine) adoptReply(sender int, reply Reply) {
	if reply.Nonce != m.nonce || !m.needsReply(sender) || len(reply.Signatures) > maxReplySignatures {
		return
	}
	for _, signed := range reply.Signatures {
		m.adoptSignature(signed)
	}
	m.adoptCheckpoint(reply.Checkpoint)
	peer := &m.peers[sender]
	peer.isReportComplete = m.agreement.AdoptReport(sender, reply.Agreement)
	peer.isFinal = reply.IsIntact && reply.QuerySentAt >= settleDelay
	peer.openRound, peer.sealedRound, peer.tips = reply.OpenRound, reply.Agreement.GetSealedRound(), reply.Tips
	if m.state.IsAbstaining && !m.isRecovering && peer.isReportComplete {
		peer.nextQueryAt = m.env.Uptime + catchUpTimeout
		m.batches.Fetch(sender, reply.Tips)
	}
	if m.answered.Len() < m.env.Quorum() {
		m.quorumAt = m.env.Uptime
	}
	m.answered.Add(sender)
	if reply.IsIntact {
		m.intact.Add(sender)
	}
}

// adoptSignature compares a signature that a peer shows with the disk. One that the
// disk should hold and lacks proves a loss, unless a known loss explains it.
func (m *Machine) adoptSignature(signed roundrecord.SignedStatement) {
	statement := signed.Statement
	if signed.Signature.Operator != m.env.Self || !m.isMissing(statement) || m.env.Keys.Verify(statement, signed.Signature) != nil {
		return
	}
	if statement.Type == protocol.TypeSeal {
		m.batches.StopAcks(statement.Round)
	}
	isExplained := statement.Round <= m.state.TouchedRound
	if statement.Type.IsExclusive() {
		m.env.RecordSigned(statement)
		// Once abstention has ended, every statement that a peer knew has been adopted.
		isExplained = isExplained && (m.state.IsAbstaining || statement.Round <= m.witness.finishedRound)
	}
	if !isExplained {
		m.declareLoss()
	}
}

func (m *Machine) declareLoss() {
	m.state.IsLost, m.isRecovering, m.isLossRevocable = true, true, false
}

// isMissing reports whether an intact disk would hold a record of statement and this one does not.
func (m *Machine) isMissing(statement protocol.Statement) bool {
	if statement.Type == protocol.TypeAck {
		return statement.Round >= m.witness.finishedRound &&
			!m.batches.AreHeld([]roundrecord.Tip{{Label: statement.Round, Hash: statement.Digest}})
	}
	digest, ok := m.env.GetSignedDigest(machine.GetSlot(statement))
	return statement.Type.IsExclusive() && statement.Round > m.witness.getForgottenRound() && (!ok || digest != statement.Digest)
}

func (m *Machine) advance() {
	if m.isRecovering && m.canResume() {
		m.isRecovering = false
		if m.state.IsLost {
			m.startAbstention()
			m.checkpoints.Secret = m.host.Secret // The lost checkpoints no longer prove anything.
			m.issueCheckpoint()
		} else if m.mayBeSnapshot {
			m.tipDeadline = m.env.Uptime + catchUpTimeout
		}
		m.mayBeSnapshot = false
	}
	if m.state.IsAbstaining && !m.isRecovering {
		m.updateAbstention()
	}
	record := m.state
	record.IsLost = record.IsLost && !m.isLossRevocable
	if record != m.storedState {
		m.storedState = record
		m.env.Put(stateKey, record)
	}
}

func (m *Machine) canResume() bool {
	quorum := m.env.Quorum()
	if m.state.IsLost {
		return m.intact.Len() >= quorum || m.canAcceptLoss()
	}
	return m.isEveryPeer(m.answered) ||
		m.answered.Len() >= quorum && m.env.Uptime >= m.quorumAt+2*m.env.Network.MaxMessageDelay ||
		m.answered.Len() >= quorum-1 && m.env.Uptime >= minorityTimeout && m.GetAwaitedPeers() == 0
}

// canAcceptLoss reports whether the peers that have answered may stand in for a quorum of intact
// ones. Some history must have survived, or the network would publish round 1 again.
func (m *Machine) canAcceptLoss() bool {
	return m.host.IsLossAccepted && m.env.Uptime >= minorityTimeout && m.answered.Len() >= m.env.Quorum() && (m.intact != 0 || m.witness.finishedRound > 0)
}
