package verify

import (
	"context"
	"io/fs"

	"petrel.example/petrel/protocol"
)

// TranscriptInPasses is Transcript with about two IDs in each pass over the batches.
func TranscriptInPasses(ctx context.Context, network *protocol.Network, directory fs.FS) (*Report, error) {
	c := newTranscriptCheck(network, directory)
	c.sampling = idSampling{stride: 2, samplesPerPass: 1}
	return c.checkWhole(ctx)
}
