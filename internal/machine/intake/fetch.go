package intake

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	maxGossipInterval = 500 * time.Millisecond

	// A tip travels on the control stream and often overtakes its batch. So a fetch
	// starts after fetchDelay, and while sources are still pushing batches of the
	// label it is deferred, for at most maxFetchDeferral, or maxClosingDeferral if a seal or an ack waits for it.
	maxClosingDeferral = 200 * time.Millisecond
	fetchDelay         = 100 * time.Millisecond
	maxFetchDeferral   = time.Second

	// A request goes to the next holder after fetchTimeout, which doubles after each
	// unanswered pass over the holders. Each unit of weight that arrives adds
	// timeoutPerWeight, so a holder that trickles is replaced.
	fetchTimeout        = 400 * time.Millisecond
	maxTimeoutDoublings = 3
	timeoutPerWeight    = 250 * time.Microsecond

	// A reply ends when its batches weigh rangeWeight, about 4.5 MB. A batch weighs
	// its submission count plus batchWeight.
	rangeWeight = 8192
	batchWeight = 4

	// maxStoredHashes limits FetchRequest.Stored. Omitting one only lengthens the reply.
	maxStoredHashes = 128
	// MaxFetchesPerAccount bounds, for each label, the requests that a peer causes by
	// naming tips that do not exist.
	MaxFetchesPerAccount = 256

	never = time.Duration(math.MaxInt64)
)

// fetch is the search for one missing batch. When the batch arrives, the fetch
// moves on to its newest missing ancestor.
type fetch struct {
	// holders are the peers that claim to hold the batch.
	holders machine.OperatorSet
	// accounts are the storage accounts of those claims.
	accounts []int
	// isCertified says that the batch is under a certified or decided value.
	isCertified bool
	priority    fetchPriority

	dueTime          time.Duration
	deferralDeadline time.Duration
	lastRecipient    int
	unansweredCount  int
	// remainingWeight is how much of the requested range has not arrived.
	remainingWeight int
	requestTime     time.Duration
	// replyDurations holds how long each peer took for its last range of this chain, or never if
	// that range is incomplete. Asking the fastest peer lets a slow one delay the chain only once.
	replyDurations map[int]time.Duration
}

// fetcher requests missing batches from peers, and answers their requests.
type fetcher struct {
	intake        *Machine
	env           *machine.Env
	pacer         requestPacer
	nextFetchTime time.Duration
	// floodReplyTime is the uptime until which the batches of a flood are being sent to peers that do not flood.
	floodReplyTime time.Duration
}

func getWeight(header protocol.BatchHeader) int { return header.Count + batchWeight }

// Fetch obtains the missing batches under tips from the peer holder, within the
// storage quota of holder. The caller repeats the call until tips are held.
func (m *Machine) Fetch(holder int, tips []roundrecord.Tip) {
	for _, tip := range tips {
		isRoundWaiting := max(tip.Label, m.progress.PublishedRound+1) <= m.progress.ClosedRound
		if pending := m.fetcher.fetchTip(holder, tip, fetchDelay); pending != nil && isRoundWaiting {
			pending.raisePriority(agreementPriority)
		}
	}
}

// raisePriority also ends the backoff that a peer has caused by naming the batch early.
func (f *fetch) raisePriority(priority fetchPriority) {
	if priority > f.priority {
		f.priority, f.unansweredCount = priority, 0
	}
}

// FetchCertified obtains the missing batches under tips from any peer, without a
// quota. tips must come from a certified or decided value, or from this
// operator's own signature.
func (m *Machine) FetchCertified(tips []roundrecord.Tip) { m.Fetch(m.env.Self, tips) }

// fetchTip adds account to the fetch of the newest missing batch under tip, unless
// account has too many fetches. This operator as account marks the fetch as
// certified. A delay of 0 also exempts the fetch from deferral. It returns the fetch, or nil.
func (f *fetcher) fetchTip(account int, tip roundrecord.Tip, delay time.Duration) *fetch {
	if !f.intake.getWindow().CanStore(tip.Label) {
		return nil
	}
	label := f.intake.getOrCreateLabel(tip.Label)
	missing, isFound := label.findMissing(tip.Hash)
	if !isFound || label.fetchCounts[account] >= MaxFetchesPerAccount {
		return nil
	}
	pending := label.fetches[missing]
	if pending == nil {
		pending = &fetch{
			dueTime:          f.env.Uptime + delay,
			deferralDeadline: f.env.Uptime + min(maxFetchDeferral, f.env.Network.RoundDuration/16),
			lastRecipient:    f.env.Self,
			replyDurations:   map[int]time.Duration{},
		}
		label.fetches[missing] = pending
		f.nextFetchTime = min(f.nextFetchTime, pending.dueTime)
	}
	if delay == 0 {
		pending.deferralDeadline = 0
	}
	if account == f.env.Self {
		pending.isCertified = true
	} else if !slices.Contains(pending.accounts, account) {
		pending.holders.Add(max(account, -account))
		pending.accounts = append(pending.accounts, account)
		label.fetchCounts[account]++
	}
	return pending
}

