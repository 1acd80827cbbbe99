package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/protocol"
)

// CheckTrustedIssuers applies Options.TrustedIssuers to a round whose outputs are read without its
// transcript. The client must hold the amendments up to round, as it does for a round of FollowRounds.
func (c *Client) CheckTrustedIssuers(round uint64) error {
	return c.checkTrustedIssuers(c.Configuration(), round)
}

// ErrUntrustedIssuer means that a round can have inputs that none of Options.TrustedIssuers authorized.
var ErrUntrustedIssuer = errors.New("untrusted issuer")

// GetVerifiedOutputs returns the outputs of the round of header, once every proof
// in a transcript of that round has been verified. So each output is the payload of
// a submission that an issuer signed, and Options.TrustedIssuers limits who that can
// be. header must be verified, as the header of a round from this package is.
//
// The transcript comes from Options.Mirror if that soon delivers a valid one, and otherwise
// from the operators, as in VerifyRound. With Options.SignaturesOnly, the outputs
// are checked only against header.
func (c *Client) GetVerifiedOutputs(ctx context.Context, header protocol.Header) ([]Output, error) {
	if header.InputCount == 0 {
		return nil, nil
	} else if c.checksOnlySignatures() {
		payloads, err := c.GetOutputs(ctx, header)
		return NewOutputs(header, payloads), err
	}
	verified, err := c.transcripts.FetchVerifiedOutputs(ctx, header)
	if err != nil {
		return nil, fmt.Errorf("cannot verify the outputs of round %d: %w", header.Round, err)
	} else if err := c.checkTrustedIssuers(verified.Configuration, header.Round); err != nil {
		return nil, err
	}
	return NewOutputs(header, apiclient.SplitPayloads(verified.Records)), nil
}

// checksOnlySignatures is false with Options.TrustedIssuers, because only the transcript proves the issuers.
func (c *Client) checksOnlySignatures() bool {
	return c.options.SignaturesOnly && len(c.options.TrustedIssuers) == 0
}

// checkTrustedIssuers applies Options.TrustedIssuers to both labels that round can publish.
func (c *Client) checkTrustedIssuers(configuration *protocol.Configuration, round uint64) error {
	if len(c.options.TrustedIssuers) == 0 {
		return nil
	} else if c.network.OpenAdmission {
		return fmt.Errorf("%w: network %s has open admission", ErrUntrustedIssuer, c.network.ID)
	}
	for _, issuer := range slices.Concat(configuration.Settings(round-1).Issuers,
		configuration.Settings(round).Issuers) {
		if !slices.Contains(c.options.TrustedIssuers, issuer) {
			return fmt.Errorf("%w %s in round %d of network %s: trust it only if you know its owner",
				ErrUntrustedIssuer, issuer, round, c.network.ID)
		}
	}
	return nil
}
