package floodtest

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/admission"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/internal/service/inputset"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

const (
	maliciousCount = 4
	self           = 9
	// floodedRound is being agreed on, and the round before it is published.
	floodedRound = 3
)

// operator connects the machine and the services with an event loop and a commit loop, as package operator does.
type operator struct {
	testing.TB
	network   *testnet.Network
	store     *store.Store
	intake    *intake.Machine // Used only by steps.
	admission *admission.Service
	inputSets *inputset.Service
	rows      *inputrows.Worker
	steps     chan func()
	built     chan machine.Result
}

// unlimitedStore implements admission.Store.
type unlimitedStore struct{ *store.Store }

func (unlimitedStore) GetFreeBytes(uint64) (uint64, error) { return 1 << 40, nil }

func startOperator(t testing.TB, maxRoundSize int) *operator {
	network := testnet.New(self, func(proposal *protocol.NetworkProposal) {
		proposal.MinRoundSize, proposal.MaxRoundSize = 1, maxRoundSize
	})
	env := &machine.Env{
		Self: self, Network: network.Network, Keys: network.GetKeys(self), Wall: network.Cutoff(floodedRound),
		Configuration: protocol.NewConfiguration(network.Network), ConfiguredLabel: floodedRound - 1 + protocol.AmendmentDelay,
	}
	o := &operator{TB: t, network: network, intake: intake.New(env), steps: make(chan func(), 256), built: make(chan machine.Result, 1)}
	o.store = cryptotest.Must(store.Open(t.TempDir(), store.Options{}))
	bodies := cryptotest.Must(batchstore.NewLocator(o.store))
	o.inputSets = inputset.New(inputset.Config{
		Records: o.store, Bodies: bodies, Deliver: func(result machine.Result) { o.built <- result },
		ExportSubmissions: func(ctx context.Context, list inputrows.ListID, _ int, _ string) (protocol.ManifestEntry, error) {
			return protocol.ManifestEntry{}, cryptotest.Must(o.rows.FindList(list)).WriteSubmissions(ctx, io.Discard)
		},
	})
	coordinator, workers := pool.NewLocalLayouts(t.Context(), pool.Endpoint{Weight: 1})
	o.rows = inputrows.StartWorker(workers[0])
	t.Cleanup(o.rows.Close)
	o.inputSets.SetLayout(coordinator)
	o.admission = cryptotest.Must(admission.New(admission.Config{
		Self: self, Network: network.Network, Signer: env.Keys, Store: unlimitedStore{o.store}, Bodies: bodies, Logger: slog.Default(),
		WaitForSync: func() {
			synced := make(chan struct{})
			o.steps <- func() { env.Start(synced) }
			<-synced
		},
		Deliver: func(result machine.Result) { o.steps <- func() { o.intake.HandleResult(result) } },
	}))
	var loops sync.WaitGroup
	effects := make(chan machine.Effects, 4096)
	loops.Go(func() {
		defer close(effects)
		for step := range o.steps {
			step()
			effects <- env.TakeEffects()
		}
	})
	loops.Go(func() { o.commitEffects(effects) })
	t.Cleanup(func() {
		o.admission.Close()
		close(o.steps)
		loops.Wait()
		o.inputSets.Close()
		o.store.Close()
	})
	o.runStep(func() {
		o.intake.Forget(floodedRound - 1)
		o.intake.SealClosingTips(floodedRound, o.intake.Close(floodedRound), true)
		o.intake.Tick()
		for _, job := range env.TakeEffects().Jobs {
			o.admission.Start(job)
		}
	})
	return o
}

func (o *operator) commitEffects(queue chan machine.Effects) {
	for effects := range queue {
		for range len(queue) {
			next := <-queue
			effects.Writes, effects.Jobs = append(effects.Writes, next.Writes...), append(effects.Jobs, next.Jobs...)
		}
		if err := o.store.Apply(effects.Writes); err != nil {
			o.Error(err)
		}
		for _, job := range effects.Jobs {
			o.admission.Start(job)
			o.inputSets.Start(job)
			if synced, isBarrier := job.(chan struct{}); isBarrier {
				close(synced)
			}
		}
	}
}

func (o *operator) runStep(step func()) {
	isDone := make(chan struct{})
	o.steps <- func() { step(); close(isDone) }
	<-isDone
}

func (o *operator) waitUntilHeld(tips ...roundrecord.Tip) {
	for isHeld, deadline := false, time.Now().Add(time.Minute); !isHeld; time.Sleep(time.Millisecond) {
		if o.runStep(func() { isHeld = o.intake.AreHeld(tips) }); time.Now().After(deadline) {
			o.Errorf("the tips %v are not held", tips)
			return
		}
	}
}
