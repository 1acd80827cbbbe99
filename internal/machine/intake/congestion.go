package intake

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/roundrecord"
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

// getCongestionInterval returns how long duplicates count as congestion, and the
// time between two requests to one peer while they do.
func (m *Machine) getCongestionInterval() time.Duration {
	return min(maxCongestionInterval, m.env.Network.RoundDuration/16)
}

func (m *Machine) isLimitActive(limit *requestLimit) bool {
	return m.env.Uptime < min(m.congestionEndTime, limit.nextTime)
}

func (m *Machine) chargeRequest(limit *requestLimit) {
	if limit.credit--; !m.isLimitActive(limit) {
		limit.credit = 0
	}
	limit.nextTime = m.env.Uptime + m.getCongestionInterval()
}

// creditReply records that the range of pending, of replyWeight, has arrived from supplier. A small
// reply congests no link, so it counts for every peer that was asked, whichever answered first.
func (m *Machine) creditReply(pending *fetch, supplier, replyWeight int) {
	if pending.priority == backgroundPriority {
		return
	}
	for peer, duration := range pending.replyDurations {
		limit := &m.requestLimits[pending.priority][peer]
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
func (m *Machine) mustYieldUplink(peer int, tip roundrecord.Tip) bool {
	held := m.findHeld(tip)
	if held == nil || !m.isFlooding(tip.Label, held.Batch.Header.Source) {
		return false
	}
	if !slices.ContainsFunc(m.listLabels(), func(label uint64) bool { return m.isFlooding(label, peer) }) {
		m.floodReplyTime = m.env.Uptime + m.getCongestionInterval()
		return false
	}
	return m.env.Uptime < m.floodReplyTime
}
