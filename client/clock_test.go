package client_test

import (
	"io/fs"
	"math"
	"os"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func shiftClock(offset time.Duration) apitest.Faults {
	return apitest.Faults{Intercept: rewriteDocument("/v1/status", func(status *wire.Status) { status.Time = status.Time.Add(offset) })}
}

// Operators whose clocks are all behind are the same as a device whose clock is ahead.
func TestLabelComesFromAQuorumOfOperatorClocks(t *testing.T) {
	const localRound, year = 9000, 8760 * time.Hour
	cluster := apitest.Start(t, 9, apitest.WithOpenRound(localRound))
	for _, deviceLead := range []time.Duration{time.Hour, year, -year} {
		expected := uint64(localRound - deviceLead/apitest.RoundDuration)
		for _, faulty := range []apitest.Faults{{}, shiftClock(math.MaxInt64), shiftClock(math.MinInt64), {Intercept: apitest.DropConnection}} {
			cluster.SetFaults(shiftClock(-deviceLead))
			cluster.SetFaults(faulty, 1, 2, 3, 4)
			openRound := requireValue(newClient(t, cluster, client.Options{}).FindOpenNetwork(t.Context())).GetOpenRound()
			if label := requireValue(runJob(t, cluster, newJob(t, cluster))).Results[0].ID.Label; label != expected || openRound != expected {
				t.Errorf("device %v ahead: label %d and open round %d, expected %d", deviceLead, label, openRound, expected)
			}
		}
	}
	cluster.SetFaults(apitest.Faults{}, 1, 2, 3, 4)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 5)
	job := newJob(t, cluster)
	_, err := runJob(t, cluster, job)
	expectError(t, err, client.ErrUnreachable, "8 operators answered, expected 5 whose clocks agree")
	_, err = os.Stat(job.StatePath)
	expectError(t, err, fs.ErrNotExist, "")
}
