package simulator

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

// This file models package bulk if world.hasResourceModel.

const (
	// coreSecondsPerByte covers TLS, the kernel, the disk and hashing, at each end of a transfer.
	coreSecondsPerByte = 12e-9

	maxOfferedCopies       = 1.25
	activityReportInterval = 100 * time.Millisecond
)

// priority orders what an operator sends. A flow gets only the capacity that flows with lower values leave.
type priority int

const (
	batchPriority priority = 0
	// offerPriority is that of job.Urgency 0. The other urgencies follow it.
	offerPriority      priority = 1
	backgroundPriority priority = 100
	computePriority    priority = 101
)

// offerKey names the copy of a file that an Offer grants to a peer.
type offerKey struct {
	file job.File
	peer int
}

// linkState is what a process sends in the resource model.
type linkState struct {
	frameState
	offers     map[offerKey]priority
	sentCopies map[offerKey]float64 // In units of the file's size.
	// connectedAt is the time from which each set of connections carries downloads.
	connectedAt map[connectionKey]time.Duration
}

// connectionKey names a set of connections to a peer. Lists have their own.
type connectionKey struct {
	peer        int
	carriesList bool
}

func newLinkState() linkState {
	return linkState{frameState: newFrameState(), offers: map[offerKey]priority{}, sentCopies: map[offerKey]float64{},
		connectedAt: map[connectionKey]time.Duration{}}
}

func (p *process) offerFile(spec job.Offer) {
	for peer := 1; peer <= len(p.nodes) && p.hasResourceModel; peer++ {
		key, offered := offerKey{spec.File, peer}, offerPriority+priority(spec.Urgency)
		if previous := p.offers[key]; spec.Peers.Contains(peer) {
			p.offers[key] = min(cmp.Or(previous, offered), offered)
		}
	}
}

// getOfferedPriority returns the priority of the next bytes of a peer's copy.
func (l *linkState) getOfferedPriority(key offerKey) priority {
	if l.sentCopies[key] >= maxOfferedCopies {
		return backgroundPriority
	}
	return cmp.Or(l.offers[key], backgroundPriority)
}

func (l *linkState) renewOffers(file job.File) {
	for peer := 1; peer <= maxOperatorCount && len(l.sentCopies) > 0; peer++ {
		delete(l.sentCopies, offerKey{file, peer})
	}
}

func getFileSize(file job.File) int64 {
	columnSize := int64(file.RowCount) * group.PointSize
	switch file.Kind {
	case job.ListFile:
		return elgamal.ColumnCount * columnSize
	case job.ProofFile:
		return shuffle.GetProofSize(file.RowCount)
	case job.ShareFile, job.EncryptedShareFile:
		return decrypt.GetShareSize(file.RowCount)
	case job.PlaintextFile:
		return elgamal.KeyCount * columnSize
	}
	return columnSize
}

// transfer describes bytes that a process receives.
type transfer struct {
	source   *process
	size     int64
	priority priority
	// offeredFile, if set, gives the transfer the priority of the source's Offer once there is one.
	offeredFile job.File
	// isPushed is set if the source sends without a request.
	isPushed bool
	// getAvailable, if set, returns the fraction of the bytes that the source has.
	getAvailable func() float64
	// isCancelled may be nil. A crash of either process also ends the transfer.
	isCancelled func() bool
	// onSent, if set, runs when the last byte has left the source.
	onSent func()
	// onArrival, if set, gets the fraction that has arrived whenever it grows.
	onArrival func(fraction float64)
	// onDone runs as a step of the receiver.
	onDone func()
}

// uploadFault is how a malicious source serves a file. The zero value is honest.
type uploadFault struct {
	firstByteDelay, lastByteDelay time.Duration
	duration                      time.Duration // From the first byte to the last.
	withheldFraction              float64
	altersBytes                   bool
}

// getLimit returns the fraction of the file that the source has sent after elapsed.
func (u uploadFault) getLimit(elapsed time.Duration) float64 {
	limit := min(float64(elapsed-u.firstByteDelay)/float64(max(u.duration, 1)), 1-u.withheldFraction)
	if elapsed < u.lastByteDelay {
		return min(limit, maxIncompleteFraction)
	}
	return limit
}

