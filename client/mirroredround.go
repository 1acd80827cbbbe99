package client

import (
	"context"

	"petrel.example/petrel/client/wire"
)

// GetMirroredRound returns the verified header of round number from Options.Mirror, and asks
// no operator. A mirror shows a round only once it has the complete transcript.
func (c *Client) GetMirroredRound(ctx context.Context, number uint64) (*wire.Round, error) {
	return c.readMirroredRound(ctx, number)
}
