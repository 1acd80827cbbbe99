// Package apitest serves the real HTTP API on loopback sockets over an in-memory
// network whose rounds a test publishes by hand, and lets the test make any
// operator fail or give false answers. Only tests may import it.
package apitest

import (
	"bytes"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// RoundDuration is so long that the open round does not change during a test.
const RoundDuration = time.Hour

// Cluster is a network whose operators share one history.
type Cluster struct {
	*testnet.Network
	// Servers[i] is operator i+1 of the network file. The operators that join follow.
	Servers []*Server

	successorPath string

	mutex         sync.Mutex
	batches       []testnet.Batch // Those that no round has published yet.
	rounds        []publishedRound
	rotations     []*testnet.Network // The results of AdoptKey and ChangeRoster.
	keyLossRound  uint64             // Set by LoseKey.
	roundAdded    chan struct{}      // Closed and replaced at each publication.
	evidence      []roundrecord.Evidence
	evidenceFiles map[protocol.Hash][]byte
}

type publishedRound struct {
	transcript *testnet.Transcript
	files      fstest.MapFS
	rosters    *protocol.Network // It knows the changes up to this round.
}

// Interceptor answers an operator's requests. honest is the operator's API.
type Interceptor func(writer http.ResponseWriter, request *http.Request, honest http.Handler)

// Faults says how an operator deviates. The zero value is a healthy operator.
type Faults struct {
	Intercept Interceptor
	// Refusal is the answer to every submission.
	Refusal *wire.Problem
	// TranscriptError is the result of opening any transcript file.
	TranscriptError error
	// Transcript replaces the files of every transcript.
	Transcript fstest.MapFS
	State      wire.State
	IsMixing   bool
}

// Server is one operator.
type Server struct {
	URL string
	// Config has the operator's Backend, for tests that start a server of their own.
	Config api.Config
	// RequestCount counts all requests, intercepted or not.
	RequestCount atomic.Int64

	identityKey protocol.PublicKey
	honest      http.Handler
	faults      atomic.Pointer[Faults]
}

// SetFaults replaces the operator's faults.
func (s *Server) SetFaults(faults Faults) { s.faults.Store(&faults) }

// Scope is the part of testing.TB that an example can implement too.
type Scope interface {
	Cleanup(func())
	TempDir() string
}

// Start serves a new network until the test ends. Each option can change its proposal.
func Start(t Scope, operatorCount int, options ...func(*protocol.NetworkProposal)) *Cluster {
	c := &Cluster{successorPath: filepath.Join(t.TempDir(), "successor.json"), roundAdded: make(chan struct{}), evidenceFiles: map[protocol.Hash][]byte{}}
	var httpServers []*httptest.Server
	c.Network = testnet.New(operatorCount, func(proposal *protocol.NetworkProposal) {
		proposal.RoundDuration = RoundDuration
		for i := range proposal.Operators {
			httpServers = append(httpServers, nil)
			httpServers[i], proposal.Operators[i].APIURL = newListener()
		}
		for _, applyOption := range options {
			applyOption(proposal)
		}
	})
	for i, httpServer := range httpServers {
		c.startServer(t, httpServer, c.Operators[i])
	}
	return c
}

// newListener returns a server that has its port and is not started yet.
func newListener() (_ *httptest.Server, url string) {
	httpServer := httptest.NewUnstartedServer(nil)
	return httpServer, "http://" + httpServer.Listener.Addr().String()
}

// startServer serves the API of operator on httpServer, and appends it to c.Servers.
func (c *Cluster) startServer(t Scope, httpServer *httptest.Server, operator protocol.Operator) {
	server := &Server{URL: operator.APIURL, identityKey: operator.IdentityKey}
	server.Config = api.Config{Network: c.Network.Network, Backend: &backend{c, server},
		SuccessorPath: c.successorPath, PredecessorDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	server.SetFaults(Faults{})
	server.honest = api.New(server.Config)
	httpServer.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		server.RequestCount.Add(1)
		if intercept := server.faults.Load().Intercept; intercept != nil {
			intercept(writer, request, server.honest)
		} else {
			server.honest.ServeHTTP(writer, request)
		}
	})
	httpServer.Start()
	t.Cleanup(func() {
		httpServer.CloseClientConnections()
		httpServer.Close()
	})
	c.Servers = append(c.Servers, server)
}

// WithOpenRound is an option of Start that moves genesis back so that round is open.
func WithOpenRound(round int) func(*protocol.NetworkProposal) {
	return func(proposal *protocol.NetworkProposal) {
		proposal.GenesisTime = proposal.GenesisTime.Add(-time.Duration(round-1) * RoundDuration)
	}
}

// SetFaults replaces the faults of the given operators, or of all if none is given.
func (c *Cluster) SetFaults(faults Faults, operators ...int) {
	if len(operators) == 0 {
		operators = testnet.ListOperators(len(c.Servers))
	}
	for _, operator := range operators {
		c.Servers[operator-1].SetFaults(faults)
	}
}