// getDelay returns the present one-way delay from n to recipient, without jitter.
func (n *node) getDelay(recipient *node) time.Duration {
	delay := n.links[n.index][recipient.index].delay
	if n.uplink.isSaturated() || recipient.downlink.isSaturated() {
		delay += queueDelay
	}
	return delay
}

// receive starts t. It stalls during a pause of either process, and while a link that it needs is blocked.
func (p *process) receive(t transfer) {
	source, startAt := t.source, p.now
	forward, backward := &p.links[source.index][p.index], &p.links[p.index][source.index]
	if !t.isPushed {
		key := connectionKey{source.index, t.offeredFile.Kind == job.ListFile}
		p.connectedAt[key] = cmp.Or(p.connectedAt[key], p.now+p.connectionSetupTime)
		startAt = max(startAt, p.connectedAt[key]) + p.getDelay(source.node)
	}
	f := &flow{size: float64(t.size), weight: 1, groupSize: &forward.flowCount, priority: t.priority,
		usages: []usage{{&source.uplink, 1}, {&p.downlink, 1}, {&source.cpu, coreSecondsPerByte}, {&p.cpu, coreSecondsPerByte}}}
	f.isCancelled = func() bool { return p.hasCrashed || source.hasCrashed || t.isCancelled != nil && t.isCancelled() }
	var elapsed time.Duration // In which the source could have sent.
	f.getLimit = func() float64 {
		limit := 1.0
		if t.getAvailable != nil {
			limit = t.getAvailable()
		}
		if limit <= f.fraction || p.now < startAt || p.pauseCount+source.pauseCount+forward.blockCount > 0 || backward.blockCount > 0 && !t.isPushed {
			return 0
		}
		if t.offeredFile.Kind != 0 {
			f.priority = source.getOfferedPriority(offerKey{t.offeredFile, p.index})
		}
		if p.getUploadFault != nil && !t.isPushed {
			elapsed += timeStep
			limit = min(limit, p.getUploadFault(source.index, p.index, t.offeredFile).getLimit(elapsed))
		}
		return limit
	}
	var arrivalAt time.Duration
	var sentFraction float64
	f.onProgress = func(fraction float64) {
		if t.offeredFile.RowCount > 0 && f.priority != backgroundPriority {
			source.sentCopies[offerKey{t.offeredFile, p.index}] += (fraction - sentFraction) * f.size / float64(getFileSize(t.offeredFile))
		}
		sentFraction = fraction
		arrivalAt = max(arrivalAt, p.now+source.getDelay(p.node))
		if p.now >= forward.nextActivityReportAt && !t.isPushed {
			forward.nextActivityReportAt = p.now + activityReportInterval
			p.scheduleStep(arrivalAt-p.now, func() { p.replica.ObserveActivity(source.index) })
		}
		if t.onArrival != nil {
			p.schedule(arrivalAt-p.now, func() {
				if !f.isCancelled() {
					t.onArrival(fraction)
				}
			})
		}
		if fraction == 1 {
			if t.onSent != nil {
				t.onSent()
			}
			p.scheduleStep(arrivalAt-p.now, func() {
				if !f.isCancelled() {
					t.onDone()
				}
			})
		}
	}
	p.startFlow(f)
}

// exchangePadding runs a Probe, and calls onEnd by its timeout.
func (p *process) exchangePadding(spec job.Probe, onEnd func(job.ProbeEnded)) {
	var receivedSize int64
	peer, pendingCount := p.getNode(spec.Peer).process, 2
	isCancelled := func() bool { return pendingCount <= 0 }
	end := func(count int, isComplete bool) {
		if pendingCount > 0 {
			if pendingCount -= count; pendingCount <= 0 {
				onEnd(job.ProbeEnded{DiagnosedRound: spec.DiagnosedRound, Peer: spec.Peer, IsComplete: isComplete, ReceivedSize: receivedSize})
			}
		}
	}
	onDone := func() { p.scheduleStep(0, func() { end(1, true) }) }
	p.scheduleStep(spec.Timeout, func() { end(pendingCount, false) })
	if !peer.deniesDownloadsTo(p.node) {
		p.receive(transfer{source: peer, size: spec.Size, priority: backgroundPriority, isCancelled: isCancelled, onDone: onDone,
			onArrival: func(fraction float64) { receivedSize = int64(fraction * float64(spec.Size)) }})
		peer.receive(transfer{source: p, size: spec.UploadSize, priority: backgroundPriority, isPushed: true, isCancelled: isCancelled, onDone: onDone})
	}
}

