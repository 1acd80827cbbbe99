package floodtest

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// flood is the batches that an operator has been sent. All those of a label have the same submissions.
type flood struct {
	*operator
	batchSize  int
	mutex      sync.Mutex
	roundTips  []roundrecord.Tip // Of the labels of floodedRound.
	quotaCount int
}

// sendLane has nameTips tell the machine of a new lane, and sends it newest first, as a fetch reply does.
func (f *flood) sendLane(source, sender, quotaCount int, submissions []*protocol.Submission, nameTips func([]roundrecord.Tip)) {
	headers := make([]protocol.BatchHeader, quotaCount*min(f.network.MaxRoundSize/f.batchSize, 1<<14))
	next, body := f.network.NewBatch(source, submissions).Header, roundrecord.JoinSubmissions(submissions)
	for i := range headers {
		headers[i] = next
		next.Sequence, next.Parent = next.Sequence+1, next.Hash()
	}
	tips := []roundrecord.Tip{roundrecord.NewTip(headers[len(headers)-1])}
	f.runStep(func() { nameTips(tips) })
	for _, header := range slices.Backward(headers) {
		f.admission.ReceiveFrame(sender, machine.Encode(map[string]any{"Batch": f.network.SignBatchHeader(header), "Body": body}))
	}
	f.waitUntilHeld(tips...)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.quotaCount += quotaCount; next.Label == floodedRound-1 || next.Label == floodedRound {
		f.roundTips = append(f.roundTips, tips...)
	}
}

// floodLabel fills every account. The sources take turns, so that their accomplices' accounts stay open.
func (f *flood) floodLabel(label uint64) {
	submissions := f.network.GenerateSubmissions(label, f.batchSize)
	isSealed := label == floodedRound-1 || label == floodedRound
	for source := 1; source <= maliciousCount; source++ {
		f.sendLane(source, source, 1, submissions, func([]roundrecord.Tip) {})
		var senders sync.WaitGroup
		for peer := source; peer < self; peer++ {
			sealQuotaCount, hasGossip := 0, peer != source && (peer <= maliciousCount || isSealed || label == floodedRound+1)
			switch {
			case peer == source:
				sealQuotaCount = 1
			case peer <= maliciousCount && isSealed:
				sealQuotaCount = f.network.Quorum()
			case peer > maliciousCount && label == floodedRound-1:
				sealQuotaCount = maliciousCount - source // What the accomplices gossiped to that honest peer alone.
			}
			senders.Go(func() {
				if hasGossip {
					f.sendLane(source, peer, 1, submissions, func(tips []roundrecord.Tip) { f.intake.HandleMessage(peer, intake.TipGossip{Tips: tips}) })
				}
				if sealQuotaCount > 0 {
					f.sendLane(source, peer, sealQuotaCount, submissions, func(tips []roundrecord.Tip) { f.intake.Fetch(peer, tips) })
				}
			})
		}
		senders.Wait()
	}
}

// runFlood floods all labels that are stored at once, and builds the round from a value that has
// every batch. It calls report after each phase.
func runFlood(t testing.TB, maxRoundSize, batchSize int, report func(phase string, quotaCount int)) {
	f := &flood{operator: startOperator(t, maxRoundSize), batchSize: batchSize}
	report("start", 0)
	for _, label := range []uint64{floodedRound - 2, floodedRound + 1, floodedRound + 2, floodedRound - 1, floodedRound} {
		f.floodLabel(label)
		report(fmt.Sprint("label-", label), f.quotaCount)
	}
	var digest protocol.Hash
	f.runStep(func() {
		f.inputSets.Start(f.intake.NewBuildInputSet(floodedRound, digest, roundrecord.EmptyRoot(), f.roundTips))
	})
	built := (<-f.built).(intake.InputSetBuilt)
	list, release, err := f.inputSets.OpenList(t.Context(), floodedRound, built.Root)
	if err != nil {
		t.Fatal(err)
	}
	cryptotest.Must(f.rows.FindList(list)).WriteColumns(t.Context(), io.Discard)
	if release(); built.Count != 2*batchSize {
		t.Errorf("the round has %d rows, expected %d", built.Count, 2*batchSize)
	}
	report("input-set", f.quotaCount)
	cryptotest.Must(f.inputSets.WriteFiles(floodedRound, digest, t.TempDir()))
	report("files", f.quotaCount)
}

func measureLiveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestRoundIsBuiltFromTheLargestFlood(t *testing.T) {
	totalCount := 0
	runFlood(t, 16, 4, func(_ string, quotaCount int) { totalCount = quotaCount })
	if expected := 14 + 84 + 60 + 30 + 14; totalCount != expected {
		t.Errorf("%d quotas are stored, expected %d", totalCount, expected)
	}
}

// BenchmarkFlood needs 60 GB of disk. Peak memory is that of the process, so run one batch size at a time.
func BenchmarkFlood(b *testing.B) {
	for _, batchSize := range []int{12, protocol.MaxBatchSize} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			start := time.Now()
			runFlood(b, protocol.NewDefaultParameters().MaxRoundSize, batchSize, func(phase string, quotaCount int) {
				var usage syscall.Rusage
				syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
				fmt.Printf("%s: %.1f s, %d quotas, %d MiB live, %d MiB peak\n", phase, time.Since(start).Seconds(), quotaCount, measureLiveBytes()>>20, usage.Maxrss>>10)
				start = time.Now()
			})
		})
	}
}
