package mixer

import (
	"time"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade/job"
)

// startSpeedMeasurement decodes the identity, which takes as long as any other point.
func (m *Mixer) startSpeedMeasurement(spec job.MeasureSpeed) {
	m.workers.Go(func() {
		encodings, startedAt := make([]byte, group.BlockPointCount*group.PointSize), time.Now()
		err := batch.ForEachBlock(m.ctx, spec.RowCount*elgamal.ColumnCount, func(space *batch.Workspace, start, end int) error {
			return space.Points.Decode(encodings[:(end-start)*group.PointSize], 1)
		})
		if err == nil {
			m.Deliver(job.SpeedMeasured{RowDecodeTime: time.Since(startedAt) / time.Duration(spec.RowCount), DiagnosedRound: spec.DiagnosedRound})
		}
	})
}
