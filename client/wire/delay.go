package wire

// Delay is time after a round's cutoff that one operator attributes to a fault. Delays can overlap.
type Delay struct {
	Cause DelayCause `json:"cause"`
	// Operator is the peer that the delay concerns, or 0.
	Operator int     `json:"operator,omitempty"`
	Seconds  float64 `json:"seconds"`
}

// DelayCause is an open set. Besides these values, it can be the UnreadyReason that the reporting operator had.
type DelayCause string

// The causes of a delay.
const (
	DelayNotRunning   DelayCause = "not_running"   // The reporting operator's process started after the cutoff.
	DelayPaused       DelayCause = "paused"        // The reporting operator's process did not run.
	DelayEarlierRound DelayCause = "earlier_round" // The previous round was unpublished.
	DelayMissingBatch DelayCause = "missing_batch" // Operator had named a batch and not supplied it.
	DelayViewChange   DelayCause = "view_change"   // The leader of the agreement failed.
	DelayExclusion    DelayCause = "exclusion"     // The cascade waited for Operator until that was excluded.
)

// Skip says why Operator did not shuffle a round, as far as the reporting operator can tell.
type Skip struct {
	Operator int        `json:"operator"`
	Reason   SkipReason `json:"reason"`
}

// SkipReason is an open set. Besides these values, it can be the UnreadyReason that the skipped operator reported.
type SkipReason string

// The reasons for a skip.
const (
	SkipMisbehaved SkipReason = "misbehaved" // There is evidence against it from this round.
	SkipSilent     SkipReason = "silent"     // Nothing arrived from it.
	SkipSlow       SkipReason = "slow"       // Its link, processor or disk was measured as slow.
	SkipPaused     SkipReason = "paused"     // It is the reporting operator, whose process did not run.
	SkipAccused    SkipReason = "accused"    // A quorum accused it, and no other reason is known.
)
