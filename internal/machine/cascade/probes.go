package cascade

import (
	"cmp"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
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

	// Rates are in bytes a second. A list may cross a link at minRateFraction of the probed rate.
	minRateFraction = 2.0 / 3
	defaultLinkRate = 128e6 / 8
	maxLinkRate     = 1e9 / 8
	// minProbeRate stops the shrinking, because a tiny probe cannot show that a link has recovered.
	minProbeRate = defaultLinkRate / 2
	// minLinkRate limits the waits that follow from a run which a cut has ended early.
	minLinkRate = 4e6 / 8
	// minProbeInterval precedes the first repetition of an unreliable measurement, and doubles with each further one.
	minProbeInterval = 2 * probeTimeout
)

// linkProbes measures the links before a round. All operators download padding from all
// peers at once, as they will in the round. So each peer is compared with a quorum.
type linkProbes struct {
	env *machine.Env
	// linkRate is what this operator has received together with a quorum, or 0 if unknown.
	linkRate float64
	// highestLinkRate is what linkRate would be if the peers that sent no padding had still fetched theirs.
	highestLinkRate float64
	// slowPeers have failed their latest probe, or have been in debt since.
	slowPeers machine.OperatorSet
	running   probeRun
	// isRateUnreliable is set if the probes of a quorum were incomplete, or linkRate has fallen by half.
	// A fault that has ended since may be the cause.
	isRateUnreliable bool
	repeatInterval   time.Duration
}

// probeRun is one Probe of each peer.
type probeRun struct {
	startedAt          time.Duration
	size               int64
	pending, completed machine.OperatorSet
	// senders have sent any padding, and receivedSize bytes together.
	senders      machine.OperatorSet
	receivedSize int64
	// isBesideRound is set if the round's files go before the padding, so that the link can be faster than it seems.
	isBesideRound bool
	// A small probe says nothing about the rate, and one beside a running round nothing against an operator.
	measuresRate, isConclusive bool
	quorumTime                 time.Duration
	previousLinkRate, rate     float64
	batchSizes                 map[int]int64 // By sender: the bytes that arrived beside the probes.
}

// start probes all peers with their part of a round of rowCount rows, and the slow ones in both directions.
func (p *linkProbes) start(rowCount int, isConclusive bool) {
	if p.running.pending != 0 {
		return
	}
	size := min(probeBytesPerRow*int64(rowCount), maxProbeSize)
	isLarge := rowCount >= minProbedRowCount
	if isLarge && p.linkRate == 0 {
		size = maxProbeSize // On cold connections, a smaller probe measures only the slow start.
	} else if p.linkRate > 0 {
		size = min(size, int64(max(p.linkRate, minProbeRate)*probeDuration.Seconds())/int64(p.env.OperatorCount()-1))
	}
	p.repeatInterval = minProbeInterval
	p.running = probeRun{startedAt: p.env.Uptime, size: size, previousLinkRate: p.linkRate,
		measuresRate: isLarge, isConclusive: isLarge && isConclusive, batchSizes: map[int]int64{}, pending: selectPeers(p.env)}
	for peer := range p.running.pending.All() {
		spec := job.Probe{Peer: peer, Size: size, Timeout: probeTimeout, LinkShare: 1 / float64(p.env.OperatorCount()-1)}
		if p.slowPeers.Contains(peer) {
			spec.UploadSize = size
		}
		p.env.Start(spec)
	}
}

// measureDuringRound repeats an unreliable measurement. It measures an unknown rate only if the round isDelayed.
func (p *linkProbes) measureDuringRound(rowCount int, isDelayed bool) {
	interval := max(p.repeatInterval, minProbeInterval)
	isDue := p.running.pending == 0 && p.env.Uptime >= p.running.startedAt+p.repeatInterval
	if isDue && (p.isRateUnreliable || p.linkRate == 0 && isDelayed) {
		p.start(rowCount, false)
		p.running.isBesideRound, p.repeatInterval = true, 2*interval
	}
}

// handleResult returns Speed.ReceiveTime at the end of a run before a large round, and otherwise 0.
func (p *linkProbes) handleResult(result job.ProbeEnded) time.Duration {
	run := &p.running
	run.addResult(result, max(p.env.Uptime-run.startedAt, time.Millisecond), p.env.Quorum()-1)
	if run.hasPassed(result.Peer) {
		p.slowPeers.Remove(result.Peer)
	}
	if run.measuresRate && run.rate > 0 {
		p.updateLinkRate()
	}
	if run.pending != 0 || !run.isConclusive || run.rate == 0 {
		return 0
	}
	if run.quorumTime > 0 && run.quorumTime <= probeTimeout/2 {
		p.slowPeers = selectOperators(p.env, func(peer int) bool { return peer != p.env.Self && !run.hasPassed(peer) })
	}
	return getTransferTime(1, p.linkRate)
}

func (p *linkProbes) updateLinkRate() {
	run, minRate := &p.running, minLinkRate
	if run.isBesideRound {
		minRate = cmp.Or(run.previousLinkRate, minProbeRate)
	}
	p.linkRate = min(max(run.estimateLinkRate(p.env.OperatorCount()-1), minRate), maxLinkRate)
	p.highestLinkRate = min(max(run.getHighestRate(p.env.OperatorCount()-1), minRate), maxLinkRate)
	p.isRateUnreliable = run.quorumTime == 0 || p.linkRate < run.previousLinkRate/2
}

// addResult updates the rate once peerCount peers have completed their probes. If that many have
// sent only a part, the bytes give the rate. If fewer have sent anything, the run has measured nothing.
func (r *probeRun) addResult(result job.ProbeEnded, elapsed time.Duration, peerCount int) {
	if r.pending.Remove(result.Peer); result.IsComplete {
		r.completed.Add(result.Peer)
	}
	if r.receivedSize += result.ReceivedSize; result.ReceivedSize > 0 {
		r.senders.Add(result.Peer)
	}
	if count := r.completed.Len(); count >= peerCount {
		r.rate, r.quorumTime = max(r.rate, float64(int64(count)*r.size)/elapsed.Seconds()), cmp.Or(r.quorumTime, elapsed)
	} else if r.pending == 0 && elapsed > probeTimeout/2 && r.senders.Len() >= peerCount {
		r.rate = float64(r.receivedSize) / elapsed.Seconds()
	}
}

// estimateLinkRate covers peers that sent their padding late or never. They may still have fetched theirs, and so have
// used up to their share of every link. Within that range it keeps the previous rate, or takes the middle.
func (r *probeRun) estimateLinkRate(peerCount int) float64 {
	maxRate := r.getHighestRate(peerCount)
	return min(max(cmp.Or(r.previousLinkRate, (r.rate+maxRate)/2), r.rate), maxRate)
}

func (r *probeRun) getHighestRate(peerCount int) float64 {
	if r.quorumTime == 0 {
		return r.rate
	}
	return float64(int64(peerCount)*r.size) / r.quorumTime.Seconds()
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
	return getTransferTime(rowCount, minRateFraction*cmp.Or(p.linkRate, defaultLinkRate))
}

// getShortestListTime is getListTime without the part that peers can have added by withholding their padding.
func (p *linkProbes) getShortestListTime(rowCount int) time.Duration {
	return getTransferTime(rowCount, minRateFraction*cmp.Or(p.highestLinkRate, defaultLinkRate))
}

func getTransferTime(rowCount int, rate float64) time.Duration {
	return time.Duration(float64(rowCount) * protocol.CiphertextSize / rate * float64(time.Second))
}