// AddSubmissions stores submissions with one label as a batch, without checking them.
func (c *Cluster) AddSubmissions(submissions []*protocol.Submission) []protocol.Receipt {
	signers := c.FindKey(submissions[0].Label())
	batch := signers.NewBatch(1, submissions)
	c.mutex.Lock()
	c.batches = append(c.batches, batch)
	c.mutex.Unlock()
	return signers.NewReceipts(batch)
}

// PublishRound mixes and publishes the next round, with the stored submissions that its label allows.
func (c *Cluster) PublishRound(amendments ...protocol.Amendment) *testnet.Transcript {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.publishRound(amendments, nil)
}

// publishRound passes the header to proveChange, if that is set. It requires c.mutex.
func (c *Cluster) publishRound(
	amendments []protocol.Amendment, proveChange func(protocol.SignedHeader) *testnet.Network,
) *testnet.Transcript {
	number := uint64(len(c.rounds) + 1)
	signers := c.findKey(number)
	plan := testnet.RoundPlan{Shufflers: testnet.ListOperators(signers.Quorum()), IsKeyLost: number == c.keyLossRound}
	if number > 1 {
		plan.Previous = c.rounds[number-2].transcript
	}
	for _, amendment := range amendments {
		if !amendment.IsRosterKey() {
			amendment = signers.ApproveAmendment(amendment)
		}
		plan.Amendments = append(plan.Amendments, amendment)
	}
	var later []testnet.Batch
	for _, batch := range c.batches {
		if label := batch.Header.Label; label > number {
			later = append(later, batch)
		} else if label+1 >= number {
			plan.Batches = append(plan.Batches, batch)
		}
	}
	transcript := signers.NewTranscript(plan)
	c.batches, c.rounds = later, append(c.rounds, publishedRound{transcript: transcript, files: transcript.Publish()})
	if proveChange != nil {
		proveChange(transcript.Header)
	}
	c.proveLatestRoster(transcript.Header)
	c.rounds[number-1].rosters = c.getRosters()
	close(c.roundAdded)
	c.roundAdded = make(chan struct{})
	return transcript
}

// StartSuccessor publishes a closing amendment and all remaining rounds, of which
// there are protocol.AmendmentDelay+2, and returns the successor that it names.
func (c *Cluster) StartSuccessor(t testing.TB, options ...func(*protocol.NetworkProposal)) *Cluster {
	successor := Start(t, c.OperatorCount(), append(options, func(proposal *protocol.NetworkProposal) { proposal.Predecessor = c.ID })...)
	if err := os.WriteFile(c.successorPath, successor.Encode(), 0o644); err != nil {
		t.Fatal(err)
	}
	finalRound := uint64(len(c.rounds)) + 1 + protocol.AmendmentDelay
	c.PublishRound(protocol.Amendment{FinalRound: finalRound, Successor: successor.ID})
	for range protocol.AmendmentDelay + 1 {
		c.PublishRound()
	}
	c.SendHandover(t, successor)
	return successor
}

// SendHandover gives the proof of the cluster's handover to the operators of a later network.
func (c *Cluster) SendHandover(t testing.TB, recipient *Cluster) {
	last := c.rounds[len(c.rounds)-1].transcript
	handover, err := api.NewHandover(last.Configuration.WithNetwork(c.getRosters()), last.Header)
	if err != nil {
		t.Fatal(err)
	}
	for _, server := range recipient.Servers {
		response := httptest.NewRecorder()
		server.honest.ServeHTTP(response, httptest.NewRequest(http.MethodPut, wire.FormatPredecessorURL(server.URL, c.ID), bytes.NewReader(handover.Text)))
		if response.Code != http.StatusNoContent {
			t.Fatalf("the handover was refused: %s", response.Body)
		}
	}
}

// DropConnection is an Interceptor for an operator that dies.
func DropConnection(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// DropReply is an Interceptor for an operator that dies after it has served the request.
func DropReply(_ http.ResponseWriter, request *http.Request, honest http.Handler) {
	honest.ServeHTTP(httptest.NewRecorder(), request)
	panic(http.ErrAbortHandler)
}

// HoldRequest is an Interceptor for a frozen operator.
func HoldRequest(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
	<-request.Context().Done()
}

// RewriteBody returns an Interceptor that alters the response bodies for the paths that match pattern.
func RewriteBody(pattern string, rewrite func(body []byte) []byte) Interceptor {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if isMatch, _ := filepath.Match(pattern, request.URL.Path); !isMatch {
			honest.ServeHTTP(writer, request)
			return
		}
		request.Header.Del("Accept-Encoding")
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		maps.Copy(writer.Header(), recorder.Header())
		writer.Header().Del("Content-Length")
		writer.WriteHeader(recorder.Code)
		writer.Write(rewrite(recorder.Body.Bytes()))
	}
}
