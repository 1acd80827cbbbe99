package admission

import (
	"io/fs"
	"os"
	"runtime"
	"slices"
	"testing"

	"petrel.example/petrel/protocol"
)

func measureHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkQuota measures what one quota of the default max_round_size costs an operator.
// Each iteration uses another source, so pass -benchtime 8x or less.
func BenchmarkQuota(b *testing.B) {
	for name, batchSize := range map[string]int{"largest batches": protocol.MaxBatchSize, "most batches": 6} {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 9)
			for operator := 2; operator <= 9; operator++ {
				c.getNode(operator).stop()
			}
			n, copies := c.getNode(1), slices.Repeat(c.network.GenerateSubmissions(1, 1), batchSize)
			batchCount := min(c.network.MaxRoundSize/batchSize, n.window.Load().GetMaxBatchCount(1))
			initialHeap := measureHeap()
			for source := 2; b.Loop(); source++ {
				batch := c.network.NewBatch(source, copies)
				for range batchCount {
					n.ReceiveFrame(source, encodeFrame(batch))
					batch = c.network.NewChildBatch(batch, copies)
				}
				c.waitUntil("the quota is stored", func() bool { return c.countBatched(1, 1) == (source-1)*batchCount*batchSize })
			}
			var diskBytes int64
			c.requireNoError(fs.WalkDir(os.DirFS(c.directories[1]), ".", func(_ string, entry fs.DirEntry, err error) error {
				if info, err := entry.Info(); err == nil {
					diskBytes += info.Size()
				}
				return err
			}))
			b.ReportMetric((measureHeap()-initialHeap)/1e6/float64(b.N), "heap-MB/op")
			b.ReportMetric(float64(diskBytes)/1e6/float64(b.N), "disk-MB/op")
		})
	}
}
