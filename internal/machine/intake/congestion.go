package intake

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Duplicate batches show that requests are timing out behind each other's replies. Each peer then
// gets one request in each congestion interval. Malicious operators can cause duplicates at will,
// and can spread a few submissions over hundreds of lanes. So the fetches that a round waits for
// are also paced by their replies: a complete one permits another request, and a small one two.

const (
	maxCongestionInterval = 3 * time.Second
	maxSmallReplyWeight   = rangeWeight / 2
	maxRequestCredit      = 64
)

// fetchPriority says what waits for a fetch. Each priority has its own limit, so that an
// unanswered request delays none of a higher priority.
type fetchPriority int

const (
	backgroundPriority fetchPriority = iota
	// agreementPriority is for the tips of a seal or value of a closed round.
	agreementPriority
	// closingPriority is for closing tips, which must arrive within the batch timeout.
	closingPriority
	fetchPriorityCount
)

// requestLimit paces the requests of one priority to one peer, during congestion.
type requestLimit struct {
	nextTime time.Duration
	// credit is the number of requests that are permitted before nextTime.
	credit int
}

// requestPacer limits the requests for batches during congestion.
type requestPacer struct {
	env               *machine.Env
	congestionEndTime time.Duration
	requestLimits     [fetchPriorityCount][protocol.MaxOperatorCount + 1]requestLimit
}

func (p *requestPacer) reportCongestion() {
	p.congestionEndTime = p.env.Uptime + p.getCongestionInterval()
}

// getCongestionInterval returns how long duplicates count as congestion, and the
// time between two requests to one peer while they do.
func (p *requestPacer) getCongestionInterval() time.Duration {
	return min(maxCongestionInterval, p.env.Network.RoundDuration/16)
}

func (p *requestPacer) isLimitActive(limit *requestLimit) bool {
	return p.env.Uptime < min(p.congestionEndTime, limit.nextTime)
}

func (p *requestPacer) chargeRequest(limit *requestLimit) {
	if limit.credit--; !p.isLimitActive(limit) {
		limit.credit = 0
	}
	limit.nextTime = p.env.Uptime + p.getCongestionInterval()
}

// creditReply records that the range of pending, of replyWeight, has arrived from supplier. A small
// reply congests no link, so it counts for every peer that was asked, whichever answered first.
func (p *requestPacer) creditReply(pending *fetch, supplier, replyWeight int) {
	if pending.priority == backgroundPriority {
		return
	}
	for peer, duration := range pending.replyDurations {
		limit := &p.requestLimits[pending.priority][peer]
		if replyWeight <= maxSmallReplyWeight && (peer == supplier || duration == never) {
			limit.credit = min(limit.credit+2, maxRequestCredit)
		} else if peer == supplier || peer == pending.lastRecipient {
			limit.credit = max(limit.credit, 1)
		}
	}
}

// mustYieldUplink reports whether the request of peer for tip is dropped, because peer and the source of
// tip are flooding, and other peers are fetching such batches. A flooding peer would otherwise take its
// share of the link over which its own flood must reach them. It is served again once they are done.
func (f *fetcher) mustYieldUplink(peer int, tip roundrecord.Tip) bool {
	held := f.intake.findHeld(tip)
	if held == nil || !f.intake.isFlooding(tip.Label, held.Batch.Header.Source) {
		return false
	}
	if !slices.ContainsFunc(f.intake.listLabels(), func(label uint64) bool { return f.intake.isFlooding(label, peer) }) {
		f.floodReplyTime = f.env.Uptime + f.pacer.getCongestionInterval()
		return false
	}
	return f.env.Uptime < f.floodReplyTime
}
