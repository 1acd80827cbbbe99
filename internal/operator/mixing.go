package operator

import (
	"context"
	"errors"
	"net/http"
	"os"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/eventloop"
	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/verify"
)

// trafficReportInterval limits how often a peer's bulk bytes reach the failure detector.
const trafficReportInterval = 100 * time.Millisecond

// mixingJob names the mixer's jobs in the operator's health.
const mixingJob = "mix a round"

func (n *node) startMixer() (err error) {
	o := n.operator
	if n.workFiles, err = bulk.NewStore(o.getDataPath(health.WorkName)); err != nil {
		return err
	}
	// A recovering operator takes no part in the round, and the peers' probes could overflow its link.
	n.transport.Handle(bulk.Pattern, bulk.RefusePadding(&n.fileServer, func() bool { return n.health.GetReadiness().State == wire.StateRecovering }))
	n.transport.Handle(bulk.PaddingPattern, http.HandlerFunc(bulk.DiscardPadding))
	n.mixer = mixer.New(mixer.Config{
		CountDistinctRows:        n.countDistinctRows,
		NetworkID:                o.network.ID,
		Keyring:                  n.keyring,
		Client:                   n.transport,
		OpenInputList:            n.inputSets.OpenList,
		CreateTemporaryDirectory: n.workFiles.CreateTemporaryDirectory,
		CheckEvidence:            n.checkEvidence,
		Deliver:                  n.deliverMixerResult,
		ReportFailure:            func(err error) { n.health.ReportJobResult(mixingJob, err) },
		ReportTraffic:            newTrafficReporter(n.loop, o.network.OperatorCount()),
		Logger:                   o.logger,
	})
	n.closers.add(func() {
		n.mixer.Close()
		// These files can be recomputed, and they may be what has filled the disk.
		if err := n.workFiles.Close(); err != nil {
			o.logger.Warn("cannot remove the files of unpublished rounds", "error", err)
		}
	})
	return nil
}

func (n *node) deliverMixerResult(result machine.Result) {
	n.reporter.recordResult(result)
	n.loop.AddResult(result)
}

// checkEvidence runs the auditors' check on evidence, and stores it if it holds.
func (n *node) checkEvidence(ctx context.Context, evidence roundrecord.Evidence, directory string) (bool, error) {
	if err := n.attachKeyProof(&evidence); err != nil {
		return false, err
	}
	status := n.loop.GetStatus()
	err := verify.ConfiguredEvidence(ctx, status.Configuration, status.DecidedRound, evidence.Encode(),
		os.DirFS(directory))
	if err == nil {
		return true, n.archive.SaveEvidence(evidence, directory)
	} else if _, isRefuted := errors.AsType[*verify.Failure](err); isRefuted {
		return false, nil
	}
	return false, err
}

// newTrafficReporter counts bulk bytes as a sign of life, because on a full link they delay the heartbeats.
func newTrafficReporter(loop *eventloop.Loop, operatorCount int) func(peer int) {
	limiters := make([]rate.Sometimes, operatorCount+1)
	for peer := range limiters {
		limiters[peer].Interval = trafficReportInterval
	}
	return func(peer int) {
		limiters[peer].Do(func() { loop.QueueCall(func(r *replica.Replica) { r.ObserveActivity(peer) }) })
	}
}

// countDistinctRows covers two labels, because a round is prepared while the previous one is being published.
func (n *node) countDistinctRows() int {
	label := n.loop.GetStatus().PublishedRound + 1
	return max(n.admission.CountSubmissions(label), n.admission.CountSubmissions(label+1))
}
