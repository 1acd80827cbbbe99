package cascade

import (
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	// probeBytesPerRow is about what two operators send each other in a round.
	probeBytesPerRow = 200
	// maxProbeSize also takes the connections through TCP's slow start.
	maxProbeSize = 6 << 20
	probeTimeout = 3 * time.Second
	// On a slow link, the probes shrink until they need probeDuration together.
	probeDuration = probeTimeout / 3

	// Rates are in bytes a second. A list may cross a link at half of the probed rate.
	defaultLinkRate = 170e6 / 8
	maxLinkRate     = 1e9 / 8
)

// linkProbes measures the links before a round. All operators download padding from all
// peers at once, as they will in the round. So each peer is compared with a quorum.
type linkProbes struct {
	env *machine.Env
	// linkRate is what this operator has received together with a quorum, or 0 if unknown.
	linkRate float64
	// slowPeers have failed their latest probe, or have been in debt since.
	slowPeers machine.OperatorSet
	running   probeRun
}

// probeRun is one Probe of each peer.
type probeRun struct {
	startedAt          time.Duration
	size               int64
	pending, completed machine.OperatorSet
	// A small probe says nothing about the rate, and one beside a running round nothing against a peer.
	measuresRate, judgesPeers bool
	quorumTime                time.Duration
	rate                      float64
	batchSizes                map[int]int64 // By sender: the bytes that arrived beside the probes.
}

// start probes all peers with their part of a round of rowCount rows, and the slow ones in both directions.
func (p *linkProbes) start(rowCount int, judgesPeers bool) {
	if p.running.pending != 0 {
		return
	}
	size := min(probeBytesPerRow*int64(rowCount), maxProbeSize)
	if p.linkRate > 0 {
		size = min(size, int64(p.linkRate*probeDuration.Seconds())/int64(p.env.OperatorCount()-1))
	}
	isLarge := rowCount >= minProbedRowCount
	p.running = probeRun{startedAt: p.env.Uptime, size: size, measuresRate: isLarge, judgesPeers: isLarge && judgesPeers, batchSizes: map[int]int64{},
		pending: selectOperators(p.env, func(operator int) bool { return operator != p.env.Self })}
	for peer := range p.running.pending.All() {
		job := Probe{Peer: peer, Size: size, Timeout: probeTimeout}
		if p.slowPeers.Contains(peer) {
			job.UploadSize = size
		}
		p.env.Start(job)
	}
}

func (p *linkProbes) measureUnknownRate(rowCount int) {
	if p.linkRate == 0 {
		p.start(rowCount, false)
	}
}

func (p *linkProbes) handleResult(result ProbeEnded) {
	run, elapsed := &p.running, max(p.env.Uptime-p.running.startedAt, time.Millisecond)
	run.pending.Remove(result.Peer)
	if result.IsComplete {
		run.completed.Add(result.Peer)
		if count := run.completed.Len(); count+1 >= p.env.Quorum() {
			run.rate = max(run.rate, float64(int64(count)*run.size)/elapsed.Seconds())
			if run.quorumTime == 0 {
				run.quorumTime = elapsed
			}
		}
	}
	if run.hasPassed(result.Peer) {
		p.slowPeers.Remove(result.Peer)
	}
	if run.pending == 0 && run.rate == 0 && elapsed > probeTimeout/2 {
		run.rate = float64(int64(p.env.Quorum()-1)*run.size) / probeTimeout.Seconds() // A quorum did not reach this.
	}
	if run.measuresRate && run.rate > 0 {
		p.linkRate = min(run.rate, maxLinkRate)
	}
	if run.pending == 0 && run.judgesPeers && run.quorumTime > 0 && run.quorumTime <= probeTimeout/2 {
		p.slowPeers = selectOperators(p.env, func(peer int) bool { return peer != p.env.Self && !run.hasPassed(peer) })
	}
}

// hasPassed accepts a busy entry too, since batches go before padding on its link.
func (r *probeRun) hasPassed(peer int) bool {
	return r.completed.Contains(peer) || r.measuresRate && r.batchSizes[peer] > r.size/2
}

// ObserveBatch reports that a batch of submissionCount submissions has arrived from sender.
func (c *Cascade) ObserveBatch(sender, submissionCount int) {
	if run := &c.stragglers.probes.running; run.pending.Contains(sender) {
		run.batchSizes[sender] += int64(submissionCount) * protocol.SubmissionSize
	}
}

// getListTime returns how long a list of rowCount rows may take to cross a link.
func (p *linkProbes) getListTime(rowCount int) time.Duration {
	rate := p.linkRate
	if rate == 0 {
		rate = defaultLinkRate
	}
	return time.Duration(float64(rowCount) * protocol.CiphertextSize / (rate / 2) * float64(time.Second))
}
