package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// ErrUntrustedIssuer means that a round can have inputs that none of Options.TrustedIssuers authorized.
var ErrUntrustedIssuer = errors.New("untrusted issuer")

// GetVerifiedOutputs returns the outputs of the round of header, once every proof
// in a transcript of that round has been verified. So each output is the payload of
// a submission that an issuer signed, and Options.TrustedIssuers limits who that can
// be. header must be verified, as the header of a round from this package is.
//
// The transcript comes from Options.Mirror if that has a valid one, and otherwise
// from the operators. It is held in os.TempDir during the call. With
// Options.SignaturesOnly, the outputs are checked only against header.
func (c *Client) GetVerifiedOutputs(ctx context.Context, header protocol.Header) ([]Output, error) {
	if header.InputCount == 0 {
		return nil, nil
	} else if c.options.SignaturesOnly && len(c.options.TrustedIssuers) == 0 {
		payloads, err := c.GetOutputs(ctx, header)
		return NewOutputs(header, payloads), err
	}
	directory, err := os.MkdirTemp("", "petrel-outputs-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if c.options.Mirror != "" {
		outputs, err := c.readMirroredOutputs(ctx, header, filepath.Join(directory, "mirror"))
		if err == nil || errors.Is(err, ErrUntrustedIssuer) || ctx.Err() != nil {
			return outputs, err
		}
		c.reportRetry(fmt.Errorf("the mirror has no valid transcript of round %d, so the operators are asked: %w", header.Round, err))
	}
	report, err := c.ExportVerified(ctx, header, directory, ExportOptions{IsTemporary: true, OnRejection: c.reportRetry})
	if err != nil {
		return nil, fmt.Errorf("no valid transcript proves the outputs of round %d: %w", header.Round, err)
	}
	return c.readOutputs(report, directory)
}

// readMirroredOutputs verifies a private copy in directory. The verifier reads each file
// several times, so whoever can write to a mirror could otherwise change it in between.
func (c *Client) readMirroredOutputs(ctx context.Context, header protocol.Header, directory string) (_ []Output, err error) {
	if location := wire.FormatRoundLocation(c.options.Mirror, header.Round); wire.IsURL(location) {
		_, err = c.ExportURL(ctx, location, directory, ExportOptions{IsTemporary: true})
	} else {
		// The wrapper hides fs.ReadLinkFS, so that a symbolic link is refused and not recreated.
		err = os.CopyFS(directory, struct{ fs.FS }{os.DirFS(location)})
	}
	if err != nil {
		return nil, err
	}
	report, err := c.verifyTranscript(ctx, header, directory)
	if err != nil {
		return nil, err
	}
	return c.readOutputs(report, directory)
}

// readOutputs returns the outputs of the transcript in directory, which report describes.
func (c *Client) readOutputs(report *verify.Report, directory string) ([]Output, error) {
	header := report.Header.Header
	if err := c.checkTrustedIssuers(report.Configuration, header.Round); err != nil {
		return nil, err
	}
	records, err := os.ReadFile(filepath.Join(directory, protocol.OutputsFile))
	if err == nil {
		err = checkRecords(records, protocol.PayloadSize, header.InputCount, header.OutputRoot)
	}
	if err != nil {
		return nil, err
	}
	return NewOutputs(header, splitPayloads(records)), nil
}

// checkTrustedIssuers applies Options.TrustedIssuers to both labels that round can publish.
func (c *Client) checkTrustedIssuers(configuration *protocol.Configuration, round uint64) error {
	if len(c.options.TrustedIssuers) == 0 {
		return nil
	} else if c.network.OpenAdmission {
		return fmt.Errorf("%w: network %s has open admission", ErrUntrustedIssuer, c.network.ID)
	}
	for _, issuer := range slices.Concat(configuration.Settings(round-1).Issuers, configuration.Settings(round).Issuers) {
		if !slices.Contains(c.options.TrustedIssuers, issuer) {
			return fmt.Errorf("%w %s in round %d of network %s: trust it only if you know its owner", ErrUntrustedIssuer, issuer, round, c.network.ID)
		}
	}
	return nil
}

// verifyTranscript checks that directory holds a valid transcript with exactly header.
func (c *Client) verifyTranscript(ctx context.Context, header protocol.Header, directory string) (*verify.Report, error) {
	report, err := verify.Transcript(ctx, c.network, os.DirFS(directory))
	if err != nil {
		return nil, err
	}
	if c.headers.addHeader(report.Header); report.Header.Header != header {
		return nil, errOtherHeader
	}
	return report, c.headers.getFork()
}

// ExportVerified is Export for the round of a verified header, followed by
// verify.Transcript. If a transcript is invalid it takes another operator's, so
// that no minority can corrupt or stop the caller. If a quorum serves only invalid
// ones, the error is a *verify.Failure, on which RetryDuringOutage gives up.
func (c *Client) ExportVerified(ctx context.Context, header protocol.Header, directory string, options ExportOptions) (report *verify.Report, err error) {
	_, err = c.exportFirstAccepted(ctx, header, directory, options, func() (err error) {
		report, err = c.verifyTranscript(ctx, header, directory)
		return err
	})
	return report, cmp.Or(c.headers.getFork(), err)
}
