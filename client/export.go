package client

import (
	"context"

	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/protocol"
)

// ExportOptions tunes the download of a transcript.
type ExportOptions = transcript.ExportOptions

// Transcripts returns the part of the client that downloads and verifies transcripts and evidence.
func (c *Client) Transcripts() *transcript.Fetcher { return c.transcripts }

// Export downloads the transcript of a published round into directory, taking
// pieces in parallel from all operators that hold them. Every file is checked
// against one operator's signed manifest. The proofs are checked only to choose among
// transcripts that no quorum holds, so pass the result to package verify.
//
// The manifest is written last, and a repeated call keeps the files that are intact.
// The error is fs.ErrExist if directory has another round's manifest, or if the call
// would replace a file that no export has written.
func (c *Client) Export(
	ctx context.Context, number uint64, directory string, options ExportOptions,
) (protocol.Manifest, error) {
	return c.transcripts.Export(ctx, number, directory, options)
}

// CheckMirroredRound returns nil if Options.Mirror has the signed header and manifest of round number, and
// each file of that manifest at its full size. It asks no operator, and does not hash those files.
func (c *Client) CheckMirroredRound(ctx context.Context, number uint64) error {
	return c.transcripts.CheckMirroredRound(ctx, number)
}
