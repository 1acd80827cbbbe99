package clustertest

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/tool/loadgen"
)

const (
	// Timeout limits each wait. It is the promised time from a cutoff to its publication.
	Timeout = loadgen.PublicationDeadline
	// PollInterval is the time between two checks of Cluster.WaitUntil.
	PollInterval = 20 * time.Millisecond
)

// pollUntil reports whether isDone returned true within Timeout.
func pollUntil(interval time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(Timeout); !isDone(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// WaitUntil calls check every interval until it returns nil. After Timeout, its error ends the test.
func WaitUntil(t *testing.T, interval time.Duration, check func() error) {
	t.Helper()
	var err error
	if !pollUntil(interval, func() bool { err = check(); return err == nil }) {
		t.Fatalf("after %v: %v", Timeout, err)
	}
}
