package simulator

import (
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/protocol"
)

// This file models how package replication fetches the outputs of a round that was
// certified without this operator, if world.hasResourceModel. The rest of the transcript
// follows only between rounds, and is not modelled.

const (
	// archivedFile stands for the outputs in an uploadFault.
	archivedFile job.FileKind = math.MaxUint8

	catchUpPartSize    = 1 << 20
	catchUpPartTimeout = 2 * time.Second
	minCatchUpRate     = 5e6 // In bytes a second, for the first pass over the sources.
)

// listCatchUpSources puts the malicious operators first, because they can claim to hold any round.
func (p *process) listCatchUpSources(round uint64) []*node {
	honest := slices.DeleteFunc(p.listNodes(p.getHonest()), func(peer *node) bool { return peer.getPublishedRound() < round })
	p.random.Shuffle(len(honest), func(a, b int) { honest[a], honest[b] = honest[b], honest[a] })
	return slices.DeleteFunc(append(p.listNodes(p.coalition.members), honest...), func(peer *node) bool { return peer == p.node || !p.canDownloadFrom(peer) })
}

// fetchOutputs tries sources in order, and then publishes the rounds of headers.
func (p *process) fetchOutputs(headers []protocol.SignedHeader, sources []*node, minRate float64) {
	last := headers[len(headers)-1]
	if len(sources) == 0 && minRate > 0 {
		p.fetchOutputs(headers, p.listCatchUpSources(last.Round), 0)
		return
	} else if len(sources) == 0 {
		p.replica.HandleResult(publish.RoundsPublished{Round: last.Round, Err: errNoSource})
		return
	}
	var hasEnded bool
	var fraction, checkedFraction float64
	source, size := sources[0], int64(last.InputCount)*protocol.PayloadSize
	p.receive(transfer{source: source.process, size: size, priority: backgroundPriority, offeredFile: job.File{Kind: archivedFile},
		isCancelled: func() bool { return hasEnded },
		onArrival:   func(arrived float64) { fraction = arrived },
		onDone: func() {
			if hasEnded = true; p.getUploadFault != nil && p.getUploadFault(source.index, p.index, job.File{Kind: archivedFile}).altersBytes {
				p.fetchOutputs(headers, sources[1:], minRate)
			} else {
				p.publishRounds(headers)
			}
		}})
	dueAt := p.now + 2*catchUpPartTimeout // A part may be requested one timeout late, and then takes another.
	var checkProgress func()
	checkProgress = func() {
		if hasEnded {
			return
		} else if hasEnded = (fraction-checkedFraction)*float64(size) < catchUpPartSize || fraction*float64(size) < minRate*(p.now-dueAt).Seconds(); hasEnded {
			p.fetchOutputs(headers, sources[1:], minRate)
			return
		}
		checkedFraction = fraction
		p.scheduleStep(catchUpPartTimeout, checkProgress)
	}
	p.scheduleStep(catchUpPartTimeout, checkProgress)
}
