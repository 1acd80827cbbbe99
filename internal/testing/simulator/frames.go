package simulator

import (
	"slices"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/protocol"
)

// This file models how package admission sends and verifies batches if world.hasResourceModel.

const duplicateReportSize = 1 << 20

// frame is a batch on its way to a peer.
type frame struct {
	batch    *batch
	rowCount int
	deliver  func()
}

func (f frame) getSize() int64 { return int64(f.rowCount) * protocol.SubmissionSize }

// frameQueueKey names the queue of new batches or that of replies, for one recipient.
type frameQueueKey struct {
	recipient *process
	priority  priority
}

type pushedBatch struct {
	batch     *batch
	recipient int
}

// frameState is a process's part in the exchange of batches.
type frameState struct {
	frameQueues   map[frameQueueKey][]frame
	isPushed      map[pushedBatch]bool
	isVerified    map[*batch]bool
	unverified    []frame
	duplicateSize int64
}

func newFrameState() frameState {
	return frameState{frameQueues: map[frameQueueKey][]frame{}, isPushed: map[pushedBatch]bool{}, isVerified: map[*batch]bool{}}
}

// pushFrame sends next to recipient. Every copy but the first from the batch's source is a
// reply, which has its own queue, and is not queued twice.
func (p *process) pushFrame(recipient *process, next frame) {
	key, pushed := frameQueueKey{recipient, backgroundPriority}, pushedBatch{next.batch, recipient.index}
	if next.batch.Header.Source == p.index && !p.isPushed[pushed] {
		key.priority, p.isPushed[pushed] = batchPriority, true
	} else if slices.ContainsFunc(p.frameQueues[key], func(queued frame) bool { return queued.batch == next.batch }) {
		return
	}
	var sendFirst func()
	sendFirst = func() {
		first := p.frameQueues[key][0]
		recipient.receive(transfer{source: p, size: first.getSize(), priority: key.priority, isPushed: true,
			onDone: func() { recipient.receiveFrame(first) },
			onSent: func() {
				if p.frameQueues[key] = p.frameQueues[key][1:]; len(p.frameQueues[key]) > 0 {
					sendFirst()
				}
			}})
	}
	if p.frameQueues[key] = append(p.frameQueues[key], next); len(p.frameQueues[key]) == 1 {
		sendFirst()
	}
}

func (p *process) receiveFrame(received frame) {
	if !p.isVerified[received.batch] {
		if p.unverified = append(p.unverified, received); len(p.unverified) == 1 {
			p.verifyFrames()
		}
		return
	}
	received.deliver() // The machine may have refused the first copy.
	if p.duplicateSize += received.getSize(); p.duplicateSize >= duplicateReportSize {
		p.duplicateSize = 0
		p.replica.HandleResult(intake.DuplicatesReceived{})
	}
}

// verifyFrames verifies the waiting frames in one pass. A submission with a known verdict costs nothing.
func (p *process) verifyFrames() {
	frames, rowCount := p.unverified, 0
	for index, f := range frames {
		if !p.isVerified[f.batch] && !slices.ContainsFunc(frames[:index], func(other frame) bool { return other.batch == f.batch }) {
			rowCount += f.rowCount
		}
	}
	p.compute(getRowsCost(admissionCost, rowCount), func() {
		for _, f := range frames {
			p.isVerified[f.batch] = true
			f.deliver()
		}
		if p.unverified = p.unverified[len(frames):]; len(p.unverified) > 0 {
			p.verifyFrames()
		}
	})
}
