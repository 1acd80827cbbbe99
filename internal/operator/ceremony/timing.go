package ceremony

import (
	"fmt"
	"time"

	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/protocol"
)

const (
	// publicationDeadline is the promised time from cutoff to publication (P4).
	publicationDeadline = 180 * time.Second
	// maxReleaseTime leaves a minute of publicationDeadline for mixing and decryption.
	maxReleaseTime = publicationDeadline - time.Minute
)

// estimateReleaseTime returns the time from a cutoff until decryption may start, if four
// leaders crash one after another. With Δ for max_message_delay, each of their views
// times out after 5Δ + 2 s. Closing, sealing and the last view take 7Δ, and the release
// rule then waits twice release_delay.
func estimateReleaseTime(parameters protocol.Parameters) time.Duration {
	delta := parameters.MaxMessageDelay
	return 4*agreement.GetViewTimeout(delta) + 7*delta + 2*parameters.ReleaseDelay
}

// CheckTiming refuses valid parameters under which a network cannot promise to publish within
// publicationDeadline. It applies only to new networks: an existing network file stays valid.
func CheckTiming(parameters protocol.Parameters) error {
	if releaseTime := estimateReleaseTime(parameters); releaseTime > maxReleaseTime {
		return fmt.Errorf("release_delay %v and max_message_delay %v can delay decryption by %g s when operators crash, so a round could miss "+
			"its deadline of %g s; expected 2 × release_delay + 27 × max_message_delay to be at most %g s", parameters.ReleaseDelay, parameters.MaxMessageDelay,
			releaseTime.Seconds(), publicationDeadline.Seconds(), (maxReleaseTime - estimateReleaseTime(protocol.Parameters{})).Seconds())
	}
	// An operator signs a header only after it has received the signatures of the previous one.
	if parameters.RoundDuration < parameters.MaxMessageDelay {
		return fmt.Errorf("round_duration %v is less than max_message_delay %v, so rounds could close faster than they are published",
			parameters.RoundDuration, parameters.MaxMessageDelay)
	}
	return nil
}
