package simulator

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const maxJobDuration = 60 * time.Millisecond

var errNoSource = errors.New("no reachable peer has published the round")

// batch is a batch with the IDs that stand for its submissions.
type batch struct {
	roundrecord.SignedBatchHeader
	ids []protocol.SubmissionID
	// ackers holds the honest operators whose acks have left them, for the label as the target and for the next round.
	ackers      [2]machine.OperatorSet
	ackedAt     [2][maxOperatorCount + 1]time.Duration // The latest such ack, by roster index.
	hasReceipts bool
}

// newResult returns the result with which a shell reports b from sender.
func (b *batch) newResult(sender int) intake.BatchVerified {
	return intake.BatchVerified{Sender: sender, Batch: b.SignedBatchHeader, IDs: roundrecord.EncodeIDs(b.ids)}
}

func (n *node) drawJobDuration() time.Duration {
	return n.slowdown * (maxJobDuration/2 + n.drawDuration(maxJobDuration/2))
}

func (w *world) newSubmissionID(label uint64) protocol.SubmissionID {
	return protocol.SubmissionID{Label: label, Hash: w.newHash()}
}

func (w *world) appendBatch(lane *intake.Lane, source int, ids []protocol.SubmissionID) *batch {
	signed := lane.Append(machinetest.Keys{Self: source}, len(ids)*w.rowsPerID, w.newHash(), w.newHash())
	created := &batch{SignedBatchHeader: signed, ids: ids}
	w.batches[signed.Header.Hash()] = created
	return created
}

// acceptsLabel is false where the shell would refuse a submission with a retry hint.
func (p *process) acceptsLabel(label uint64) bool {
	return !p.replica.GetStatus().IsRecovering && p.window.Configuration != nil && p.window.CanStore(label)
}

// submit makes n the entry of a batch of ids, which have one label.
func (n *node) submit(ids ...protocol.SubmissionID) {
	p, label := n.process, ids[0].Label
	p.scheduleStep(0, func() {
		if !p.acceptsLabel(label) {
			return
		}
		if p.lanes[label] == nil {
			p.lanes[label] = intake.NewLane(label, n.index, n.random.Uint64())
		}
		p.replica.HandleResult(n.appendBatch(p.lanes[label], n.index, ids).newResult(n.index))
	})
}

func (p *process) sendBatch(recipient *node, sent *batch) {
	if p.filterBatch != nil && !p.filterBatch(p.index, recipient.index, sent) {
		return
	}
	target, rowCount := recipient.process, sent.Header.Count
	deliver := func() { target.replica.HandleResult(sent.newResult(p.index)) }
	if !p.hasResourceModel {
		p.transmit(recipient, event{action: deliver})
	} else if p.links[p.index][recipient.index].blockCount == 0 {
		p.pushFrame(target, frame{sent, rowCount, deliver})
	}
}

// runJob models the shell's services.
func (p *process) runJob(job machine.Job) {
	switch job := job.(type) {
	case intake.IndexBatch, intake.IndexExcessBatch, intake.MarkDelivered, publish.PrepareTranscript:
	case intake.AuditLabel:
		p.scheduleResult(0, intake.LabelAudited{Label: job.Label})
	case intake.SetWindow:
		p.window = job.Window
	case intake.SendBatches:
		for _, recipient := range p.listRecipients(job.Recipient) {
			for _, hash := range job.Hashes {
				if recipient != p.node {
					p.sendBatch(recipient, p.batches[hash])
				}
			}
		}
	case intake.IssueReceipts:
		p.checker.observeReceipt(job)
	case intake.BuildInputSet:
		p.buildInputSet(job)
	case intake.SubtractInputSet:
		p.scheduleResult(p.drawJobDuration(), job.NewResult(p.inputSets[job.Root]))
	case release.Barrier:
		p.scheduleResult(0, job)
	case roundrecord.Evidence:
		p.checker.observeEvidence(p.node, job)
	case publish.WriteTranscript:
		p.scheduleStep(p.drawJobDuration(), func() {
			p.disk.transcript = job.Header.Hash()
			p.replica.HandleResult(publish.TranscriptWritten{Round: job.Round})
		})
	case publish.PublishRounds:
		duration := p.drawJobDuration()
		if p.disk.transcript != job.Headers[len(job.Headers)-1].HeaderHash {
			duration += p.catchUpDelay
		}
		p.scheduleStep(duration, func() { p.downloadRounds(job.Headers) })
	case publish.ReadHeaders:
		p.scheduleResult(p.drawJobDuration(), publish.HeadersRead{Peer: job.Peer, Headers: p.disk.headers[job.FirstRound-1 : job.LastRound]})
	case rotation.Job:
		p.runRotationJob(job)
	default:
		if p.hasKeyFor(job) {
			p.runCascadeJob(job)
		}
	}
}

