package faulttest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
)

// measureRepeatedTraffic returns the bytes a second that operator 1 receives from one peer, while
// every operator repeats the tips of a batch from each.
func measureRepeatedTraffic(t *testing.T, operatorCount int) float64 {
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = time.Hour
	c := &Cluster{Cluster: clustertest.StartCluster(t, operatorCount, parameters)}
	defer c.Close()
	for operator := 1; operator <= operatorCount; operator++ {
		c.obtainReceipt(operator)
	}
	countReceivedBytes := func() (size float64) {
		for name, value := range c.readMetrics(1) {
			if strings.HasPrefix(name, "petrel_peer_received_bytes_total") {
				size += value
			}
		}
		return size
	}
	// Handshakes and the first copy of each message can fall into any one interval.
	var rates []float64
	for range 3 {
		startSize, startTime := countReceivedBytes(), time.Now()
		time.Sleep(2 * time.Second)
		rates = append(rates, (countReceivedBytes()-startSize)/time.Since(startTime).Seconds()/float64(operatorCount-1))
	}
	return slices.Min(rates)
}

func TestRepeatedMessagesOfAPeerDoNotGrowWithTheRoster(t *testing.T) {
	const maxGrowth = 1.25
	smallRate, largeRate := measureRepeatedTraffic(t, 3), measureRepeatedTraffic(t, 9)
	t.Logf("%.0f bytes a second from a peer among 3 operators, and %.0f among 9", smallRate, largeRate)
	if smallRate == 0 || largeRate > maxGrowth*smallRate {
		t.Errorf("expected a positive rate that grows by at most %v", maxGrowth)
	}
}
