package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// startTwoHandovers returns three networks, of which the first has published id.
func startTwoHandovers(t *testing.T) (first, second, third *apitest.Cluster, id protocol.SubmissionID) {
	t.Parallel()
	first = apitest.Start(t, 3, apitest.WithOpenRound(7))
	id = addSubmission(first, 1)
	second = first.StartSuccessor(t, apitest.WithOpenRound(7))
	third = second.StartSuccessor(t)
	first.SendHandover(t, third)
	return first, second, third, id
}

func TestFileOfTheMiddleNetworkOutlastsItsOperators(t *testing.T) {
	first, second, third, id := startTwoHandovers(t)
	mirror := t.TempDir()
	os.WriteFile(filepath.Join(mirror, wire.MirrorNetworkFile), first.Encode(), 0o644)
	third.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody(wire.FormatPredecessorURL("", first.ID), func([]byte) []byte { return nil })})
	second.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody(wire.FormatPredecessorURL("", first.ID), func([]byte) []byte { return nil })})
	expectLookup(t, newClient(t, second, client.Options{Mirror: mirror}), id, wire.StatusPublished, first.ID)

	third.SetFaults(apitest.Faults{})
	for _, ended := range []*apitest.Cluster{first, second} {
		ended.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	}
	c := newClient(t, second, client.Options{Successors: []*protocol.Network{third.Network.Network}})
	if _, err := c.SubmitOnce(t.Context(), client.Job{StateDirectory: t.TempDir(), Payloads: testnet.GeneratePayloads(1), IssuerKey: third.IssuerKey}); err != nil {
		t.Error(err)
	}
}

func TestURLsThatAreReusedTwiceLeadToTheLastNetwork(t *testing.T) {
	first, second, third, _ := startTwoHandovers(t)
	replacement := api.New(third.Servers[0].Config)
	for _, ended := range []*apitest.Cluster{first, second} {
		ended.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			replacement.ServeHTTP(writer, request)
		}})
	}
	if open, err := newClient(t, first, client.Options{}).FindOpenNetwork(t.Context()); err != nil || open.Network().ID != third.ID {
		t.Errorf("error %v, expected the third network", err)
	}
}
