package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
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
		writeProblem(writer, wire.CodePruned)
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
	resumeAfterFork := func(last client.Output, hasOtherOutput bool, options client.Options) error {
		fork := cluster.Fork(1, 2, 3)
		if hasOtherOutput {
			addSubmission(fork, 1)
		}
		fork.PublishRound()
		fork.AddSubmissions(submissions)
		fork.PublishRound()
		return newClient(t, cluster, options).FollowOutputsAfter(t.Context(), last, func([]client.Output) error { return errStopFollowing })
	}
	expectError(t, resumeAfterFork(last, true, client.Options{}), client.ErrUnknownOutput, last.HeaderHash.String())
	withoutHash := client.Output{OutputID: last.OutputID}
	expectError(t, resumeAfterFork(withoutHash, false, client.Options{AllowMissingHeaderHash: true}), client.ErrUnknownOutput, "0 outputs")
	expectError(t, resumeAfterFork(withoutHash, true, client.Options{}), client.ErrMissingHeaderHash, "FollowOutputsAfter")
	expectError(t, followToFirstOutput(t, newClient(t, cluster, client.Options{}), last.Next()), client.ErrMissingHeaderHash, "")
}

func TestSlowClockKeepsNoFollowerAtAStaleOperator(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/status", func(status *wire.Status) { status.Time = status.Time.Add(2 * apitest.RoundDuration) })})
	cluster.Fork(1)
	cluster.PublishRound()
	cluster.PublishRound()
	if _, err := newClient(t, cluster, client.Options{}).WaitForRound(newTimeoutContext(t), 2); err != nil {
		t.Error(err)
	}
}

func TestOneRefusalDoesNotDisableTheMirrorOfAnEndedNetwork(t *testing.T) {
	t.Parallel()
	cluster, mirror := apitest.Start(t, 3), t.TempDir()
	last := cluster.PublishRound(protocol.Amendment{FinalRound: 1 + protocol.AmendmentDelay})
	os.CopyFS(wire.FormatRoundLocation(mirror, 1), last.Publish())
	for range protocol.AmendmentDelay + 1 {
		last = cluster.PublishRound()
	}
	proof := requireValue(json.Marshal(wire.Amendments{Amendments: last.Configuration.Amendments(1), Header: &last.Header}))
	os.WriteFile(filepath.Join(mirror, wire.MirrorAmendmentsFile), proof, 0o644)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	for _, code := range []wire.Code{wire.CodeInternal, wire.CodeRecovering, wire.CodeNotFound} {
		cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { writeProblem(writer, code) }}, 1)
		if _, err := newClient(t, cluster, client.Options{Mirror: mirror, RetryTimeout: time.Millisecond}).GetRound(t.Context(), 1); err != nil {
			t.Errorf("refusal %s: %v", code, err)
		}
	}
}

func writeProblem(writer http.ResponseWriter, code wire.Code) {
	problem := wire.NewProblem(code, "a false refusal")
	writer.Header().Set("Content-Type", wire.ProblemContentType)
	writer.WriteHeader(problem.Status)
	json.NewEncoder(writer).Encode(problem)
}

func TestDamagedFilesAtEveryOperatorEndNoFollower(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	publishSubmissions(cluster, 1, 1)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1/transcript/"+protocol.OutputsFile, func(body []byte) []byte { return make([]byte, len(body)) })})
	hasRetried := false
	c := newClient(t, cluster, client.Options{OnRetry: func(err error) {
		if hasRetried = errors.Is(err, client.ErrInvalidResponse); hasRetried {
			cluster.SetFaults(apitest.Faults{})
		}
	}})
	if err := followToFirstOutput(t, c, newOutputID(cluster, 1, 0)); err != nil || !hasRetried {
		t.Errorf("error %v after a retry: %t, expected the output after a retry", err, hasRetried)
	}
}

func TestWaitForARoundAfterTheNetworksEnd(t *testing.T) {
	t.Parallel()
	const round = 2*protocol.AmendmentDelay + 3
	for name, waitForRound := range map[string]func(*testing.T, *client.Client){
		"FollowRounds": func(t *testing.T, c *client.Client) {
			if err := c.FollowRounds(newTimeoutContext(t), round, func(*client.Client, *wire.Round) error { return errStopFollowing }); err != nil {
				t.Error(err)
			}
		},
		"LookupInNetwork": func(t *testing.T, c *client.Client) {
			if results, err := c.LookupInNetwork(newTimeoutContext(t), []protocol.SubmissionID{{Label: round}}, true); err != nil || results[0].Status != wire.StatusExpired {
				t.Errorf("results %v and error %v, expected an expiry", results, err)
			}
		},
		"WaitForRound": func(t *testing.T, c *client.Client) {
			if _, err := c.WaitForRound(newTimeoutContext(t), round); client.GetProblemCode(err) != wire.CodeNotFound {
				t.Errorf("error %v, expected %s", err, wire.CodeNotFound)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := apitest.Start(t, 3)
			endNetwork := sync.OnceFunc(func() {
				cluster.PublishRound(protocol.Amendment{FinalRound: 1 + protocol.AmendmentDelay})
				for range protocol.AmendmentDelay + 1 {
					cluster.PublishRound()
				}
			})
			cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Query().Has("wait") {
					endNetwork()
				}
				honest.ServeHTTP(writer, request)
			}})
			waitForRound(t, newClient(t, cluster, client.Options{RetryTimeout: time.Second}))
		})
	}
}

func TestCursorAfterTheEndOfTheNetworkIsRefused(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	cluster.PublishRound(protocol.Amendment{FinalRound: 1 + protocol.AmendmentDelay})
	for range protocol.AmendmentDelay + 1 {
		cluster.PublishRound()
	}
	last := client.Output{OutputID: newOutputID(cluster, 100, 0), HeaderHash: protocol.Hash{1}}
	err := newClient(t, cluster, client.Options{}).FollowOutputsAfter(t.Context(), last, func([]client.Output) error { return errStopFollowing })
	expectError(t, err, client.ErrUnknownOutput, "ended before round 100")
}
