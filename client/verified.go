package client

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// GetVerifiedOutputs returns the outputs of the round of header, once every proof
// in a transcript of that round has been verified. Signatures alone, such as those
// of stolen identity keys, therefore cannot create an output. header must be
// verified, as the header of a round from this package is.
//
// The transcript comes from Options.Mirror if that has a valid one, and otherwise
// from the operators. It is held in os.TempDir during the call. With
// Options.SignaturesOnly, the outputs are checked only against header.
func (c *Client) GetVerifiedOutputs(ctx context.Context, header protocol.Header) ([]Output, error) {
	if header.InputCount == 0 {
		return nil, nil
	} else if c.options.SignaturesOnly {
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
		if err == nil || ctx.Err() != nil {
			return outputs, err
		}
		c.reportRetry(fmt.Errorf("the mirror has no valid transcript of round %d, so the operators are asked: %w", header.Round, err))
	}
	if _, err := c.ExportVerified(ctx, header, directory, ExportOptions{IsTemporary: true, OnRejection: c.reportRetry}); err != nil {
		return nil, fmt.Errorf("no valid transcript proves the outputs of round %d: %w", header.Round, err)
	}
	return readOutputs(header, directory)
}

// readMirroredOutputs downloads into directory, unless the mirror is a directory itself.
func (c *Client) readMirroredOutputs(ctx context.Context, header protocol.Header, directory string) ([]Output, error) {
	if location := wire.FormatRoundLocation(c.options.Mirror, header.Round); !wire.IsURL(location) {
		directory = location
	} else if _, err := c.ExportURL(ctx, location, directory, ExportOptions{IsTemporary: true}); err != nil {
		return nil, err
	}
	if _, err := c.verifyTranscript(ctx, header, directory); err != nil {
		return nil, err
	}
	return readOutputs(header, directory)
}

// readOutputs checks the file again, because a mirror's directory can change after its verification.
func readOutputs(header protocol.Header, directory string) ([]Output, error) {
	records, err := os.ReadFile(filepath.Join(directory, protocol.OutputsFile))
	if err == nil {
		err = checkRecords(records, protocol.PayloadSize, header.InputCount, header.OutputRoot)
	}
	if err != nil {
		return nil, err
	}
	return NewOutputs(header, splitPayloads(records)), nil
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