// streamFile downloads the rest of a file while its source is still writing or receiving it.
func (p *process) streamFile(spec job.Fetch) {
	source := p.getNode(spec.Source).process
	local, remote := p.openFile(spec.File), source.openFile(source.chooseServedFile(spec.File))
	offset, dropCount, isAltered := min(local.available, maxIncompleteFraction), remote.dropCount, source.drawCheat(serveOtherBytes)
	isAltered = isAltered || p.getUploadFault != nil && p.getUploadFault(source.index, p.index, spec.File).altersBytes
	size := getFileSize(spec.File)
	t := transfer{source: source, size: int64((1 - offset) * float64(size)), priority: backgroundPriority, offeredFile: spec.File}
	t.isCancelled = func() bool { return p.tasks[spec.Task] == nil || remote.dropCount != dropCount }
	t.getAvailable = func() float64 {
		lacksChunkHashes := !spec.Hash.IsZero() && remote.hash.IsZero()
		available := remote.available
		if spec.IsFirstColumnOnly {
			available = min(available, 1.0/elgamal.ColumnCount)
		}
		if available <= offset || lacksChunkHashes || source.deniesDownloadsTo(p.node) {
			return 0
		}
		return (available - offset) / (1 - offset)
	}
	var nextProgressAt time.Duration
	hasWrongChunk := func() bool { return !spec.Hash.IsZero() && (isAltered || remote.hash != spec.Hash) }
	rejectChunk := func() { p.endTask(spec.Task, job.Rejected{Task: spec.Task, Operator: spec.Source}) }
	t.onArrival = func(fraction float64) {
		if hasWrongChunk() {
			p.continueTask(spec.Task, 0, rejectChunk)
			return
		}
		local.available = min(offset+fraction*(1-offset), maxIncompleteFraction)
		if p.now >= nextProgressAt {
			nextProgressAt = p.now + job.ProgressInterval
			progress := job.Progress{Task: spec.Task, HeldSize: int64(local.available * float64(size)), Size: size}
			p.continueTask(spec.Task, 0, func() { p.replica.HandleResult(progress) })
		}
		local.isAltered = local.isAltered || isAltered || remote.isAltered
		for _, version := range remote.versions {
			if !slices.Contains(local.versions, version) {
				local.versions = append(local.versions, version)
			}
		}
	}
	logFetch := func(verb string) {
		p.logf("operator %d %s fetch of %s %d/%d %.2x from %d at %.2f", p.index, verb, getUploadSubject(spec.File.Kind), spec.File.Operator, spec.File.Slice,
			spec.File.Scope[:], spec.Source, offset)
	}
	logFetch("starts")
	t.onDone = func() {
		if hasWrongChunk() {
			rejectChunk()
			return
		}
		logFetch("ends")
		hash := remote.hash
		if local.isAltered || slices.ContainsFunc(local.versions, func(version *protocol.Hash) bool { return *version != hash }) {
			hash = p.alterContent(spec.File, hash)
		}
		p.endTask(spec.Task, newDone(spec.Task, p.writeFile(spec.File, hash)))
	}
	p.receive(t)
	var watchConnection func()
	watchConnection = func() {
		p.continueTask(spec.Task, 2*downloadRetryInterval, func() {
			if source.hasCrashed || remote.dropCount != dropCount {
				p.endTask(spec.Task, job.Rejected{Task: spec.Task})
			} else {
				watchConnection()
			}
		})
	}
	watchConnection()
}
