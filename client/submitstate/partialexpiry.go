package submitstate

import (
	"slices"
)

// PartialExpiry is the item of a state file that lists the expired part of a repeat.
type PartialExpiry struct {
	ExpiredCount int
	// PayloadKeys concatenates the PayloadKey of each expired payload. It is empty for Job.Submissions.
	PayloadKeys []byte
}

// NewPartialExpiry takes the keys of all payloads of the run, or none for Job.Submissions.
func NewPartialExpiry(expiredIndexes []int, keys []PayloadKey) PartialExpiry {
	expiry := PartialExpiry{ExpiredCount: len(expiredIndexes)}
	if len(keys) > 0 {
		for _, index := range expiredIndexes {
			expiry.PayloadKeys = append(expiry.PayloadKeys, keys[index][:]...)
		}
	}
	return expiry
}

// coversJob reports whether job has only expired payloads, each at most as often as it expired.
// The payloads of Job.Submissions are unknown, so only their count is compared.
func (e PartialExpiry) coversJob(job Job) bool {
	if len(job.Payloads) == 0 || len(e.PayloadKeys) == 0 {
		return len(job.Payloads)+len(job.Submissions) <= e.ExpiredCount
	}
	remainingCounts := map[string]int{}
	for key := range slices.Chunk(e.PayloadKeys, payloadKeySize) {
		remainingCounts[string(key)]++
	}
	for index := range job.Payloads {
		key := ComputePayloadKey(&job.Payloads[index])
		if remainingCounts[string(key[:])]--; remainingCounts[string(key[:])] < 0 {
			return false
		}
	}
	return true
}
