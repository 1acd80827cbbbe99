package clustertest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/protocol"
)

// maxRunningGenerators leaves rounds without load while that many are unfinished,
// so that a machine too slow for short rounds still catches up.
const maxRunningGenerators = 4

// LossMessage is what an operator logs when it finds its data lost.
const LossMessage = "the data directory counts as lost"

// NewWorkload returns light, uneven load with exact copies, up to each cutoff.
func NewWorkload() loadgen.Workload {
	return loadgen.Workload{BaseRate: 6, BurstRate: 36, BurstDuration: 500 * time.Millisecond, BatchSize: 3, BusyEntries: []int{1, 3}, BusyShare: 0.3, CopyShare: 0.3}
}

// Load is one load generator for each round, so that it lasts as long as a test needs.
type Load struct {
	cluster               *Cluster
	stop                  context.CancelFunc
	stopped               chan struct{}
	generators            errgroup.Group
	histories             []*bytes.Buffer
	firstRound, nextRound uint64
	issuerKey             ed25519.PrivateKey
}

// StartLoad sends workload in every round from the next one, until Finish.
func (c *Cluster) StartLoad(workload loadgen.Workload) *Load {
	return c.StartIssuerLoad(workload, c.IssuerKey, protocol.MaxRound)
}

// StartIssuerLoad is StartLoad with issuerKey, and with no label above finalRound.
func (c *Cluster) StartIssuerLoad(workload loadgen.Workload, issuerKey ed25519.PrivateKey, finalRound uint64) *Load {
	ctx, stop := context.WithCancel(c.T.Context())
	l := &Load{cluster: c, issuerKey: issuerKey, stop: stop, stopped: make(chan struct{}), nextRound: c.Client.GetOpenRound() + 1}
	l.firstRound = l.nextRound - 1
	l.generators.SetLimit(maxRunningGenerators)
	go func() {
		defer close(l.stopped)
		for ctx.Err() == nil && l.nextRound <= finalRound {
			l.startGenerator(workload)
			select {
			case <-time.After(time.Until(c.Network.Cutoff(l.nextRound-1)) - c.Network.RoundDuration/8):
			case <-ctx.Done():
			}
		}
	}()
	c.T.Cleanup(func() {
		<-l.stopped
		l.generators.Wait()
	})
	return l
}

func (l *Load) startGenerator(workload loadgen.Workload) {
	history := new(bytes.Buffer)
	entries, _ := l.cluster.ListEntries() // A test may have deleted a worker's directory.
	config := loadgen.Config{
		Entries: entries,
		Network: l.cluster.Network, IssuerKey: l.issuerKey, Workload: workload,
		FirstRound: l.nextRound, RoundCount: 1, Seed: l.nextRound, Timeout: 2 * Timeout, History: history,
	}
	l.nextRound++
	if l.generators.TryGo(func() error {
		recorded, err := loadgen.Run(l.cluster.T.Context(), config)
		if err == nil {
			recorded.Close()
		}
		if history.Len() == 0 && l.cluster.Client.GetOpenRound() > config.FirstRound {
			return nil // This process was not scheduled until the round had closed.
		}
		return err
	}) {
		l.histories = append(l.histories, history)
	}
}

// recordRound adds a round that no generator has recorded to history, as operators serve it.
func (c *Cluster) recordRound(history *loadgen.History, number uint64, operators []int) {
	c.T.Helper()
	// An operator that has lost its disk since then reports a later time.
	certifiedAt := time.Now()
	rounds := map[int]*wire.Round{}
	for _, operator := range operators {
		if rounds[operator] = c.WaitForRound(operator, number); rounds[operator].PublishedAt.Before(certifiedAt) {
			certifiedAt = rounds[operator].PublishedAt
		}
	}
	for _, operator := range operators {
		isFromOperator := func(record loadgen.PublicationRecord) bool { return record.Operator == operator }
		if slices.ContainsFunc(history.Publications[number], isFromOperator) {
			continue
		}
		round := rounds[operator]
		record := loadgen.PublicationRecord{Operator: operator, Header: round.Header, Shufflers: round.Shufflers, ObservedAt: round.PublishedAt}
		if bytes.Contains(c.ReadLog(operator), []byte(LossMessage)) {
			record.ObservedAt = certifiedAt
		}
		// For the same reason, this record makes no claim about the order.
		if i := slices.IndexFunc(history.Publications[number-1], isFromOperator); i >= 0 {
			record.PublishedAt = history.Publications[number-1][i].PublishedAt
		}
		history.Publications[number] = append(history.Publications[number], record)
	}
	header := history.Publications[number][0].Header
	ids, err := c.Client.GetInputIDs(c.NewContext(), header)
	c.RequireSuccess(err)
	outputs, err := c.Client.GetOutputs(c.NewContext(), header)
	c.RequireSuccess(err)
	contents := loadgen.ContentsRecord{Round: number, InputIDs: ids}
	for _, output := range outputs {
		contents.OutputHashes = append(contents.OutputHashes, sha256.Sum256(output))
	}
	history.AddContents(contents)
}

// Finish ends the load, and checks its history and otherRequests against package loadgen's promises.
// Every running operator must then serve the last round and hold no evidence.
func (l *Load) Finish(otherRequests ...loadgen.RequestRecord) loadgen.Report {
	c := l.cluster
	c.T.Helper()
	l.stop()
	<-l.stopped
	c.RequireSuccess(l.generators.Wait())
	history := loadgen.NewHistory(c.Network)
	defer history.Close()
	for _, part := range l.histories {
		if part.Len() > 0 {
			c.RequireSuccess(history.MergeFile(part))
		}
	}
	var running []int
	for _, operator := range c.Network.Operators {
		if process := c.GetProcess(operator.Index); process != nil && !process.HasExited() {
			running = append(running, operator.Index)
		}
	}
	// The round after the last label counts too: it could repeat an output.
	for round := l.firstRound; round <= l.nextRound; round++ {
		if !history.HasContents(round) {
			c.recordRound(history, round, running)
		}
	}
	c.RequireSuccess(loadgen.UpdateConfiguration(c.NewContext(), c.Client, history.Publications[l.nextRound][0].Header))
	history.Configuration = c.Client.Configuration()
	for _, request := range otherRequests {
		history.AddRequest(request)
	}
	report, err := history.Check(c.NewContext(), loadgen.PublicationDeadline)
	c.RequireSuccess(err)
	var maxDelaySeconds float64
	for _, round := range report.Rounds {
		if delay := round.CutoffToPublishSeconds; delay != nil {
			maxDelaySeconds = max(maxDelaySeconds, *delay)
		}
	}
	c.T.Logf("%d rounds, each published within %.1f s; outcomes %v, of copies %v", len(report.Rounds), maxDelaySeconds, report.Outcomes, report.CopyOutcomes)
	for _, violation := range report.Violations {
		c.T.Errorf("%s: %s", violation.Promise, violation.Detail)
	}
	if report.Outcomes[loadgen.OutcomeReceipt] == 0 {
		c.T.Error("no submission got a receipt")
	}
	for _, operator := range running {
		c.WaitForRound(operator, l.nextRound)
		if status := c.GetStatus(operator); status.EvidenceCount > 0 || status.State == wire.StateHalted {
			c.T.Errorf("operator %d is %s and holds %d proofs of misbehaviour", operator, status.State, status.EvidenceCount)
		}
	}
	_, _, err = c.Client.CompareRound(c.NewContext(), l.nextRound)
	c.RequireSuccess(err)
	return report
}
