package loadgen

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// maxListedSecondCount covers a usual burst.
const maxListedSecondCount = 20

// latencyTimeline shows when a round's requests were slow. It is safe for concurrent use.
type latencyTimeline struct {
	mutex sync.Mutex
	// bySecond has the whole seconds from a request's scheduled time to the cutoff as its key.
	bySecond map[int]histogram
}

func (l *latencyTimeline) addRequest(timeToCutoff, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bySecond == nil {
		l.bySecond = map[int]histogram{}
	}
	second := int(timeToCutoff / time.Second)
	samples := l.bySecond[second]
	samples.addSample(latency)
	l.bySecond[second] = samples
}

// formatSlowestSeconds lists the seconds with the highest p99, in time order.
func (l *latencyTimeline) formatSlowestSeconds() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latencies := map[int]Latency{}
	for second, samples := range l.bySecond {
		latencies[second] = samples.summarizeLatency()
	}
	seconds := slices.SortedFunc(maps.Keys(latencies), func(a, b int) int {
		return cmp.Or(cmp.Compare(latencies[b].P99Seconds, latencies[a].P99Seconds), a-b)
	})
	seconds = seconds[:min(len(seconds), maxListedSecondCount)]
	slices.Sort(seconds)
	var parts []string
	for _, second := range slices.Backward(seconds) {
		latency := latencies[second]
		parts = append(parts, fmt.Sprintf("%d: %.0f/%.0f", second+1, 1000*latency.P50Seconds, 1000*latency.P99Seconds))
	}
	return strings.Join(parts, ", ")
}
