package perfetto

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

func TestOverlappingSpansGetSeparateTracksAndSamplesBecomeRates(t *testing.T) {
	cutoff := time.Unix(1_800_000_000, 0)
	getTime := func(milliseconds time.Duration) time.Time { return cutoff.Add(milliseconds * time.Millisecond) }
	round := &wire.Round{PublishedAt: getTime(900)}
	records := []Record{
		{Operator: protocol.Operator{Index: 1}, Round: round, Trace: &wire.Trace{
			Spans: []wire.Span{
				{Name: "Prove", Start: getTime(400), End: getTime(500)},
				{Name: "Shuffle", Start: getTime(100), End: getTime(300)},
				{Name: "Preload", Start: getTime(200), End: getTime(450)},
			},
			Samples: []wire.UsageSample{{Time: cutoff}, {Time: getTime(500), CPUSeconds: 2, BytesSent: 50e6}},
		}},
		{Operator: protocol.Operator{Index: 2}, Err: errors.New("unreachable")},
		{Operator: protocol.Operator{Index: 3}, Round: round, Trace: &wire.Trace{
			Samples: []wire.UsageSample{{Time: cutoff}, {Time: cutoff}, {Time: cutoff.Add(1), CPUSeconds: math.MaxFloat64}},
		}},
	}
	var output bytes.Buffer
	var file struct{ TraceEvents []event }
	if err := errors.Join(WriteTrace(&output, cutoff, records), json.Unmarshal(output.Bytes(), &file)); err != nil {
		t.Fatal(err)
	}
	events := map[string]event{}
	for _, written := range file.TraceEvents {
		if written.Operator == 1 {
			events[written.Name] = written
		}
	}
	if shuffle := events["Shuffle"]; shuffle.Microseconds != 100_000 || shuffle.Duration != 200_000 || shuffle.Track == events["Preload"].Track || shuffle.Track != events["Prove"].Track {
		t.Errorf("spans %v", events)
	}
	if events["busy cores"].Arguments["value"] != 4.0 || events["sent MB/s"].Arguments["value"] != 100.0 {
		t.Errorf("counters %v, expected 4 cores and 100 MB/s", events)
	}
}
