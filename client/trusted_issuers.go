package client

// CheckTrustedIssuers applies Options.TrustedIssuers to a round whose outputs are read without its
// transcript. The client must hold the amendments up to round, as it does for a round of FollowRounds.
func (c *Client) CheckTrustedIssuers(round uint64) error {
	return c.checkTrustedIssuers(c.Configuration(), round)
}
