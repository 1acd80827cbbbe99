package loadgen

import (
	"bufio"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// maxRunningLookups bounds sockets. A lookup that waits for it still counts its latency from its scheduled time.
	maxRunningLookups = 4096
	// sampledIDCount is the most IDs of one label that lookups ask for, and sampledLabelCount the most labels.
	sampledIDCount    = 1 << 16
	sampledLabelCount = 16
	// OutcomeInvalid is the outcome of a lookup whose response is malformed or has a false proof.
	OutcomeInvalid = "invalid_response"
)

// LookupRecord is one lookup at one operator.
type LookupRecord struct {
	Entry      int                   `json:"entry"`
	ID         protocol.SubmissionID `json:"id"`
	HasReceipt bool                  `json:"has_receipt"` // Or it is a published input. Otherwise the ID is random.
	// IsDuringRound says that a loaded round was between its cutoff and its publication at ScheduledAt.
	IsDuringRound bool      `json:"during_round,omitempty"`
	ScheduledAt   time.Time `json:"scheduled_at"`
	CompletedAt   time.Time `json:"completed_at"`
	// Outcome is a wire.SubmissionStatus, OutcomeInvalid, OutcomeNoResponse or the code of a refusal.
	Outcome string `json:"outcome"`
}

func (f *findings) addLookup(lookup LookupRecord) {
	addCount(&f.LookupOutcomes, lookup.Outcome, 1)
	latencies := &f.UnprovedLookupLatencies
	status := wire.SubmissionStatus(lookup.Outcome)
	if status == wire.StatusPublished || status == wire.StatusExpired {
		latencies = &f.LookupLatencies
	}
	latencies.addSample(lookup.CompletedAt.Sub(lookup.ScheduledAt))
	if lookup.IsDuringRound && latencies == &f.LookupLatencies {
		f.RoundLookupLatencies.addSample(lookup.CompletedAt.Sub(lookup.ScheduledAt))
	}
	switch {
	case lookup.Outcome == OutcomeInvalid:
		f.Violations.addViolation("P1", "operator %d gave an invalid response to a lookup of %s", lookup.Entry, lookup.ID)
	case lookup.HasReceipt && status == wire.StatusExpired:
		f.Violations.addViolation("P1", "submission %s has a receipt, and a proof that it has expired", lookup.ID)
	case !lookup.HasReceipt && status == wire.StatusPublished:
		f.Violations.addViolation("P1", "submission %s was never sent, and has a proof that it is published", lookup.ID)
	}
}

// lookupTargets is a reservoir sample of the IDs with a receipt, for each recent label. It is safe for concurrent use.
type lookupTargets struct {
	mutex   sync.Mutex
	samples []labelSample // By ascending label.
}

type labelSample struct {
	label        uint64
	receiptCount int
	hashes       []protocol.Hash
}

func (t *lookupTargets) addID(id protocol.SubmissionID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, isFound := t.findLabel(id.Label)
	if !isFound {
		t.samples = slices.Insert(t.samples, index, labelSample{label: id.Label})
	}
	sample := &t.samples[index]
	if sample.receiptCount++; sample.receiptCount <= sampledIDCount {
		sample.hashes = append(sample.hashes, id.Hash)
	} else if replaced := rand.N(sample.receiptCount); replaced < sampledIDCount {
		sample.hashes[replaced] = id.Hash
	}
	t.samples = slices.Delete(t.samples, 0, max(0, len(t.samples)-sampledLabelCount))
}

func (t *lookupTargets) findLabel(label uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.samples, label, func(sample labelSample, label uint64) int {
		return cmp.Compare(sample.label, label)
	})
}

// drawID returns an ID with a receipt from the last loaded round up to publishedRound (80%) or from any
// sampled label (10%). Otherwise, or if there is none, it returns a random ID of any label that has expired.
func (t *lookupTargets) drawID(random *rand.Rand, publishedRound uint64) (id protocol.SubmissionID, hasReceipt bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, _ := t.findLabel(publishedRound + 1)
	switch draw := random.Float64(); {
	case draw < 0.8 && index > 0:
		index--
	case draw >= 0.9 && len(t.samples) > 0:
		index = random.IntN(len(t.samples))
	default:
		id.Label = 1 + random.Uint64N(max(publishedRound, 2)-1)
		cryptorand.Read(id.Hash[:])
		return id, false
	}
	sample := t.samples[index]
	return protocol.SubmissionID{Label: sample.label, Hash: sample.hashes[random.IntN(len(sample.hashes))]}, true
}

