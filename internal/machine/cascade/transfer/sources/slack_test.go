package sources

import (
	"testing"
	"time"

	"petrel.example/petrel/protocol"
)

// largeTiming is that of 6,000,000 rows on pools of four workers.
var largeTiming = Timing{Transfer: 7 * time.Second, Queue: 14 * time.Second, ListBroadcast: 37 * time.Second,
	Stall: 375 * time.Millisecond, MaxFaultCount: 4}

var inputRequest = Request{Hash: protocol.Hash{1}, Origin: 2, Holders: []int{3, 4, 5, 6, 7, 8, 9}, IsList: true}

// setupTime passes before the first bytes of each source.
const setupTime = 700 * time.Millisecond

// fetchInput downloads a shuffler's input. getListTime returns the time for a whole list at the rate of source,
// or 0 if it sends nothing.
func fetchInput(s *Selector[string], file string, getListTime func(source int, fraction float64) time.Duration) (
	duration time.Duration, sourceCount int) {
	start, source, firstByteAt := s.now, 0, s.now
	s.Advance(start, largeTiming, 0, 0)
	for fraction := 0.0; fraction < 1 && s.now < start+10*time.Minute; s.Advance(s.now+timeStep, largeTiming, 0, 0) {
		if chosen := s.ChooseSource(file, inputRequest); chosen != source {
			source, firstByteAt = chosen, s.now+setupTime
			sourceCount++
		}
		if listTime := getListTime(source, fraction); s.now >= firstByteAt && listTime > 0 {
			fraction += float64(timeStep) / float64(listTime)
			s.ObserveProgress(file, fraction)
		}
		s.Prune()
	}
	return s.now - start, sourceCount
}

func TestSlowReceiverRarelyChangesItsSource(t *testing.T) {
	for listTime, maxSourceCount := range map[time.Duration]int{8 * time.Second: 1, 13 * time.Second: 1, 24 * time.Second: 7} {
		duration, sourceCount := fetchInput(New[string](9), "list", func(int, float64) time.Duration { return listTime })
		t.Logf("listTime %v: %v, %d sources", listTime, duration, sourceCount)
		if sourceCount > maxSourceCount {
			t.Errorf("listTime %v: %d sources, expected at most %d", listTime, sourceCount, maxSourceCount)
		}
	}
}

func TestSourceThatStopsOrTricklesGetsNoSlack(t *testing.T) {
	for name, test := range map[string]struct {
		originTime          time.Duration // For a whole list.
		maxFraction         float64
		expectedSourceCount int
	}{
		"no byte": {0, 0, 2},
		"trickle": {2 * largeTiming.ListBroadcast, 1, 2},
		// The first holders get only the time for the rest, which is less than setupTime.
		"all but the last bytes": {time.Second, 0.98, 4},
	} {
		s := New[string](9)
		_, sourceCount := fetchInput(s, "list", func(source int, fraction float64) time.Duration {
			if source != inputRequest.Origin {
				return largeTiming.Transfer / 2
			} else if fraction > test.maxFraction {
				return 0
			}
			return test.originTime
		})
		if sourceCount != test.expectedSourceCount || s.usedSlack != 0 {
			t.Errorf("%s: %d sources and usedSlack %v, expected %d and 0", name, sourceCount, s.usedSlack, test.expectedSourceCount)
		}
	}
}

func TestMaliciousSourcesOfFiveInputsStayWithinTheReceiversBudget(t *testing.T) {
	budget := 5 * (largeTiming.Transfer + largeTiming.Stall)
	for listTime := largeTiming.Transfer; listTime < 2*largeTiming.ListBroadcast; listTime += time.Second {
		s, charge := New[string](9), time.Duration(0)
		for _, file := range []string{"a", "b", "c", "d", "e"} {
			duration, _ := fetchInput(s, file, func(source int, _ float64) time.Duration {
				if source <= 5 {
					return listTime
				}
				return largeTiming.Transfer * 2 / 3
			})
			charge += max(duration-largeTiming.Transfer, 0)
		}
		if charge > budget {
			t.Errorf("listTime %v: charge %v, expected at most %v", listTime, charge, budget)
		}
	}
}
