// Package health decides whether an operator is ready, from the state of its replica, its disks and its jobs.
package health

import (
	"context"
	"log/slog"
	"sync/atomic"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/runclock"
)

// Loop is the state of the event loop. *eventloop.Loop implements it.
type Loop interface {
	GetStatus() *replica.Status
	IsStopped() bool
	IsStale(*replica.Status) bool
	IsCatchUpSynced() bool
	IsSyncHung() bool
}

// Config configures a Monitor. All fields are required.
type Config struct {
	Loop  Loop
	Disks *Disks
	// HasLayout reports whether the operator's workers can run jobs.
	HasLayout func() bool
	// IsRetired says that the operator has left the roster.
	IsRetired bool
	Quorum    int
	Clock     *runclock.Clock
	Logger    *slog.Logger
}

// Monitor combines the faults of an operator into its Readiness. It is safe for concurrent use.
type Monitor struct {
	loop      Loop
	disks     *Disks
	hasLayout func() bool
	isRetired bool
	quorum    int
	logger    *slog.Logger
	jobFaults jobFaults
	// stallTime runs from the last time at which a round was published or none could be.
	stallTime        *runclock.Stopwatch
	latestInputCount atomic.Int64 // Of the latest non-empty round that this process has worked on.
	loggedReadiness  Readiness    // Used only by ObserveStatus.
}

// NewMonitor returns a monitor that knows no fault yet.
func NewMonitor(config Config) *Monitor {
	return &Monitor{
		isRetired: config.IsRetired,
		loop:      config.Loop, disks: config.Disks, quorum: config.Quorum, logger: config.Logger,
		hasLayout: config.HasLayout, stallTime: config.Clock.NewStopwatch(),
	}
}

// ReportJobResult records the result of a job. job completes the phrase "cannot ...".
func (m *Monitor) ReportJobResult(job string, err error) { m.jobFaults.reportResult(job, err) }

// ObserveStatus notes the progress of rounds, and returns the readiness, whose changes it logs.
// Only one goroutine may call it.
func (m *Monitor) ObserveStatus(previous, status *replica.Status) Readiness {
	hasPublished := status.PublishedRound != previous.PublishedRound
	if hasPublished || len(status.Rounds) == 0 || status.IsRecovering || !status.HasQuorum {
		m.stallTime.Restart()
	}
	if len(status.Rounds) > 0 && status.Rounds[0].InputCount > 0 {
		m.latestInputCount.Store(int64(status.Rounds[0].InputCount))
	}

	current := m.GetReadiness()
	if current.State == m.loggedReadiness.State && current.Reason == m.loggedReadiness.Reason {
		return current
	}
	m.loggedReadiness = current
	level, attributes := slog.LevelInfo, []any{"state", current.State, "published_round", status.PublishedRound}
	if current.State == wire.StateHalted {
		level = slog.LevelError
	}
	if current.State != wire.StateReady {
		attributes = append(attributes, "reason", current.Reason, "detail", current.Detail)
	}
	m.logger.Log(context.Background(), level, "state changed", attributes...)
	return current
}

// CheckDisks measures the disks, and forgets the failed jobs once their cause is gone.
func (m *Monitor) CheckDisks(workload Workload) *DiskStatus {
	previous := m.disks.GetStatus()
	current := m.disks.measure(workload)
	isRepaired := previous.fault != Fault{} && current.fault == Fault{}
	if isRepaired || m.isRetestDue() {
		m.retestFailedJobs(workload)
	}
	return current
}

func (m *Monitor) isDiskHung() bool { return m.loop.IsSyncHung() || m.disks.isProbeHung() }

// HasTranscriptDiskFailed does not rely on the archive's scan, which can hang or succeed from the page cache.
func (m *Monitor) HasTranscriptDiskFailed() bool {
	return m.disks.GetStatus().hasRoundsProbeFailed || m.isDiskHung()
}

// EstimateRoundBytes returns the disk space for a round of rowCount rows, or one like the latest if that is larger.
// Its work files take about as much as its transcript.
func (m *Monitor) EstimateRoundBytes(rowCount int) uint64 {
	return 2 * estimateMinBytes(max(rowCount, int(m.latestInputCount.Load())))
}
