package agreement

// Names of the timeline events, besides EventSealDelayed.
const (
	EventClosed      = "closed"
	EventSealed      = "sealed"
	EventProposed    = "proposed"
	EventVoted       = "voted"
	EventLocked      = "locked"
	EventCommitted   = "committed"
	EventDecided     = "decided"
	EventViewChanged = "view_changed" // It concerns the new leader.
)