// continueFetch moves the fetch of stored, if there is one, to the next missing ancestor.
func (f *fetcher) continueFetch(label *labelState, stored *batch, verified BatchVerified) {
	header, sender := stored.Batch.Header, verified.Sender
	// A single process pushes its lane in order, so a missing ancestor is then not in transit.
	var delay time.Duration
	finished := label.fetches[stored.tip.Hash]
	if verified.IsUnordered && (finished == nil || finished.priority == backgroundPriority) {
		delay = fetchDelay
	}
	if finished != nil {
		delete(label.fetches, stored.tip.Hash)
		var next *fetch
		for _, account := range finished.accounts {
			label.fetchCounts[account]--
			next = cmp.Or(f.fetchTip(account, stored.tip, delay), next)
		}
		if finished.isCertified {
			next = f.fetchTip(f.env.Self, stored.tip, delay)
		}
		f.advanceRange(label, finished, stored, sender)
		if next != nil {
			next.inheritRequest(finished)
			f.nextFetchTime = min(f.nextFetchTime, next.dueTime)
		}
	}
	if sender == header.Source && sender != f.env.Self {
		label.lastPushTime = f.env.Uptime
		f.fetchTip(sender, stored.tip, delay)
	}
}

// advanceRange deducts stored, and its ancestors that arrived earlier, from the range that pending has requested.
func (f *fetcher) advanceRange(label *labelState, pending *fetch, stored *batch, sender int) {
	if pending.remainingWeight <= 0 {
		return
	}
	pending.dueTime += time.Duration(getWeight(stored.Batch.Header)) * timeoutPerWeight
	isComplete := false
	for arrived := stored; arrived != nil && !isComplete; arrived = label.batches[arrived.Batch.Header.Parent] {
		pending.remainingWeight -= getWeight(arrived.Batch.Header)
		isComplete = pending.remainingWeight <= 0 || arrived.isHeld || arrived != stored && !pending.isRangeContiguous()
	}
	if !isComplete {
		return
	}
	supplier := pending.lastRecipient
	if _, wasAsked := pending.replyDurations[sender]; wasAsked {
		supplier = sender
	}
	pending.replyDurations[supplier] = f.env.Uptime - pending.requestTime
	f.pacer.creditReply(pending, supplier, rangeWeight-pending.remainingWeight)
	pending.remainingWeight = 0
}

// inheritRequest continues the fetch of a descendant as f.
func (f *fetch) inheritRequest(finished *fetch) {
	if finished.priority != backgroundPriority {
		f.priority, f.dueTime, f.unansweredCount = max(f.priority, finished.priority), 0, 0
	}
	f.lastRecipient = finished.lastRecipient
	maps.Copy(f.replyDurations, finished.replyDurations)
	if finished.remainingWeight > 0 {
		// The batch is part of the same reply.
		f.remainingWeight, f.requestTime, f.dueTime = finished.remainingWeight, finished.requestTime, finished.dueTime
	}
}

func (f *fetcher) sendDueFetches() {
	f.nextFetchTime = never
	for _, number := range f.intake.listLabels() {
		label := f.intake.labels[number]
		if number > f.intake.progress.ClosedRound && label.hasExcess && f.isAwaitingClosingTips() {
			f.nextFetchTime = min(f.nextFetchTime, f.env.Uptime+fetchDelay)
			continue
		}
		var due []protocol.Hash
		for hash, pending := range label.fetches {
			if pending.dueTime <= f.env.Uptime {
				due = append(due, hash)
			} else {
				f.nextFetchTime = min(f.nextFetchTime, pending.dueTime)
			}
		}
		if len(due) == 0 {
			continue
		}
		slices.SortFunc(due, protocol.Hash.Compare)
		stored, held := label.storedTips.listHashes(), label.endorsedTips.listHashes()
		fetched := slices.SortedFunc(maps.Keys(label.fetches), protocol.Hash.Compare)
		isReceiving := f.env.Uptime < label.lastPushTime+fetchDelay
		for _, hash := range due {
			pending := label.fetches[hash]
			if isReceiving && f.env.Uptime < pending.deferralDeadline {
				pending.dueTime = f.env.Uptime + fetchDelay
			} else {
				tip, ends := roundrecord.Tip{Label: number, Hash: hash}, pending.listRangeEnds(hash, stored, held, fetched)
				f.sendFetchRequest(pending, FetchRequest{Tip: tip, Stored: ends, AllowsAnyOrder: !label.hasExcess})
			}
			f.nextFetchTime = min(f.nextFetchTime, pending.dueTime)
		}
	}
}

// isRangeContiguous reports whether a reply includes stored batches that are not held. The source
// of a lane that a round waits for could otherwise push every other batch, and so shorten each reply to one.
func (f *fetch) isRangeContiguous() bool {
	return f.priority != backgroundPriority && f.deferralDeadline == 0
}

