package link

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"time"

	"petrel.example/petrel/internal/peer/congestion"
)

var tracePath = flag.String("record-trace", "", "write the samples of a test's first scheduler to this file")

// startMeasuring runs MeasureCapacity, or with -record-trace an equal loop that writes each sample.
func (l *testLink) startMeasuring(s *Scheduler) {
	if *tracePath == "" || l.isRecording {
		go s.MeasureCapacity(l.t.Context())
		return
	}
	l.isRecording = true
	file, err := os.Create(*tracePath)
	if err != nil {
		l.t.Fatal(err)
	}
	go func() {
		compressor := gzip.NewWriter(file)
		var err error
		for time.Sleep(congestion.SampleInterval); l.t.Context().Err() == nil; time.Sleep(congestion.SampleInterval) {
			measurement, demand := s.config.Measure(), s.takeDemand()
			s.addSample(measurement, demand)
			l.routerMutex.Lock()
			sample := map[string]any{"Capacity": l.capacity, "Measurement": measurement, "Demand": demand}
			l.routerMutex.Unlock()
			err = errors.Join(err, json.NewEncoder(compressor).Encode(sample))
		}
		if err := errors.Join(err, compressor.Close(), file.Close()); err != nil {
			l.t.Error(err)
		}
	}()
	l.t.Cleanup(func() { time.Sleep(2 * congestion.SampleInterval) })
}