// sendLookups starts lookups as a Poisson process from the opening of the first round, or from now if that is
// later, until scheduleContext is done. It then waits for them. Each is one attempt, so the rate stays as given.
func (g *generator) sendLookups(ctx, scheduleContext context.Context) {
	var lookups errgroup.Group
	lookups.SetLimit(maxRunningLookups)
	defer lookups.Wait() // Failures are in the history.
	retry.Sleep(scheduleContext, time.Until(g.Network.Cutoff(g.FirstRound-1)))
	if latest, err := g.clients[0].GetLatestRound(scheduleContext); err == nil {
		g.notePublication(latest.Round)
	}
	var sampling sync.WaitGroup
	defer sampling.Wait()
	sampling.Go(func() {
		if err := g.sampleEarlierRound(scheduleContext); err != nil && scheduleContext.Err() == nil {
			g.printProgress("Lookups have no IDs of a round before round %d: %v.", g.FirstRound, err)
		}
	})
	lastRound := g.FirstRound + uint64(g.RoundCount) - 1
	for random, scheduledAt := rand.New(rand.NewPCG(g.Seed, 1)), time.Now(); ; {
		interval := min(random.ExpFloat64()/g.Workload.LookupRate, (24 * time.Hour).Seconds())
		scheduledAt = scheduledAt.Add(time.Duration(interval * float64(time.Second)))
		if retry.Sleep(scheduleContext, time.Until(scheduledAt)) != nil {
			return
		}
		record := LookupRecord{Entry: int(g.Workload.drawEntry(g.Network, random)), ScheduledAt: scheduledAt.Round(0)}
		publishedRound, closedRound := g.publishedRound.Load(), min(g.Network.OpenRound(scheduledAt)-1, lastRound)
		record.ID, record.HasReceipt = g.lookupTargets.drawID(random, publishedRound)
		record.IsDuringRound = closedRound >= g.FirstRound && closedRound > publishedRound
		lookups.Go(func() error {
			g.sendLookup(ctx, record)
			return nil
		})
	}
}

// sampleEarlierRound adds to the targets the inputs of the last round before FirstRound that has
// any, so that lookups have proofs from a real round during the first loaded one.
func (g *generator) sampleEarlierRound(ctx context.Context) error {
	for number := g.FirstRound - 1; number > 0 && number+sampledLabelCount >= g.FirstRound; number-- {
		round, err := g.clients[0].WaitForRound(ctx, number)
		if err != nil {
			return err
		}
		if g.notePublication(number); round.InputCount == 0 {
			continue
		}
		file, err := g.downloadList(ctx, newInputList(round.Header), &listProgress{report: func() {}})
		if err != nil {
			return err
		}
		defer file.Close()
		reader, encoded := bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64)), make([]byte, protocol.SubmissionIDSize)
		for range round.InputCount {
			if _, err := io.ReadFull(reader, encoded); err != nil {
				return err
			}
			g.lookupTargets.addID(roundrecord.DecodeID(encoded))
		}
		g.printProgress("Lookups now ask for the %d inputs of round %d.", round.InputCount, number)
		break
	}
	return nil
}

func newInputList(header protocol.Header) publishedList {
	return publishedList{fmt.Sprintf("/v1/rounds/%d/inputs", header.Round), protocol.SubmissionIDSize, header.InputCount, header.InputRoot}
}

func (g *generator) sendLookup(ctx context.Context, record LookupRecord) {
	lookup, err := g.clients[0].GetOperator(record.Entry).Lookup(ctx, record.ID)
	record.CompletedAt = time.Now()
	record.Outcome = cmp.Or(string(lookup.Status), string(client.GetProblemCode(err)), OutcomeNoResponse)
	if errors.Is(err, client.ErrInvalidResponse) {
		record.Outcome = OutcomeInvalid
	}
	g.recordLine(line{Lookup: &record})
}

// notePublication raises publishedRound to round.
func (g *generator) notePublication(round uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.publishedRound.Store(max(g.publishedRound.Load(), round))
}
