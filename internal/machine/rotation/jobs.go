package rotation

import (
	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/protocol"
)

// Job is a job of this package. The shell runs them in order.
type Job interface{ isRotationJob() }

// Result is the result of a Job.
type Result interface{ isRotationResult() }

// Attempt names the attempt of a job or result.
type Attempt struct{ ExpiryRound uint64 }

func (Attempt) isRotationJob() {}

// AttemptResult is embedded in the result of each job of an attempt.
type AttemptResult struct {
	ExpiryRound uint64
	Err         error // A local failure.
}

func (AttemptResult) isRotationResult() {}

func (r AttemptResult) getAttemptResult() AttemptResult { return r }

// CreateShareKey is the job that draws the HPKE key of an attempt, and forgets any earlier
// one. The private key stays in memory. Its result is ShareKeyCreated.
type CreateShareKey struct{ Attempt }

// ShareKeyCreated is the result of CreateShareKey.
type ShareKeyCreated struct {
	AttemptResult
	PublicKey protocol.Hash
}

// ForgetShareKey is the job that ends an attempt. It has no result.
type ForgetShareKey struct{ Attempt }

// CreateDealing is the job that draws this operator's dealing. Its result is DealingCreated.
type CreateDealing struct {
	Attempt
	Ceremony dkg.Ceremony
}

// DealingCreated is the result of CreateDealing.
type DealingCreated struct {
	AttemptResult
	Dealing dkg.Dealing
	// InvalidRecipient is an operator to whose share key nothing can be encrypted, or 0.
	InvalidRecipient int
}

// StoreShare is the job that verifies all dealings, and syncs this operator's share of
// their key. Its result is ShareStored, which follows a SharesHeld that has the key.
type StoreShare struct {
	Attempt
	Ceremony dkg.Ceremony
	Dealings []dkg.Dealing
}

// ShareStored is the result of StoreShare. Without an error, it has KeyID or Dispute.
type ShareStored struct {
	AttemptResult
	KeyID   protocol.Hash
	Dispute *Dispute
}

// CheckDispute is the job that verifies Dealing with the key that Accuser has revealed. Its result is DisputeChecked.
type CheckDispute struct {
	Attempt
	Ceremony dkg.Ceremony
	Dealing  dkg.Dealing
	Accuser  int
	Dispute  Dispute
}

// DisputeChecked is the result of CheckDispute.
type DisputeChecked struct {
	AttemptResult
	Culprit int // The dealer or the accuser.
}

// SetKeys is the job that reports the keys after each change, before any job that uses them. The
// shell erases each share that it does not need. The first one has the result SharesHeld.
type SetKeys struct {
	Schedule protocol.KeySchedule
	// JointKeys holds the commitments that are known, by key ID.
	JointKeys      map[protocol.Hash]protocol.JointKey
	PublishedRound uint64
	HasEnded       bool // The network has published its last round.
}

func (SetKeys) isRotationJob() {}

// NeedsShare reports whether an unpublished round can have the key keyID, whose amendment has
// expiryRound. A withheld approval can arrive until a published header shows that it has expired.
func (k SetKeys) NeedsShare(keyID protocol.Hash, expiryRound uint64) bool {
	for index, epoch := range k.Schedule {
		if epoch.ID == keyID {
			return !k.HasEnded && (index+1 == len(k.Schedule) || k.Schedule[index+1].FirstLabel > k.PublishedRound+1)
		}
	}
	return !k.HasEnded && k.PublishedRound < expiryRound
}

// SharesHeld is the result that reports this operator's shares after each change.
type SharesHeld struct {
	// Keys holds the commitments of each share's key, by key ID. Those of the first key are zero.
	Keys map[protocol.Hash]protocol.JointKey
}

func (SharesHeld) isRotationResult() {}
