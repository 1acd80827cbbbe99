package clustertest

import (
	"fmt"
	"os"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/verify"
)

// FormatURL returns the URL of a formatted path in the API of operator.
func (c *Cluster) FormatURL(operator int, pathFormat string, arguments ...any) string {
	return c.GetOperator(operator).APIURL + fmt.Sprintf(pathFormat, arguments...)
}

// GetStatus returns the status of operator.
func (c *Cluster) GetStatus(operator int) *wire.Status {
	c.T.Helper()
	status, err := c.Client.GetOperator(operator).GetStatus(c.T.Context())
	c.RequireSuccess(err)
	return status
}

// WaitForRound returns the round number once operator serves it.
func (c *Cluster) WaitForRound(operator int, number uint64) (round *wire.Round) {
	c.T.Helper()
	ctx := c.NewContext()
	c.WaitUntil(func() (err error) {
		round, err = c.Client.GetOperator(operator).WaitForRound(ctx, number)
		return err
	})
	return round
}

// VerifyTranscript waits until operator's transcript of round can be exported, and verifies it.
func (c *Cluster) VerifyTranscript(operator int, round uint64) {
	c.T.Helper()
	c.WaitForRound(operator, round)
	c.VerifyTranscriptAt(operator, round)
}

// VerifyTranscriptAt is VerifyTranscript for any operator of the cluster, whatever its index in the latest roster.
func (c *Cluster) VerifyTranscriptAt(operator int, round uint64) {
	c.T.Helper()
	ctx, directory := c.NewContext(), c.T.TempDir()
	c.WaitUntil(func() error {
		_, err := c.Client.Transcripts().ExportURL(ctx, c.FormatURL(operator, "/v1/rounds/%d/transcript", round), directory, client.ExportOptions{})
		return err
	})
	_, err := verify.Transcript(ctx, c.Network, os.DirFS(directory))
	c.RequireSuccess(err)
}
