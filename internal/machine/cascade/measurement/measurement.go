package measurement

import (
	"cmp"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
)

// Report is what an operator has measured so far. A zero field is unknown. Rates are in bytes a second.
type Report struct {
	// Round is 0 in a baseline. An operator that receives a diagnosis starts its own, at most once in a round.
	Round uint64 `cbor:",omitempty"`
	// RowCount is the size that the operator expects of the round, without the reports of its peers.
	RowCount int `cbor:",omitempty"`
	// DecodeTime is for one row of a list, and BusyPercent the part of its cores that the process used meanwhile.
	DecodeTime  time.Duration `cbor:",omitempty"`
	BusyPercent int           `cbor:",omitempty"`
	// ProbeRate is the rate at which padding arrived from a quorum.
	ProbeRate uint64 `cbor:",omitempty"`
	// SyncDelay is the mean time for which the disk has lately delayed messages and jobs.
	SyncDelay time.Duration `cbor:",omitempty"`

	// IsComplete is set, with the other fields, once the probes of a diagnosis have ended.
	IsComplete bool `cbor:",omitempty"`
	// Unanswered are the peers whose padding was late.
	Unanswered machine.OperatorSet `cbor:",omitempty"`
	// SendRate and ReceiveRate cover all traffic during the probes.
	SendRate, ReceiveRate uint64 `cbor:",omitempty"`
}

// MessageKind implements machine.Message.
func (Report) MessageKind() string { return "cascade/measurement" }

// measurement is the latest baseline or the latest diagnosis.
type measurement struct {
	env     *machine.Env
	usage   *usageMonitor
	round   uint64   // Report.Round.
	reports []Report // By roster index.
	probes  probeSet

	isTestingProcessor bool
	testStartedAt      time.Duration
	startUsage         Usage
}

// probeSet is one job.Probe of each peer.
type probeSet struct {
	startedAt                     time.Duration
	size                          int64
	requested, pending, completed machine.OperatorSet
	// senders have sent any padding, and receivedSize bytes together.
	senders      machine.OperatorSet
	receivedSize int64
	batchSizes   map[int]int64 // By sender: the bytes that arrived beside the probes.
	quorumTime   time.Duration // After which the padding of a quorum was complete, or 0.
	rate         float64
}

func newMeasurement(env *machine.Env, usage *usageMonitor) measurement {
	return measurement{env: env, usage: usage, reports: make([]Report, env.OperatorCount()+1)}
}

func (m *measurement) isDiagnosis() bool { return m.round != 0 }

func (m *measurement) getOwnReport() *Report { return &m.reports[m.env.Self] }

// getTime counts a pause of this process only in a diagnosis, where that is slowness too.
func (m *measurement) getTime() time.Duration {
	if m.isDiagnosis() {
		return m.env.Monotonic
	}
	return m.env.Uptime
}

func (m *measurement) getTimeSince(start time.Duration) time.Duration {
	return max(m.getTime()-start, time.Millisecond)
}

// sendReport does not let a diagnosis wait for the disk, which may be what is slow.
func (m *measurement) sendReport() {
	if m.isDiagnosis() {
		m.env.BroadcastHeartbeat(*m.getOwnReport())
	} else {
		m.env.Broadcast(*m.getOwnReport())
	}
}

func (m *measurement) startProcessorTest() {
	m.isTestingProcessor, m.testStartedAt, m.startUsage = true, m.getTime(), m.usage.Usage
	m.env.Start(job.MeasureSpeed{RowCount: MeasuredRowCount, DiagnosedRound: m.round})
}

func (m *measurement) endProcessorTest(decodeTime time.Duration) {
	m.isTestingProcessor = false
	m.setDecodeTime(decodeTime)
	m.sendReport()
}

// estimateDecodeTime reports the time of a running test so far, because the jobs of a slow operator end late.
func (m *measurement) estimateDecodeTime() {
	if m.isTestingProcessor {
		m.setDecodeTime(m.getTimeSince(m.testStartedAt) / MeasuredRowCount)
	}
}

func (m *measurement) setDecodeTime(decodeTime time.Duration) {
	own := m.getOwnReport()
	if !m.isDiagnosis() && m.usage.isIntakeBusy() {
		decodeTime = min(decodeTime, own.DecodeTime)
	}
	own.DecodeTime = cmp.Or(decodeTime, own.DecodeTime)
	own.BusyPercent = int(100 * (m.usage.BusyTime - m.startUsage.BusyTime) / m.getTimeSince(m.testStartedAt))
}

// startProbes sends probe to each of peers. It also uploads as much padding to uploadedPeers.
func (m *measurement) startProbes(probe job.Probe, peers, uploadedPeers machine.OperatorSet) {
	m.probes = probeSet{startedAt: m.getTime(), size: probe.Size, requested: peers, pending: peers,
		batchSizes: map[int]int64{}}
	for peer := range peers.All() {
		probe.Peer, probe.UploadSize, probe.DiagnosedRound = peer, 0, m.round
		if uploadedPeers.Contains(peer) {
			probe.UploadSize = probe.Size
		}
		m.env.Start(probe)
	}
}

// addProbe updates the rate once the peers of a quorum have completed their probes. If that many have
// sent only a part, the bytes give the rate. If fewer have sent anything, the probes have measured nothing.
func (m *measurement) addProbe(result job.ProbeEnded) {
	p, peerCount := &m.probes, m.env.Quorum()-1
	elapsed := m.getTimeSince(p.startedAt)
	p.pending.Remove(result.Peer)
	p.receivedSize += result.ReceivedSize
	if result.IsComplete {
		p.completed.Add(result.Peer)
	}
	if result.ReceivedSize > 0 {
		p.senders.Add(result.Peer)
	}
	if count := p.completed.Len(); count >= peerCount {
		p.rate, p.quorumTime = max(p.rate, float64(int64(count)*p.size)/elapsed.Seconds()), cmp.Or(p.quorumTime, elapsed)
	} else if p.pending == 0 && elapsed > ProbeTimeout/2 && p.senders.Len() >= peerCount {
		p.rate = float64(p.receivedSize) / elapsed.Seconds()
	}
}
