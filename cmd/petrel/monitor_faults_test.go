package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/tool/monitor"
	"petrel.example/petrel/protocol"
)

// runMonitorUntilVerified runs a standing monitor, and fails unless it verifies round before an attempt can time out.
func runMonitorUntilVerified(t *testing.T, cluster *apitest.Cluster, round uint64) {
	errVerified := errors.New("the round is verified")
	auditor := cryptotest.Must(monitor.Open(cluster.Network.Network, monitor.Options{
		StateDirectory: t.TempDir(), OverdueAfter: time.Hour, PollInterval: 50 * time.Millisecond, HandleRetry: func(error) {},
		HandleEvent: func(event monitor.Event) error {
			if event.Kind == monitor.EventVerified && event.Round == round {
				return errVerified
			}
			return nil
		}}))
	defer auditor.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	if err := auditor.Run(ctx); !errors.Is(err, errVerified) {
		t.Errorf("round %d is not verified: %v", round, err)
	}
}

func TestOnlyHolderOfAPrunedRoundDoesNotStopTheMonitor(t *testing.T) {
	t.Parallel()
	cluster, _ := startMockNetwork(t)
	cluster.PublishRound()
	pruneRoundsBefore(cluster, 2)
	publishRound := sync.OnceValue(func() any { return cluster.PublishRound() })
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if isWithheld, _ := path.Match("/v1/rounds/1/transcript/*.bin", request.URL.Path); isWithheld {
			publishRound()
			apitest.HoldRequest(writer, request, honest)
		}
		honest.ServeHTTP(writer, request)
	}}, 3)
	runMonitorUntilVerified(t, cluster, 2)
}

func TestPrunedRoundsAndAFrozenOperatorDelayNoLaterRound(t *testing.T) {
	t.Parallel()
	cluster, _ := startMockNetwork(t)
	publishEmptyRounds(cluster, 33)
	pruneRoundsBefore(cluster, 33)
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.Contains(request.URL.Path, "/transcript/") {
			apitest.HoldRequest(writer, request, honest)
		}
		honest.ServeHTTP(writer, request)
	}}, 3)
	runMonitorUntilVerified(t, cluster, 33)
}

func TestMonitorVerifiesARoundThatOnlyAMinorityStillHolds(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	cluster.SetFaults(apitest.Faults{Intercept: refuseTranscriptsAsPruned}, 1, 2)
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 1")
}

func TestMonitorReportsTheInvalidTranscriptOfOneOperator(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.SetFaults(apitest.Faults{Transcript: cluster.ForgeShuffle(cluster.PublishRound())}, 3)
	events := decodeJSONLines[monitor.Event](t, s.runCommand("", monitorOnce).expectExit(exitFailure, `"class":"shuffle_proof"`))
	if last := events[len(events)-1]; last.Kind != monitor.EventVerified {
		t.Errorf("the last event is %s, expected verified", last.Kind)
	}
}

// stopMonitorAtFirstVerdict runs a monitor, and interrupts it before it checks other transcripts.
func stopMonitorAtFirstVerdict(t *testing.T, cluster *apitest.Cluster, statePath string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	auditor := cryptotest.Must(monitor.Open(cluster.Network.Network, monitor.Options{
		StateDirectory: statePath, OverdueAfter: time.Hour, PollInterval: time.Second, StopAtLatest: true, HandleRetry: func(error) {},
		HandleEvent: func(event monitor.Event) error {
			if event.Kind == monitor.EventVerified {
				cancel()
			}
			return nil
		}}))
	err := auditor.Run(ctx)
	if auditor.Close(); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected %v", err, context.Canceled)
	}
}

func TestVerifiedRoundStaysVerifiedAfterAStopAndPruning(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	stopMonitorAtFirstVerdict(t, cluster, s.statePath)
	cluster.SetFaults(apitest.Faults{Intercept: refuseTranscriptsAsPruned})
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "")
}

func TestInvalidEventOfARepeatedRoundIsFollowedByVerified(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	forged := cluster.ForgeShuffle(cluster.PublishRound())
	stopMonitorAtFirstVerdict(t, cluster, s.statePath)
	cluster.SetFaults(apitest.Faults{Transcript: forged})
	s.runCommand("", monitorOnce).expectExit(exitFailure, `"class":"shuffle_proof"`)
	cluster.SetFaults(apitest.Faults{})
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 1")
}

func TestMonitorChecksOtherTranscriptsAfterARestart(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	forged := cluster.ForgeShuffle(cluster.PublishRound())
	stopMonitorAtFirstVerdict(t, cluster, s.statePath)
	cluster.SetFaults(apitest.Faults{Transcript: forged}, 3)
	s.runCommand("", monitorOnce).expectExit(exitFailure, `"class":"shuffle_proof"`)
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "")
}

// exhaustedTransport fails as a process without free file descriptors does.
type exhaustedTransport struct{}

func (exhaustedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, syscall.EMFILE
}

