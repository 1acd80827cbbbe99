package publish

import (
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Inputs is a round's decided input set.
type Inputs struct {
	Decision         roundrecord.Decision
	PreviousDecision *roundrecord.Decision // Nil unless the input set depends on it.
	Root             protocol.Hash
	Count            int
	// IsKeyLost says that the set is empty, because the key of its round is given up.
	IsKeyLost bool
	// JointKey has the commitments of the round's key, unless that is the first.
	JointKey protocol.JointKey
}

// ComputeLostKeyDigest returns what stands for the decided value in the input set of a round whose key is lost.
func ComputeLostKeyDigest(previousRoot protocol.Hash) protocol.Hash {
	return canonical.NewEncoder("petrel/v1/lost-key").Append32(previousRoot).Sum()
}

// Draft is the part of a transcript that is known before the cascade ends.
type Draft struct {
	Round uint64
	Inputs
	// Previous is the header of Round-1, and zero in round 1.
	Previous protocol.SignedHeader
	// Amendments holds all amendments adopted through Round.
	Amendments []protocol.AdoptedAmendment
}

// GetDigest returns the digest under which the shell has built the input set.
func (d Draft) GetDigest() protocol.Hash {
	if d.IsKeyLost {
		return ComputeLostKeyDigest(d.Previous.InputRoot)
	}
	return d.Decision.Value.Digest()
}

// PrepareTranscript is a job without a result. It lets the shell write Draft
// while the cascade runs.
type PrepareTranscript struct{ Draft }

// WriteTranscript is the job of syncing the whole transcript of Header, except
// for the header's signatures. Its result is TranscriptWritten.
type WriteTranscript struct {
	Draft
	Header protocol.Header
}

// TranscriptWritten is the result of WriteTranscript. The job is repeated if Err is set.
type TranscriptWritten struct {
	Round uint64
	Err   error
}

// PublishRounds is the job of syncing and serving consecutive headers. The archive fetches
// those before them that it lacks in the background. The job
// succeeds only once the input IDs and outputs of the last one are on disk, from
// this operator's transcript or from a peer. Its result is RoundsPublished.
type PublishRounds struct {
	Headers []protocol.SignedHeader
}

// RoundsPublished is the result of PublishRounds. The job is repeated if Err is set.
type RoundsPublished struct {
	Round uint64 // The round of the last header.
	Err   error
}

// ReadHeaders is the job of reading published headers for a peer that is behind.
// Its result is HeadersRead.
type ReadHeaders struct {
	Peer                  int
	FirstRound, LastRound uint64
}

// HeadersRead is the result of ReadHeaders. Headers starts at FirstRound and
// ends early at a header that cannot be read.
type HeadersRead struct {
	Peer    int
	Headers []protocol.SignedHeader
}
