// Package loadgen sends open-loop, uneven load to a network through package
// client, records what it sent and got back, and checks that history against the
// promises of docs/security.md:
//
//   - P1: a submission with a receipt is published exactly once.
//   - P2: the outputs are the decryption of the inputs.
//   - P3: all operators publish the same rounds, in order.
//   - P4: a round is published within 180 s of its cutoff.
//   - P5: a quorum shuffles each round before it is decrypted.
//   - P6: a receipt before the cutoff is in that round, and no list is below the minimum.
package loadgen

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/internal/platform/descriptors"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

const (
	maxRoundCount = 100_000
	// maxRunningRequests bounds sockets, and maxRunningSubmissions memory. A request
	// that waits for a limit still counts its latency from its scheduled time.
	maxRunningRequests    = 16384
	maxRunningSubmissions = 1 << 16
)

// Config describes one generator's run.
type Config struct {
	Network *protocol.Network
	// IssuerKey may be nil under open admission.
	IssuerKey ed25519.PrivateKey
	Workload  Workload
	// Entries, if set, receive the submissions for their operators.
	Entries Entries
	// FirstRound is the first label. With 0, it is the first round whose load starts
	// late enough to be encrypted in advance.
	FirstRound uint64
	RoundCount int
	// Seed determines the send times and the entries, but not the payloads.
	Seed uint64
	// Timeout is how long after the last cutoff the run waits for publication,
	// and how long a download may make no progress.
	Timeout time.Duration
	// History receives the history as JSON Lines, and Progress lines of text. Both may be nil.
	History, Progress io.Writer
}

// Validate checks the ranges of the fields.
func (c Config) Validate() error {
	if c.Timeout <= 0 {
		return fmt.Errorf("timeout %v is not positive", c.Timeout)
	}
	if openRound := c.Network.OpenRound(time.Now()); c.FirstRound != 0 && c.FirstRound < openRound {
		return fmt.Errorf("first round %d has closed: round %d is open", c.FirstRound, openRound)
	}
	return cmp.Or(validateRounds(max(c.FirstRound, 1), c.RoundCount), c.Workload.Validate(c.Network))
}

func validateRounds(firstRound uint64, roundCount int) error {
	if firstRound < 1 || firstRound > protocol.MaxRound-maxRoundCount {
		return fmt.Errorf("first round %d is out of range", firstRound)
	}
	if roundCount < 1 || roundCount > maxRoundCount {
		return fmt.Errorf("round count %d is outside 1 to %d", roundCount, maxRoundCount)
	}
	return nil
}

type generator struct {
	Config
	recorder
	// clients[i] starts its requests at operator i. clients[0] encrypts and reads.
	clients []*client.Client
	// roster and httpClient download the lists of rounds.
	roster     *failover.Roster
	httpClient *http.Client

	lookupTargets lookupTargets
	// publishedRound is the highest round that an operator has served.
	publishedRound atomic.Uint64
}

// Run sends the load, waits for its publication and returns the history. Refusals
// and missing rounds are not errors: History.Check reports on them. The caller closes the history.
func Run(ctx context.Context, config Config) (*History, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	descriptors.GrowTable()
	config.Progress = cmp.Or(config.Progress, io.Discard)
	transport := config.Entries.NewTransport(config.Network)
	g := &generator{Config: config, httpClient: fetch.NewHTTPClient(transport)}
	defer g.httpClient.CloseIdleConnections()
	g.history, g.clients = NewHistory(config.Network), []*client.Client{client.New(config.Network, client.Options{Transport: transport})}
	g.roster = failover.NewRosters(netview.New(config.Network), g.httpClient,
		failover.Options{HedgeDelay: client.DefaultHedgeDelay, RetryTimeout: client.DefaultRetryTimeout}).
		NewAnonymous(config.Network.OperatorCount(), config.Network.Quorum())
	if config.History != nil {
		g.output = bufio.NewWriterSize(config.History, 1<<18)
	}
	for _, operator := range config.Network.Operators {
		options := client.Options{PreferredEntries: []int{operator.Index}, Transport: transport}
		g.clients = append(g.clients, client.New(config.Network, options))
	}
	err := g.runRounds(ctx)
	if err = errors.Join(err, g.flush()); err != nil {
		g.history.Close()
		return nil, err
	}
	return g.history, nil
}

func (g *generator) runRounds(ctx context.Context) (err error) {
	random := rand.New(rand.NewPCG(g.Seed, 0))
	if g.FirstRound == 0 {
		if g.FirstRound, err = g.chooseFirstRound(ctx, g.Workload.drawSchedule(g.Network, random)); err != nil {
			return err
		}
	}
	lastRound := g.FirstRound + uint64(g.RoundCount) - 1
	runID := fmt.Sprintf("%016x", rand.Uint64()) // Generators can share a seed.
	g.recordLine(line{Run: &RunRecord{historyVersion, g.Network.ID, g.FirstRound, g.RoundCount, runID}})
	g.printProgress("Loading rounds %d to %d. The first cutoff is in %v.", g.FirstRound, lastRound, time.Until(g.Network.Cutoff(g.FirstRound)).Round(time.Second))

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, operator := range g.Network.Operators {
		background.Go(func() { g.watchOperator(ctx, operator.Index) })
	}
	// The unbuffered channel keeps encryption one round ahead of sending.
	loads := make(chan roundLoad)
	background.Go(func() {
		defer close(loads)
		for label := g.FirstRound; label <= lastRound; label++ {
			load, err := g.encryptLoad(ctx, label, g.Workload.drawSchedule(g.Network, random))
			if err != nil {
				cancel(err)
				return
			}
			if len(load.schedule) > 0 {
				if delay := time.Since(g.Network.Cutoff(label - 1).Add(load.schedule[0].offset)); delay > 0 {
					g.printProgress("Round %d: encryption ended %v after the first send was due. The latencies include this delay.", label, delay.Round(time.Millisecond))
				}
			}
			loads <- load
		}
	})
	sentLoads := make(chan sentLoad, g.RoundCount)
	background.Go(func() {
		var requests errgroup.Group
		requests.SetLimit(g.getRequestLimit())
		for load := range loads {
			sent, err := g.sendLoad(ctx, load, &requests)
			if err != nil {
				cancel(err)
			}
			sentLoads <- sent
		}
		close(sentLoads)
		requests.Wait() // Failures are in the history.
	})
	return g.collectResults(ctx, sentLoads, lastRound)
}

