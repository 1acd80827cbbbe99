package recovery

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	checkpointKey      = "recovery/checkpoint"
	checkpointInterval = 2 * time.Second
	// checkpointStoreInterval limits the writes that the checkpoints of peers can cause.
	checkpointStoreInterval = 500 * time.Millisecond
)

// Host describes the machine that the process runs on. With an empty BootID there are no checkpoints.
type Host struct {
	// BootID changes with each boot of the operating system.
	BootID string
	// Secret is a random key that is drawn for each process.
	Secret protocol.Hash
	// LastingSecret is a key that every process of this operator has, also after a loss of data.
	LastingSecret protocol.Hash
	// IsDataTrusted is the administrator's statement that the data is no snapshot.
	IsDataTrusted bool
	// IsLossAccepted is the administrator's decision to resume without a quorum of intact peers.
	IsLossAccepted bool
}

// checkpointRecord exposes a snapshot to peers that saw none of the signatures which it lacks.
// A peer that ran after the snapshot shows a later Checkpoint. One that did not is not in Peers.
type checkpointRecord struct {
	Secret   protocol.Hash // The key of Checkpoint.MAC. A loss replaces it.
	Sequence uint64
	BootID   string
	// Peers were reachable when this operator last formed a quorum. Before its first quorum in a later roster,
	// it holds all operators, including this one.
	Peers machine.OperatorSet
	// Received holds each peer's latest checkpoint, by roster index.
	Received []Checkpoint
}

func computeMAC(secret protocol.Hash, values ...uint64) protocol.Hash {
	mac := hmac.New(sha256.New, secret[:])
	for _, value := range values {
		mac.Write(binary.BigEndian.AppendUint64(nil, value))
	}
	return protocol.Hash(mac.Sum(nil))
}

func (m *Machine) newCheckpoint() Checkpoint {
	sequence, touchedRound := m.checkpoints.Sequence, m.state.TouchedRound
	return Checkpoint{m.nonce, sequence, computeMAC(m.checkpoints.Secret, m.nonce, sequence), touchedRound, computeMAC(m.host.LastingSecret, touchedRound)}
}

func (m *Machine) restoreCheckpoint(value []byte) error {
	err := machine.Decode(value, &m.checkpoints)
	m.restoredSequence = m.checkpoints.Sequence
	m.mayBeSnapshot = m.checkpoints.BootID != m.host.BootID && !m.host.IsDataTrusted
	return err
}

// issueCheckpoint stores the next checkpoint. Like every message, it leaves only after that write is synced.
func (m *Machine) issueCheckpoint() {
	if m.host.BootID == "" {
		return
	}
	record := &m.checkpoints
	record.Sequence++
	var reachable machine.OperatorSet
	for operator := 1; operator < len(m.peers); operator++ {
		if operator != m.env.Self && m.answered.Contains(operator) && !m.isSuspected(operator) {
			reachable.Add(operator)
			m.env.Send(operator, m.newCheckpoint())
		}
	}
	if reachable.Len() >= m.env.Quorum()-1 {
		record.Peers = reachable
	}
	if !m.isAwaitingTips() { // Until then, the next process must fetch them too.
		record.BootID = m.host.BootID
	}
	m.storeCheckpoints()
	m.nextCheckpointAt = m.env.Uptime + checkpointInterval
}

func (m *Machine) storeCheckpoints() {
	m.env.Put(checkpointKey, &m.checkpoints)
	m.hasUnstoredCheckpoint, m.nextStoreAt = false, m.env.Uptime+checkpointStoreInterval
}

// adoptCheckpoint declares a loss if an earlier process issued checkpoint after the last one
// on this disk, or after a recovery that this disk has not seen.
func (m *Machine) adoptCheckpoint(checkpoint Checkpoint) {
	switch {
	case checkpoint.Nonce == m.nonce || m.host.BootID == "":
	case checkpoint.TouchedRound > m.state.TouchedRound && checkpoint.TouchedRoundMAC == computeMAC(m.host.LastingSecret, checkpoint.TouchedRound):
		m.state.TouchedRound = checkpoint.TouchedRound
		m.declareLoss()
	case checkpoint.Sequence > m.restoredSequence && checkpoint.MAC == computeMAC(m.checkpoints.Secret, checkpoint.Nonce, checkpoint.Sequence):
		m.declareLoss()
	}
}

// GetAwaitedPeers returns the peers of which one must answer before this operator may
// resume without a quorum of peers. It is empty unless the machine has booted since it last ran.
func (m *Machine) GetAwaitedPeers() machine.OperatorSet {
	awaited := m.checkpoints.Peers
	if awaited.Contains(m.env.Self) { // Any quorum of the new roster may have run with it after the snapshot.
		awaited = m.env.GetPeers() &^ m.answered
	}
	if m.mayBeSnapshot && awaited&m.answered == 0 {
		return awaited
	}
	return 0
}

// fetchTipsAfterReboot asks for the batches of the peers that have answered. A snapshot may
// have acked some of them, and a peer that stopped at once has no proof of that.
func (m *Machine) fetchTipsAfterReboot() {
	for operator := range m.answered.All() {
		m.batches.Fetch(operator, m.peers[operator].tips)
	}
}

// isAwaitingTips reports whether batches of fetchTipsAfterReboot are missing. A malicious peer may never supply its own.
func (m *Machine) isAwaitingTips() bool {
	return m.env.Uptime < m.tipDeadline && slices.ContainsFunc(m.peers, func(peer peer) bool { return slices.ContainsFunc(peer.tips, m.isTipMissing) })
}
