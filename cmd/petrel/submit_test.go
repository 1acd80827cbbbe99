package main

import (
	"encoding/base64"
	"fmt"
	"testing"
)

func TestSubmitNamesTheLinesOfAnEarlierInput(t *testing.T) {
	_, s := startMockNetwork(t)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	first, second := generatePayloadLines(3), generatePayloadLines(1)
	s.runCommand(first+second, "submit KEY").expectExit(0)
	edited := first + generatePayloadLines(1) + "\n" + second
	s.runCommand(edited, "submit KEY").expectExit(exitUsage, "lines 1-3, 6. Nothing was sent")
	s.runCommand(edited, "submit --again KEY").expectExit(0)
}

func TestSubmitPrintsAPublicationThatHasNoReceipt(t *testing.T) {
	cluster, s := startMockNetwork(t)
	submissions := cluster.GenerateSubmissions(1, 1)
	id := cluster.AddSubmissions(submissions)[0].SubmissionID
	cluster.PublishRound()
	cluster.PublishRound()
	output := s.runCommand(base64.StdEncoding.EncodeToString(submissions[0][:]), "submit --encrypted --wait STATE").
		expectExit(0, fmt.Sprintf(`{"submission_id":"%s","published_round":1}`, id))
	s.runCommand(output, "receipt verify").expectExit(exitFailure, "a publication without a receipt")
}
