// Package perfetto draws one round across all operators in the JSON Trace Event Format,
// which the Perfetto viewer opens.
package perfetto

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// requestTimeout bounds the wait for an operator that does not answer.
const requestTimeout = 5 * time.Second

// maxTimelineLength bounds the output for one operator. An honest one records far fewer events.
const maxTimelineLength = 8192

// Record is what one operator reports about a round.
type Record struct {
	Operator protocol.Operator
	Round    *wire.Round // Nil if the operator did not serve the round.
	Trace    *wire.Trace // Nil if Err is set.
	Err      error
}

// FetchRecords asks every operator of the roster of round about it, and returns the answers in roster order.
func FetchRecords(ctx context.Context, source *client.Client, round uint64) []Record {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	operators := source.Network().ForRound(round).Operators
	records := make([]Record, len(operators))
	var requests sync.WaitGroup
	for i, operator := range operators {
		requests.Go(func() {
			record, endpoint := &records[i], source.GetRoundOperator(round, operator.Index)
			record.Operator = operator
			if record.Round, record.Err = endpoint.GetRound(ctx, round); record.Err == nil {
				record.Trace, record.Err = endpoint.GetTrace(ctx, round)
			}
		})
	}
	requests.Wait()
	return records
}

// The values of event.Phase.
const (
	phaseMetadata = "M"
	phaseInstant  = "i"
	phaseSpan     = "X"
	phaseCounter  = "C"
)

// event is one entry of the format. An operator is a process, and a track is one of its threads.
type event struct {
	Name         string         `json:"name"`
	Phase        string         `json:"ph"`
	Microseconds int64          `json:"ts"` // Since the cutoff.
	Duration     int64          `json:"dur,omitempty"`
	Operator     int            `json:"pid"`
	Track        int            `json:"tid"`
	Arguments    map[string]any `json:"args,omitempty"`
}

// trackStride separates the operators' tracks, whose IDs must be unique in a file.
const trackStride = 1 << 16

// WriteTrace writes the records that have a round. Time 0 is cutoff.
func WriteTrace(output io.Writer, cutoff time.Time, records []Record) error {
	var events []event
	for _, record := range records {
		if record.Round == nil {
			continue
		}
		p := process{operator: record.Operator.Index, cutoff: cutoff}
		p.addEvent(cutoff, event{Name: "process_name", Phase: phaseMetadata, Arguments: map[string]any{"name": record.Operator.Name}})
		p.addTimeline(record.Round)
		if record.Trace != nil {
			p.addSpans(record.Trace.Spans)
			p.addCounters(record.Trace.Samples)
		}
		events = append(events, p.events...)
	}
	return json.NewEncoder(output).Encode(map[string]any{"traceEvents": events, "displayTimeUnit": "ms"})
}

// process collects the events of one operator.
type process struct {
	operator   int
	cutoff     time.Time
	trackCount int
	events     []event
}

func (p *process) addEvent(eventTime time.Time, added event) {
	// The viewer drops events with a negative time.
	added.Operator, added.Microseconds = p.operator, max(eventTime.Sub(p.cutoff).Microseconds(), 0)
	p.events = append(p.events, added)
}

func (p *process) addTrack(name string) int {
	p.trackCount++
	track := p.operator*trackStride + p.trackCount
	p.addEvent(p.cutoff, event{Name: "thread_name", Phase: phaseMetadata, Track: track, Arguments: map[string]any{"name": name}})
	return track
}

func (p *process) addTimeline(round *wire.Round) {
	track := p.addTrack("events")
	for _, point := range round.Timeline[:min(len(round.Timeline), maxTimelineLength)] {
		p.addEvent(point.Time, event{Name: point.Name, Phase: phaseInstant, Track: track, Arguments: map[string]any{"operator": cmp.Or(point.Operator, p.operator)}})
	}
	p.addEvent(round.PublishedAt, event{Name: "published", Phase: phaseInstant, Track: track})
}

// addSpans puts each span on the first track of its kind that is free, because spans on one track must not overlap.
func (p *process) addSpans(spans []wire.Span) {
	type track struct {
		id      int
		name    string
		endTime time.Time
	}
	var tracks []track
	for _, span := range slices.SortedStableFunc(slices.Values(spans), func(a, b wire.Span) int { return a.Start.Compare(b.Start) }) {
		name, arguments := "jobs", map[string]any{"outcome": span.Outcome}
		if span.Source != 0 {
			name, arguments["source"] = "downloads", span.Source
		}
		index := slices.IndexFunc(tracks, func(t track) bool { return t.name == name && t.endTime.Before(span.Start) })
		if index < 0 {
			index, tracks = len(tracks), append(tracks, track{id: p.addTrack(name), name: name})
		}
		tracks[index].endTime = span.End.Add(time.Microsecond)
		p.addEvent(span.Start, event{Name: span.Name, Phase: phaseSpan, Duration: max(span.End.Sub(span.Start).Microseconds(), 1), Track: tracks[index].id, Arguments: arguments})
	}
}

// addCounters converts cumulative samples to rates.
func (p *process) addCounters(samples []wire.UsageSample) {
	for i := 1; i < len(samples); i++ {
		from, to := samples[i-1], samples[i]
		addRate := func(name string, amount float64) {
			p.addEvent(from.Time, event{Name: name, Phase: phaseCounter, Arguments: map[string]any{"value": amount / to.Time.Sub(from.Time).Seconds()}})
		}
		// JSON has no infinity, so one operator's absurd sample would fail the whole file.
		const maxCPUSeconds = 1e9
		if to.Time.After(from.Time) {
			addRate("busy cores", min(max(to.CPUSeconds-from.CPUSeconds, 0), maxCPUSeconds))
			addRate("received MB/s", float64(to.BytesReceived-from.BytesReceived)/1e6)
			addRate("sent MB/s", float64(to.BytesSent-from.BytesSent)/1e6)
		}
	}
}
