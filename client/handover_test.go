package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

func TestHandoverOutlivesTheOldOperators(t *testing.T) {
	t.Parallel()
	first := apitest.Start(t, 3, apitest.WithOpenRound(6))
	second := first.StartSuccessor(t)
	third := second.StartSuccessor(t)
	first.SendHandover(t, third)
	// The timeout is below that of a stalled request.
	ctx, cancel := context.WithTimeout(t.Context(), 19*time.Second)
	defer cancel()
	expectThird := func(found *client.Client, err error) {
		t.Helper()
		if err != nil || found.Network().ID != third.ID {
			t.Errorf("error %v, expected the third network", err)
		}
	}
	options := client.Options{Successors: []*protocol.Network{third.Network.Network, second.Network.Network}}
	for _, intercept := range []apitest.Interceptor{apitest.DropConnection, apitest.HoldRequest} {
		first.SetFaults(apitest.Faults{Intercept: intercept})
		second.SetFaults(apitest.Faults{Intercept: intercept})
		expectThird(newClient(t, first, options).FindOpenNetwork(ctx))
	}

	// A client with only the old file finds the successor if that has taken over the old URLs.
	replacement := api.New(third.Servers[0].Config)
	second.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		replacement.ServeHTTP(writer, request)
	}})
	third.PublishRound()
	expectThird(newClient(t, second, client.Options{}).FindOpenNetwork(ctx))

	third.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest})
	expectThird(newClient(t, first, options).FindNetwork(ctx, third.ID))
}

func TestListedSuccessorTakesNoSubmissionsWithoutAProof(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	unapproved := apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) { proposal.Predecessor = cluster.ID })
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	_, err := newClient(t, cluster, client.Options{Successors: []*protocol.Network{unapproved.Network.Network}}).FindOpenNetwork(t.Context())
	expectError(t, err, client.ErrUnreachable, "")
}
