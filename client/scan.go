package client

import (
	"bytes"
	"context"
	"fmt"

	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/protocol"
)

// ScanVerifiedRound makes the checks of GetVerifiedOutputs, but its memory does not grow with the round: it passes the
// round's lists to each of scans, concurrently, as soon as they are downloaded and while the proofs are still being verified.
// So nothing that a scan does may take effect unless ScanVerifiedRound returns nil. A scan can be called again after it has
// failed, and is not called for an empty round. With Options.SignaturesOnly, the lists are held in memory.
func (c *Client) ScanVerifiedRound(ctx context.Context, header protocol.Header, scans ...transcript.Scan) error {
	if header.InputCount == 0 {
		return nil
	} else if c.checksOnlySignatures() {
		return c.scanSignedLists(ctx, header, scans)
	}
	configuration, err := c.transcripts.ScanVerifiedRound(ctx, header, scans)
	if err != nil {
		return fmt.Errorf("cannot verify and store the outputs of round %d: %w", header.Round, err)
	}
	return c.checkTrustedIssuers(configuration, header.Round)
}

func (c *Client) scanSignedLists(ctx context.Context, header protocol.Header, scans []transcript.Scan) error {
	inputIDs, err := c.GetInputIDs(ctx, header)
	if err != nil {
		return err
	}
	payloads, err := c.GetOutputs(ctx, header)
	if err != nil {
		return err
	}
	var inputs []byte
	for _, id := range inputIDs {
		inputs = id.AppendTo(inputs)
	}
	for _, scan := range scans {
		var lists transcript.Lists
		if !scan.OmitsInputs {
			lists.Inputs = bytes.NewReader(inputs)
		}
		if !scan.OmitsOutputs {
			lists.Outputs = bytes.NewReader(bytes.Join(payloads, nil))
		}
		if err := scan.Read(ctx, lists); err != nil {
			return err
		}
	}
	return nil
}
