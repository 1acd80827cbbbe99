package cascade

// Names of the timeline events. Each concerns the operator that made the file.
const (
	EventInputOpened    = "input_opened"
	EventShuffleStarted = "shuffle_started"
	EventShuffled       = "shuffled"
	EventListReceived   = "list_received"
	EventProved         = "proved"
	EventProofReceived  = "proof_received"
	EventChainVerified  = "chain_verified"
	EventSkipped        = "skipped"
	EventGateOpened     = "gate_opened"
	EventShared         = "shared"
	EventSliceCombined  = "slice_combined"
	EventSliceReceived  = "slice_received"
	EventSlicesChecked  = "slices_checked"
	EventDecrypted      = "decrypted"

	EventDiagnosisStarted = "diagnosis_started"
)
