package client_test

import (
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestInvalidTranscriptOfASlowOperatorIsReported(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	round := publishSubmissions(cluster, 1, 3)
	c := newClient(t, cluster, client.Options{})
	transcript := requireValue(c.Transcripts().VerifyRound(t.Context(), round.Header.Header, client.ExportOptions{Operator: 1}))
	defer transcript.Close()
	cluster.SetFaults(apitest.Faults{Transcript: cluster.ForgeShuffle(round), Intercept: apitest.RewriteBody("/v1/rounds/1/transcript/manifest.json", func(body []byte) []byte {
		time.Sleep(700 * time.Millisecond)
		return body
	})}, 3)
	if rejections, err := c.Transcripts().VerifyOtherTranscripts(t.Context(), transcript.Report); len(rejections) != 1 || err != nil {
		t.Errorf("rejections %v and error %v, expected one rejection", rejections, err)
	}
}