// getRequestLimit leaves a third of the transport's connections for hedges, lookups and idle ones. Without
// that slack, a generator with a backlog closes a connection and opens another for every request.
func (g *generator) getRequestLimit() int {
	return max(1, min(maxRunningRequests, maxRunningSubmissions/g.Workload.BatchSize, descriptors.GetLimit()/2))
}

func (g *generator) printProgress(format string, arguments ...any) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	fmt.Fprintf(g.Progress, format+"\n", arguments...)
}

// sendLoad starts each request at its scheduled time, whether or not earlier ones have finished.
func (g *generator) sendLoad(ctx context.Context, load roundLoad, requests *errgroup.Group) (sentLoad, error) {
	defer load.file.Close()
	sent, reader := sentLoad{load.label, new(sync.WaitGroup), new(latencyTimeline)}, load.openReader()
	var warmUp sync.WaitGroup
	defer warmUp.Wait()
	warmUp.Go(func() { g.openConnections(ctx, load.label) })
	var maxLag, limitedTime time.Duration
	for _, request := range load.schedule {
		prepared := make([]preparedSubmission, request.count)
		if _, err := io.ReadFull(reader, getBytes(prepared)); err != nil {
			return sent, fmt.Errorf("read the submissions of round %d from TMPDIR: %w", load.label, err)
		}
		scheduledAt := g.Network.Cutoff(load.label - 1).Add(request.offset)
		if retry.Sleep(ctx, time.Until(scheduledAt)) != nil {
			return sent, nil
		}
		for index, entry := range []uint16{request.entry, request.copyEntry} {
			if entry != 0 {
				sent.requests.Add(1)
				send := func() error {
					defer sent.requests.Done()
					g.sendRequest(ctx, RequestRecord{Entry: int(entry), IsCopy: index > 0, ScheduledAt: scheduledAt}, prepared)
					sent.timeline.addRequest(g.Network.RoundDuration-request.offset, time.Since(scheduledAt))
					return nil
				}
				if !requests.TryGo(send) {
					waitStart := time.Now()
					requests.Go(send)
					limitedTime += time.Since(waitStart)
				}
			}
		}
		maxLag = max(maxLag, time.Since(scheduledAt))
	}
	g.printProgress("Round %d: sent %d submissions, at most %v behind schedule.",
		load.label, countScheduled(load.schedule), maxLag.Round(time.Millisecond))
	if limitedTime > 0 {
		g.printProgress("Round %d: sending waited %v for replies, at the limit of %d requests in progress.",
			load.label, limitedTime.Round(time.Millisecond), g.getRequestLimit())
	}
	return sent, nil
}

func (g *generator) sendRequest(ctx context.Context, record RequestRecord, prepared []preparedSubmission) {
	submissions := make([]*protocol.Submission, len(prepared))
	for i := range prepared {
		submissions[i] = &prepared[i].submission
	}
	results := g.submitToEntry(ctx, record.Entry, submissions)
	record.CompletedAt = time.Now()
	for i, result := range results {
		outcome := OutcomeReceipt
		if result.Err != nil {
			outcome = cmp.Or(string(client.GetProblemCode(result.Err)), OutcomeNoResponse)
		} else if g.Workload.LookupRate > 0 {
			g.lookupTargets.addID(result.ID)
		}
		record.Submissions = append(record.Submissions, SubmissionRecord{result.ID, prepared[i].payloadHash, outcome})
	}
	g.recordLine(line{Request: &record})
}

func (g *generator) submitToEntry(ctx context.Context, entry int, submissions []*protocol.Submission) []client.Result {
	var responses []wire.SubmitResult
	var err error
	endpoint := g.clients[0].GetRoundOperator(submissions[0].Label(), entry)
	switch sender, isBatch := g.clients[entry], g.Workload.BatchSize > 1; {
	case endpoint == nil: // checkRosterSize ends the run.
		err = protocol.ErrUnknownOperator
	case g.Workload.IsSingleAttempt && isBatch:
		responses, err = endpoint.SubmitBatch(ctx, submissions)
	case g.Workload.IsSingleAttempt:
		_, err = endpoint.Submit(ctx, submissions[0])
	case isBatch:
		return sender.SubmitAll(ctx, submissions)
	default:
		_, err = sender.Submit(ctx, submissions[0])
	}
	results := make([]client.Result, len(submissions))
	for i, submission := range submissions {
		results[i] = client.Result{ID: submission.ID(g.Network.ID), Err: err}
		if responses != nil && responses[i].Problem != nil {
			results[i].Err = responses[i].Problem
		}
	}
	return results
}
