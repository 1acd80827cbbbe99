package simulator

import (
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/protocol"
)

// This file models the reference cluster of docs/performance.md and its load.
// journal/resource-model.md compares the model with real machines.

const (
	referenceRowCount  = 60_000
	referenceCoreCount = 8
	referenceMegabits  = 1000
	regionSize         = 3
	regionDelay        = 40 * time.Millisecond

	// goodputFraction is the part of a link's nominal rate that TCP delivers.
	goodputFraction = 0.68
	// queueDelay is added to whatever crosses a saturated link.
	queueDelay = 40 * time.Millisecond

	// referenceRowsPerID keeps the number of IDs small. It is also the size of a batch.
	referenceRowsPerID = 500
	minBurstDuration   = 10 * time.Second
	// Two entries get busyEntryPercent of a burst, which lasts long enough to use at most maxEntryUtilization of their links.
	busyEntryPercent    = 80
	maxEntryUtilization = 0.55
)

// hardware is the capacity of a node. It applies only if world.hasResourceModel.
type hardware struct {
	uplink, downlink, cpu resource
	workerCount           int
	// connectionSetupTime delays the first download from each peer, once for lists and once for other bytes.
	connectionSetupTime time.Duration
	coreCount           float64 // A fault can grant the process fewer, as cpu.rate.
}

func convertMegabits(megabits float64) (bytesPerSecond float64) {
	return megabits * 1e6 / 8 * goodputFraction
}

// setLinkRate sets the nominal rate of both directions, in Mbit/s.
func (h *hardware) setLinkRate(megabits float64) {
	h.uplink.rate, h.downlink.rate = convertMegabits(megabits), convertMegabits(megabits)
}

func (h *hardware) setCoreCount(coreCount float64) { h.cpu.rate, h.coreCount = coreCount, coreCount }

func (p *process) measureUsage() measurement.Usage {
	usage := measurement.Usage{SentSize: uint64(p.uplink.used), ReceivedSize: uint64(p.downlink.used), BusyTime: scaleCost(time.Second, p.cpu.used/max(p.coreCount, 1))}
	if p.isSyncing {
		usage.SyncTime = p.now - p.syncStartedAt
	}
	return usage
}

// newReferenceWorld returns the reference cluster with default parameters, except for
// rounds of one minute, before its operators start. Operators 1 to 3, 4 to 6 and 7 to 9 form the regions.
func newReferenceWorld(seed uint64, options ...func(*protocol.Network)) *world {
	w, defaults := newWorld(seed), protocol.NewDefaultParameters()
	w.hasResourceModel, w.rowsPerID = true, referenceRowsPerID
	w.network.RoundDuration, w.network.MaxRoundSize = time.Minute, defaults.MaxRoundSize
	w.network.MaxMessageDelay, w.network.ReleaseDelay = defaults.MaxMessageDelay, defaults.ReleaseDelay
	for _, applyOption := range options {
		applyOption(w.network)
	}
	for _, n := range w.nodes {
		n.setLinkRate(referenceMegabits)
		n.setCoreCount(referenceCoreCount)
		for _, peer := range w.nodes {
			if (n.index-1)/regionSize != (peer.index-1)/regionSize {
				w.links[n.index][peer.index].delay = regionDelay
			}
		}
	}
	return w
}

// scheduleBurst submits rowCount rows in the last seconds of round. The first two
// responsive operators of entries get most of them.
func (w *world) scheduleBurst(round uint64, rowCount int, entries machine.OperatorSet) {
	batchCount := rowCount / w.rowsPerID
	entryBytes := float64(rowCount*protocol.SubmissionSize*(operatorCount-1)) * busyEntryPercent / 200
	entryRate := w.listNodes(entries)[0].uplink.rate * maxEntryUtilization
	duration := max(minBurstDuration, time.Duration(entryBytes/entryRate*float64(time.Second)))
	for index := range batchCount {
		lead := delta/2 + duration*time.Duration(index)/time.Duration(batchCount)
		w.schedule(w.getCutoff(round)-lead-w.now, func() {
			var candidates []*node
			for _, n := range w.listNodes(entries) {
				if n.isResponsive() && n.process.acceptsLabel(round) {
					candidates = append(candidates, n)
				}
			}
			if w.drawBool(busyEntryPercent) {
				candidates = candidates[:min(len(candidates), 2)]
			}
			if len(candidates) > 0 {
				drawItem(w, candidates...).submit(w.newSubmissionID(round))
			}
		})
	}
}

// measurePublication returns the time from the cutoff of round until five honest
// operators have published it. It fails the run after publicationDeadline.
func (w *world) measurePublication(round uint64) time.Duration {
	honest := w.listNodes(w.getHonest())
	w.waitUntil("publication by a quorum", w.getCutoff(round)+publicationDeadline-w.now, func() bool {
		count := 0
		for _, n := range honest {
			if n.getPublishedRound() >= round {
				count++
			}
		}
		return count >= quorum
	})
	return w.now - w.getCutoff(round)
}
