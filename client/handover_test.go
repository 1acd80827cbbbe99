package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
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

// An amendment follows the closing one. A server proves the closing one, and then shows the last header without the later one.
func TestLastHeaderAloneDoesNotEndTheSearchForAmendments(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	closing := cluster.PublishRound(protocol.Amendment{FinalRound: 1 + protocol.AmendmentDelay})
	last := cluster.PublishRound(protocol.Amendment{MaxRoundSize: cluster.MaxRoundSize - 1})
	for range protocol.AmendmentDelay {
		last = cluster.PublishRound()
	}
	c := newClient(t, cluster, client.Options{})
	for _, header := range []protocol.SignedHeader{closing.Header, last.Header} {
		c.AdoptAmendments(&wire.Amendments{Amendments: closing.Configuration.Amendments(1), Header: &header})
	}
	if err := c.RefreshConfiguration(t.Context()); err != nil || c.Configuration().Hash(last.Header.Round) != last.Header.Configuration {
		t.Errorf("%d amendments and error %v, expected 2", len(c.Configuration().Amendments(protocol.MaxRound)), err)
	}
}

// A mirror publishes the amendments that its client has adopted.
func TestAmendmentWithFalseApprovalsIsNotAdopted(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	published := cluster.PublishRound(protocol.Amendment{FinalRound: 9})
	adopted := published.Configuration.Amendments(1)[0]
	adopted.Amendment.Approvals = []protocol.Signature{{Operator: -1}}
	c := newClient(t, cluster, client.Options{})
	err := c.AdoptAmendments(&wire.Amendments{Amendments: []protocol.AdoptedAmendment{adopted}, Header: &published.Header})
	if err == nil || len(c.Configuration().Amendments(1)) != 0 {
		t.Errorf("error %v, expected a refusal", err)
	}
}
