package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/knownbug"
)

func TestFollowerWaitsForTheSuccessorAtItsStart(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(7))
	successor := cluster.StartSuccessor(t)
	publishSubmissions(successor, 1, 1)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
	c := newClient(t, cluster, client.Options{AllowAnyIssuer: true, OnRetry: func(error) { cluster.SetFaults(apitest.Faults{}) }})
	if err := followToFirstOutput(t, c, newOutputID(successor, 1, 0)); err != nil {
		t.Error(err)
	}
}

func TestOneClaimThatFilesArePrunedEndsNoFollower(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	publishSubmissions(cluster, 1, 1)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if !strings.HasSuffix(request.URL.Path, ".bin") {
			honest.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", wire.ProblemContentType)
		writer.WriteHeader(http.StatusGone)
		writer.Write([]byte(`{"code":"pruned"}`))
	}}, 1)
	c := newClient(t, cluster, client.Options{OnRetry: func(error) { cluster.SetFaults(apitest.Faults{}, 2, 3) }})
	if err := followToFirstOutput(t, c, newOutputID(cluster, 1, 0)); err != nil {
		t.Error(err)
	}
}

func TestFollowerFindsABranchThatPublishesLater(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(4))
	fork := cluster.Fork(3)
	cluster.PublishRound()
	err := newClient(t, cluster, client.Options{}).FollowRounds(t.Context(), 1, func(_ *client.Client, round *wire.Round) error {
		if round.Round > 1 {
			return errStopFollowing
		}
		publishSubmissions(fork, 1, 1)
		cluster.PublishRound()
		return nil
	})
	if _, isFork := errors.AsType[*client.ForkError](err); !isFork {
		t.Errorf("error %v, expected a fork before round 2", err)
	}
}

func TestResumedFollowerFindsAFork(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	submissions := cluster.GenerateSubmissions(1, 1)
	cluster.AddSubmissions(submissions)
	last := requireValue(newClient(t, cluster, client.Options{}).GetVerifiedOutputs(t.Context(), cluster.PublishRound().Header.Header))[0]
	resumeAfterFork := func(last client.Output, hasOtherOutput bool) error {
		fork := cluster.Fork(1, 2, 3)
		if hasOtherOutput {
			addSubmission(fork, 1)
		}
		fork.PublishRound()
		fork.AddSubmissions(submissions)
		fork.PublishRound()
		return newClient(t, cluster, client.Options{}).FollowOutputsAfter(t.Context(), last, func([]client.Output) error { return errStopFollowing })
	}
	expectError(t, resumeAfterFork(last, true), client.ErrUnknownOutput, last.HeaderHash.String())
	withoutHash := client.Output{OutputID: last.OutputID}
	expectError(t, resumeAfterFork(withoutHash, false), client.ErrUnknownOutput, "0 outputs")

	var violation error
	if resumeAfterFork(withoutHash, true) == errStopFollowing {
		violation = errors.New("a cursor without a header hash delivered the payload a second time")
	}
	knownbug.ExpectFailure(t, "outputs-after-repeats-across-fork", violation)
}