// inputSetBuild is a BuildInputSet job, with the result of the latest job that reuses it.
type inputSetBuild struct {
	batches []protocol.BatchHeader
	result  intake.InputSetBuilt
	isDone  bool
}

func (p *process) buildInputSet(job intake.BuildInputSet) {
	var candidates []protocol.SubmissionID
	for _, header := range job.Batches {
		candidates = append(candidates, p.batches[header.Hash()].ids...)
	}
	ids := roundrecord.SelectInputSet(job.Configuration, job.Round, candidates, p.inputSets[job.PreviousRoot])
	root := protocol.Hash(sha256.Sum256(roundrecord.EncodeIDs(ids)))
	p.inputSets[root] = ids
	p.checker.observeInputSet(job, root)
	built := job.NewResult(ids, root)
	built.Count *= p.rowsPerID
	// The shell reuses the previous build if it has the same batches.
	if last := p.lastBuild; last != nil && last.result.Round == job.Round && slices.Equal(last.batches, job.Batches) {
		if last.result = built; last.isDone {
			p.scheduleResult(0, built)
		}
		return
	}
	build := &inputSetBuild{batches: job.Batches, result: built}
	finishBuild := func() {
		build.isDone = true
		p.replica.HandleResult(build.result)
	}
	if p.lastBuild = build; p.hasResourceModel {
		p.compute(getRowsCost(inputSetCost, built.Count), finishBuild)
	} else {
		p.scheduleStep(p.drawJobDuration(), finishBuild)
	}
}

// downloadRounds publishes the rounds of headers, after it has downloaded what p lacks of the last one.
func (p *process) downloadRounds(headers []protocol.SignedHeader) {
	last := headers[len(headers)-1]
	isSource := func(peer *node) bool { return peer.getPublishedRound() >= last.Round && p.canDownloadFrom(peer) }
	switch {
	case p.disk.transcript == last.HeaderHash || p.getPublishedRound() >= last.Round:
		p.publishRounds(headers)
	case p.hasResourceModel:
		p.fetchOutputs(headers, p.listCatchUpSources(last.Round), minCatchUpRate)
	case slices.ContainsFunc(p.nodes, isSource) || last.Round < p.network.GetFirstLabel() && p.change.canBackfill(last.Round):
		p.publishRounds(headers)
	default:
		p.replica.HandleResult(publish.RoundsPublished{Round: last.Round, Err: errNoSource})
	}
}

func (p *process) publishRounds(headers []protocol.SignedHeader) {
	if round := headers[0].Round; round < p.network.GetFirstLabel() && p.getPublishedRound() < round {
		p.disk.headers = slices.Clone(p.checker.headers[:round-1]) // The archive fetches the rounds before.
	}
	for _, header := range headers {
		if header.Round > p.getPublishedRound() {
			p.checker.observePublication(p.node, header)
			p.disk.headers = append(p.disk.headers, header)
		}
	}
	p.replica.HandleResult(publish.RoundsPublished{Round: headers[len(headers)-1].Round})
}

func (w *world) newSubmissionIDs(label uint64, count int) (ids []protocol.SubmissionID) {
	for range count {
		ids = append(ids, w.newSubmissionID(label))
	}
	return ids
}
