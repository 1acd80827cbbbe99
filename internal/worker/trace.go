package worker

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/machineusage"
	"petrel.example/petrel/internal/pool"
)

// Both methods take a round. The result is a wire.WorkerTrace in compressed JSON, which keeps the fractions of its times.
const (
	recordTraceMethod pool.Method[uint64, []byte]     = "worker/record-trace"
	finishTraceMethod pool.Method[uint64, pool.Empty] = "worker/finish-trace"
)

// serveTraces lets the coordinator of layout sample this machine.
func serveTraces(layout *pool.Layout, meter machineusage.Meter) {
	var mutex sync.Mutex
	var finishedRound uint64
	finishTraceMethod.Handle(layout.Mux, func(_ context.Context, round uint64) (pool.Empty, error) {
		mutex.Lock()
		defer mutex.Unlock()
		finishedRound = max(finishedRound, round)
		return pool.Empty{}, nil
	})
	recordTraceMethod.Handle(layout.Mux, func(ctx context.Context, round uint64) ([]byte, error) {
		samples := meter.Record(func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return finishedRound >= round || ctx.Err() != nil
		})
		text, err := json.Marshal(wire.WorkerTrace{Index: layout.Index + 1, Machine: meter.DescribeMachine(), Samples: samples})
		return zstd.EncodeTo(nil, text), err
	})
}

// RecordTraces samples the worker processes of layout from now until FinishTraces covers round.
// Their samples start at now, whatever their clocks show.
func RecordTraces(layout *pool.Layout, round uint64, now time.Time) ([]wire.WorkerTrace, error) {
	return pool.RunTasks(layout.Context, len(layout.Workers), func(ctx context.Context, index int) (wire.WorkerTrace, error) {
		var trace wire.WorkerTrace
		text, err := recordTraceMethod.Call(ctx, layout.Workers[index], round)
		if err == nil {
			text, err = zstd.DecodeTo(nil, text)
		}
		if err == nil {
			err = json.Unmarshal(text, &trace)
		}
		for i := len(trace.Samples) - 1; i >= 0; i-- {
			trace.Samples[i].Time = now.UTC().Add(trace.Samples[i].Time.Sub(trace.Samples[0].Time))
		}
		return trace, err
	})
}

// FinishTraces ends the calls of RecordTraces for all rounds up to lastRound. It does not block.
func FinishTraces(layout *pool.Layout, lastRound uint64) {
	for _, member := range layout.Workers {
		go finishTraceMethod.Call(layout.Context, member, lastRound) // It fails only with the layout.
	}
}
