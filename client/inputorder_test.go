package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Callers search the list, so an unsorted one would make a published submission look expired.
func TestUnsortedInputIDsAreRefusedDespiteTheirRoot(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	transcript := cluster.PublishRound()
	header, sorted := transcript.Header.Header, transcript.Files[protocol.InputsFile]
	unsorted := slices.Concat(sorted[protocol.SubmissionIDSize:], sorted[:protocol.SubmissionIDSize])
	header.InputRoot = roundrecord.ComputeRoot(unsorted, protocol.SubmissionIDSize)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1/inputs", func([]byte) []byte { return unsorted })})
	_, err := newClient(t, cluster, client.Options{}).GetOperator(1).GetInputIDs(t.Context(), header)
	if !errors.Is(err, client.ErrInvalidResponse) || !strings.Contains(err.Error(), "not strictly ascending") {
		t.Errorf("error %v, expected an invalid response that names the order", err)
	}
}