// listRangeEnds returns FetchRequest.Stored for the fetch of hash. An operator that
// lags hears many tips of one lane, and each reply would repeat their common
// ancestors. So a first request also ends at the batches of the other fetches.
// Later ones do not, because a peer may have named those batches only to withhold them.
func (f *fetch) listRangeEnds(hash protocol.Hash, stored, held, fetched []protocol.Hash) []protocol.Hash {
	if f.isRangeContiguous() {
		return held
	}
	if f.isCertified || f.unansweredCount > 0 || f.deferralDeadline == 0 {
		return stored
	}
	ends := slices.Concat(stored, fetched[:min(len(fetched), maxStoredHashes-len(stored))])
	return slices.DeleteFunc(ends, func(end protocol.Hash) bool { return end == hash })
}

// listHashes returns up to maxStoredHashes members of s.
func (s tipSet) listHashes() (hashes []protocol.Hash) {
	tips := s.listSorted()
	for _, tip := range tips[:min(len(tips), maxStoredHashes)] {
		hashes = append(hashes, tip.Hash)
	}
	return hashes
}

// sendFetchRequest asks the holder with the shortest reply duration, and equal ones in
// rotation. A certified batch that none of them supplies is requested from the other peers too.
func (f *fetcher) sendFetchRequest(pending *fetch, request FetchRequest) {
	candidateCount := pending.holders.Len()
	canAskAnyPeer := pending.isCertified && pending.unansweredCount >= candidateCount
	if canAskAnyPeer {
		candidateCount = f.env.OperatorCount()
	}
	limits := &f.pacer.requestLimits[pending.priority]
	recipient, resumeTime := 0, f.pacer.congestionEndTime
	for offset := range f.env.OperatorCount() {
		switch peer := (pending.lastRecipient+offset)%f.env.OperatorCount() + 1; {
		case peer == f.env.Self || !pending.holders.Contains(peer) && !canAskAnyPeer:
		case f.mayDisplaceClosingTips(pending, peer):
		case f.pacer.isLimitActive(&limits[peer]) && limits[peer].credit == 0:
			resumeTime = min(resumeTime, limits[peer].nextTime)
		case recipient == 0 || pending.replyDurations[peer] < pending.replyDurations[recipient]:
			recipient = peer
		}
	}
	if recipient == 0 {
		if pending.priority == backgroundPriority {
			pending.dueTime = resumeTime
		}
		return
	}
	f.env.Send(recipient, request)
	f.pacer.chargeRequest(&limits[recipient])
	pending.lastRecipient = recipient
	pending.requestTime, pending.replyDurations[recipient] = f.env.Uptime, never
	pending.dueTime = f.env.Uptime + fetchTimeout<<min(pending.unansweredCount/candidateCount, maxTimeoutDoublings)
	pending.unansweredCount++
	pending.remainingWeight = rangeWeight
}

func (f *fetcher) handleFetchRequest(sender int, request FetchRequest) {
	if len(request.Stored) > maxStoredHashes || f.mustYieldUplink(sender, request.Tip) {
		return
	}
	var hashes []protocol.Hash
	weight := 0
	for held := f.intake.findHeld(request.Tip); held != nil && weight < rangeWeight; held = held.parent {
		if slices.Contains(request.Stored, held.tip.Hash) {
			break
		}
		hashes = append(hashes, held.tip.Hash)
		weight += getWeight(held.Batch.Header)
	}
	if len(hashes) > 0 {
		f.env.Start(SendBatches{Recipient: sender, Label: request.Tip.Label, Hashes: hashes, AllowsAnyOrder: request.AllowsAnyOrder})
	}
}

// gossipTips covers one label more than this operator acks, for peers that seal later.
func (m *Machine) gossipTips() {
	m.nextGossipTime = m.env.Uptime + min(maxGossipInterval, m.env.Network.RoundDuration/16)
	var tips []roundrecord.Tip
	for _, label := range m.listLabels() {
		if label+1 >= m.progress.ClosedRound {
			tips = append(tips, m.labels[label].ackableTips.listSorted()...)
		}
	}
	if len(tips) > 0 {
		m.env.Broadcast(TipGossip{Tips: tips})
	}
}

func (m *Machine) handleTipGossip(sender int, gossip TipGossip) {
	if len(gossip.Tips) > roundrecord.MaxSealTips {
		return
	}
	for _, tip := range gossip.Tips {
		if held := m.findHeld(tip); held != nil {
			m.endorseChain(m.labels[tip.Label], held, sender)
		} else if pending := m.fetcher.fetchTip(getGossipAccount(sender), tip, fetchDelay); pending != nil && gossip.IsUrgent {
			pending.deferralDeadline = min(pending.deferralDeadline, m.env.Uptime+maxClosingDeferral)
		}
	}
}
