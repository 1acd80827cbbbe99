package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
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
// The transcript comes from Options.Mirror if that soon delivers a valid one, and otherwise
// from the operators, as in VerifyRound. With Options.SignaturesOnly, the outputs
// are checked only against header.
func (c *Client) GetVerifiedOutputs(ctx context.Context, header protocol.Header) ([]Output, error) {
	if header.InputCount == 0 {
		return nil, nil
	} else if c.options.SignaturesOnly && len(c.options.TrustedIssuers) == 0 {
		payloads, err := c.GetOutputs(ctx, header)
		return NewOutputs(header, payloads), err
	}
	verified, err := c.fetchVerifiedOutputs(ctx, header)
	if err != nil {
		return nil, fmt.Errorf("cannot verify the outputs of round %d: %w", header.Round, err)
	} else if err := c.checkTrustedIssuers(verified.configuration, header.Round); err != nil {
		return nil, err
	}
	return NewOutputs(header, splitPayloads(verified.records)), nil
}

// verifiedOutputs is what GetVerifiedOutputs needs of a valid transcript.
type verifiedOutputs struct {
	records       []byte
	configuration *protocol.Configuration
}

// extractOutputs takes the results of a verification, and closes transcript.
func extractOutputs(transcript *Transcript, err error) (verifiedOutputs, error) {
	if err != nil {
		return verifiedOutputs{}, err
	}
	defer transcript.Close()
	records, err := fs.ReadFile(transcript, protocol.OutputsFile)
	return verifiedOutputs{records, transcript.Configuration}, err
}

// fetchVerifiedOutputs prefers Options.Mirror to the operators.
func (c *Client) fetchVerifiedOutputs(ctx context.Context, header protocol.Header) (verifiedOutputs, error) {
	askOperators := func(ctx context.Context) (verifiedOutputs, error) {
		// Unlike in VerifyRound, files that miss their signed hashes stay an outage: a proxy on the path can cause that at every operator.
		verified, err := extractOutputs(c.verifyDownload(ExportOptions{OnRejection: c.reportRetry}, func(e *export) error { return e.saveAnyOffer(ctx, header) }))
		if err != nil && !IsLocalFailure(err) {
			err = fmt.Errorf("no valid transcript: %w", err)
		}
		return verified, err
	}
	if c.options.Mirror == "" {
		return askOperators(ctx)
	}
	readMirror := func(ctx context.Context) (verifiedOutputs, error) {
		var verified verifiedOutputs
		location, err := c.findOwnMirror(ctx)
		if !errors.Is(err, ErrUnreachable) { // The top directory can hold another network's round of that number.
			verified, err = extractOutputs(c.verifyLocation(ctx, wire.FormatRoundLocation(location, header.Round), &header, ExportOptions{}))
		}
		if err != nil && !IsLocalFailure(err) && ctx.Err() == nil {
			c.reportRetry(fmt.Errorf("the mirror has no valid transcript of round %d, so the operators are asked: %w", header.Round, err))
		}
		return verified, err
	}
	verified, mirrorErr, err := fetchWithFallback(ctx, c.getTranscriptTimeout(header), readMirror, askOperators)
	return verified, combineSourceErrors(err, mirrorErr)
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

// Transcript is a verified transcript, and the fs.FS of its files. They take space in
// os.TempDir but have no name there, so they end with Close or with the process.
type Transcript struct {
	*verify.Report
	files *downloadSet
}

// Open implements fs.FS.
func (t *Transcript) Open(name string) (fs.File, error) { return t.files.Open(name) }

// Close deletes the files.
func (t *Transcript) Close() { t.files.closeFiles() }

// VerifyRound downloads a transcript of the round of a verified header from the operators, and
// runs verify.Transcript on it while it arrives. If a transcript is invalid it takes another
// operator's, so that no minority can corrupt or stop the caller. If a quorum serves only
// invalid ones, the error is a *verify.Failure, on which RetryDuringOutage gives up.
func (c *Client) VerifyRound(ctx context.Context, header protocol.Header, options ExportOptions) (*Transcript, error) {
	return c.verifyDownload(options, func(e *export) error { return e.saveFromOperators(ctx, header) })
}

// VerifyLocation is like VerifyRound for the transcript under a URL or in a directory. It
// contacts no operator. The caller checks that the transcript's round is the expected one.
func (c *Client) VerifyLocation(ctx context.Context, location string, options ExportOptions) (*Transcript, error) {
	return c.verifyLocation(ctx, location, nil, options)
}

func (c *Client) verifyLocation(ctx context.Context, location string, expectedHeader *protocol.Header, options ExportOptions) (*Transcript, error) {
	return c.verifyDownload(options, func(e *export) error {
		e.expectedHeader = expectedHeader
		return e.saveFromLocation(ctx, location)
	})
}

func (c *Client) verifyDownload(options ExportOptions, saveFiles func(*export) error) (*Transcript, error) {
	e := &export{client: c, files: new(downloadSet), options: options, shouldVerify: true}
	err := saveFiles(e)
	if err := cmp.Or(c.headers.getFork(), err); err != nil {
		e.files.closeFiles()
		return nil, err
	}
	return &Transcript{e.report, e.files}, nil
}