func TestMonitorReportsNoOverdueRoundAfterTheEndOrALocalFailure(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(9))
	cluster.PublishRound(protocol.Amendment{FinalRound: 4})
	publishEmptyRounds(cluster, 4)
	expectEvents(t, s.runCommand("", monitorOnce+"--from 5").expectExit(0), "amendment 1, verified 5")

	auditor := cryptotest.Must(monitor.Open(cluster.Network.Network, monitor.Options{
		StateDirectory: t.TempDir(), OverdueAfter: time.Minute, PollInterval: time.Second, StopAtLatest: true, Client: client.Options{Transport: exhaustedTransport{}},
		HandleEvent: func(event monitor.Event) error { return errors.New("unexpected event " + string(event.Kind)) }}))
	defer auditor.Close()
	if err := auditor.Run(t.Context()); !errors.Is(err, monitor.ErrLocalFailure) {
		t.Errorf("error %v, expected %v", err, monitor.ErrLocalFailure)
	}
}

func TestMonitorComparesItsHeadersAfterTheLossOfItsStateFile(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	s.runCommand("", monitorOnce+"--from 5000").expectExit(exitUsage, "open round")
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 1")
	os.Remove(filepath.Join(s.statePath, "monitor.json"))
	publishEmptyRounds(cluster.Fork(1, 2, 3), 3)
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitFailure), "fork 1")
}

func TestMonitorReportsARevokedIssuerThatTheSuccessorAdmits(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t, func(proposal *protocol.NetworkProposal) {
		issuer, _ := testnet.GenerateSigningKey()
		proposal.Issuers = append(proposal.Issuers, issuer)
	})
	successor := apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) {
		proposal.Predecessor, proposal.Issuers = cluster.ID, cluster.Issuers
	})
	commandLine := monitorOnce + "--successor " + s.writeFile(string(successor.Encode()))
	cluster.PublishRound(protocol.Amendment{FinalRound: 9, Successor: successor.ID})
	expectEvents(t, s.runCommand("", commandLine).expectExit(0), "amendment 1, verified 1")
	cluster.PublishRound(protocol.Amendment{RevokeIssuers: cluster.Issuers[:1]})
	expectEvents(t, s.runCommand("", commandLine).expectExit(0, `"added_issuers":["`+cluster.Issuers[0].String()), "amendment 2, amendment 1, verified 2")
}

func TestMonitorTakesTheFileOfASuccessorThatItHasNotReached(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	s.runCommand("", monitorOnce).expectExit(0)
	unnamed := apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) { proposal.Predecessor = cluster.ID })
	s.networkPath = s.writeFile(string(unnamed.Encode()))
	s.runCommand("", monitorOnce).expectExit(exitUnchecked, "names it as the successor")

	successor := cluster.StartSuccessor(t)
	successor.PublishRound()
	s.networkPath = s.writeFile(string(successor.Encode()))
	s.runCommand("", monitorOnce+"--from 4").expectExit(exitUsage, "open round")
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "amendment 1, amendment 1, verified 1, verified 2, verified 3, verified 4, verified 5, verified 1")
}

func TestLowerFirstRoundMakesTheMonitorVerifySkippedRounds(t *testing.T) {
	t.Parallel()
	for _, hasState := range []bool{false, true} {
		cluster, s := startMockNetwork(t, apitest.WithOpenRound(4))
		if hasState {
			s.runCommand("", monitorOnce).expectExit(exitOverdue)
		}
		publishEmptyRounds(cluster, 3)
		expectEvents(t, s.runCommand("", monitorOnce+"--from 3").expectExit(0), "verified 3")
		expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "")
		expectEvents(t, s.runCommand("", monitorOnce+"--from 2").expectExit(0), "verified 2, verified 3")
		expectEvents(t, s.runCommand("", monitorOnce+"--from 2").expectExit(0), "")
	}
}

func TestMonitorFindsAForkAmongHeadersThatItCannotSave(t *testing.T) {
	t.Parallel()
	cluster, directory := apitest.Start(t, 3), t.TempDir()
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	errForkReported := errors.New("the fork is reported")
	rewriteRound := sync.OnceFunc(func() { publishEmptyRounds(cluster.Fork(1, 2, 3), 2) })
	ctx, cancel := context.WithTimeoutCause(t.Context(), 50*time.Second, errors.New("no fork is reported"))
	defer cancel()
	auditor := cryptotest.Must(monitor.Open(cluster.Network.Network, monitor.Options{
		StateDirectory: directory, OverdueAfter: time.Hour, PollInterval: 50 * time.Millisecond, HandleRetry: func(error) { rewriteRound() },
		HandleEvent: func(event monitor.Event) error {
			if event.Kind == monitor.EventFork {
				return errForkReported
			}
			return nil
		}}))
	defer auditor.Close()
	os.RemoveAll(filepath.Join(directory, cluster.ID.String())) // Each write of a header fails, as on a full disk.
	if err := auditor.Run(ctx); !errors.Is(err, errForkReported) {
		t.Errorf("error %v, expected the report of a fork", err)
	}
}

func TestNewMonitorVerifiesTheLatestRoundBeforeALongHistory(t *testing.T) {
	t.Parallel()
	const roundCount = 140
	cluster, s := startMockNetwork(t)
	publishEmptyRounds(cluster, roundCount)
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		round := roundCount
		if fmt.Sscanf(request.URL.Path, "/v1/rounds/%d", &round); round < roundCount {
			<-request.Context().Done()
		} else {
			honest.ServeHTTP(writer, request)
		}
	}})
	runMonitorUntilVerified(t, cluster, roundCount)

	cluster.SetFaults(apitest.Faults{})
	expected := fmt.Sprint("verified ", roundCount)
	for round := range roundCount - 1 {
		expected += fmt.Sprint(", verified ", round+1)
	}
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), expected)
}
