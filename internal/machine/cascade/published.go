package cascade

import (
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
)

// maxAssistanceBudgets bounds, in budgets, how long a published round is kept for peers.
const maxAssistanceBudgets = 3

// publishedRound is the latest published round, while a peer may still be decrypting it. Malicious
// operators can certify a round with one honest one, and leave the others without shares.
type publishedRound struct {
	*round
	lastStatusAt, endsAt time.Duration
}

// keepPublishedRound ends all work on r, except for what peers ask of it.
func (c *Cascade) keepPublishedRound(r *round) {
	c.published = &publishedRound{r, c.env.Uptime, c.env.Uptime + maxAssistanceBudgets*r.timing.GetBudget()}
	r.statuses.ExpireStatus() // The last Status names all files.
	r.sendStatus()
}

// PlanRequestedShares replaces planRound after publication.
func (r *round) planRequestedShares() {
	for _, c := range r.log.ListChains() {
		if list, err := r.verifier.openGate(c); err == nil {
			r.verifier.openRun(c).decryption.PlanRequestedShares(list)
		}
	}
	r.work.CancelUnplannedTasks()
}

// planPublishedRound discards the published round once no peer needs it, or the next one needs its memory.
func (c *Cascade) planPublishedRound() {
	p := c.published
	if c.findActiveRound() == nil && c.env.Uptime < min(p.endsAt, p.lastStatusAt+c.peers.GetTimeout()) {
		p.planRequestedShares()
	} else {
		c.discardPublishedRounds()
	}
}

func (c *Cascade) discardPublishedRounds() {
	c.published = nil
	c.decisions.Forget(c.forgottenRound)
	c.env.Start(job.Discard{LastRound: c.forgottenRound})
}
