// Package demo runs one round on a local cluster, as a wallet and an auditor would
// see it, and reports each stage as it happens.
package demo

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// MaxSubmissionCount is the highest value of Options.SubmissionCount.
const MaxSubmissionCount = protocol.MaxRoundSizeLimit / 2

// maxAttemptCount bounds the restarts with longer rounds on a machine that has
// become slower since it was measured.
const maxAttemptCount = 3

var errCutoffPassed = errors.New("round 1 closed before all submissions had receipts")

// Options describes a demo.
type Options struct {
	SubmissionCount int // From 1 to MaxSubmissionCount.
	OperatorCount   int
	Threshold       int   // As in protocol.Parameters.
	WorkerCounts    []int // As in localcluster.Options.
	// Progress receives a line for each stage and event.
	Progress io.Writer
	// HandleResult is called after the round is verified. The cluster runs until it returns.
	HandleResult func(Report, *localcluster.Cluster) error
}

// Report is the result of a demo.
type Report struct {
	Round           uint64 `json:"round"`
	SubmissionCount int    `json:"submission_count"`
	OutputCount     int    `json:"output_count"`
	ShuffleCount    int    `json:"shuffle_count"`
	// SubmitSeconds runs from the first request until all receipts are verified.
	SubmitSeconds float64 `json:"submit_seconds"`
	// CutoffToPublishSeconds ends when a quorum of the operators serves the round.
	CutoffToPublishSeconds float64 `json:"cutoff_to_publish_seconds"`
	// VerifySeconds does not include the download of the transcript.
	VerifySeconds       float64 `json:"verify_seconds"`
	TranscriptBytes     int64   `json:"transcript_bytes"`
	MaxOperatorRSSBytes uint64  `json:"max_operator_rss_bytes"`
	// WorkerCount is the number of worker processes of all operators.
	WorkerCount       int    `json:"worker_count"`
	MaxWorkerRSSBytes uint64 `json:"max_worker_rss_bytes"`
	Kernel            string `json:"kernel"`
}

// demo is one attempt, on its own cluster.
type demo struct {
	*progressLog
	cluster  *localcluster.Cluster
	client   *client.Client
	payloads []protocol.Payload
	report   Report
}

// Run performs the demo in a temporary directory. When it returns, the operators
// have exited and their data is deleted.
func Run(ctx context.Context, options Options) error {
	log := &progressLog{options.Progress, time.Now()}
	log.printHeading("Petrel demo: %d operators mix %d submissions on this machine (%s kernel)",
		options.OperatorCount, options.SubmissionCount, group.GetKernelName())
	roundDuration, err := ChooseRoundDuration(options.SubmissionCount, options.OperatorCount)
	if err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		d := &demo{progressLog: log, report: Report{SubmissionCount: options.SubmissionCount, Kernel: group.GetKernelName()}}
		err := d.runCluster(ctx, options, roundDuration)
		if !errors.Is(err, errCutoffPassed) || attempt == maxAttemptCount {
			return err
		}
		roundDuration *= 3
		log.printEvent("%v; starting again with rounds of %v", errCutoffPassed, roundDuration)
	}
}

func (d *demo) runCluster(ctx context.Context, options Options, roundDuration time.Duration) (err error) {
	directory, err := localcluster.CreateScratchDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Remove()) }()

	d.printHeading("\n1. Generate the key")
	parameters := newParameters(options.SubmissionCount, roundDuration)
	parameters.Threshold = options.Threshold
	d.cluster, err = localcluster.Open(ctx, localcluster.Options{
		Directory: directory.Path, InheritedFiles: []*os.File{directory.Lease},
		OperatorCount: options.OperatorCount, WorkerCounts: options.WorkerCounts,
		Parameters: parameters,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	d.printEvent("%d processes made one key together: any %d can decrypt, and none ever holds it",
		options.OperatorCount, d.cluster.Network.Quorum())

	// The round duration already reflects the size of the job and the speed of the machine.
	timeout := 3*time.Minute + 20*roundDuration
	entries, err := d.cluster.ListEntries()
	if err != nil {
		return err
	}
	d.client = client.New(d.cluster.Network, client.Options{RetryTimeout: timeout, Transport: loadgen.Entries(entries).NewTransport(d.cluster.Network)})
	defer d.client.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := d.cluster.StartAll(ctx); err != nil {
		return err
	}
	d.printEvent("the operators are running, each with its own disk directory and ports")
	if d.report.WorkerCount = len(d.cluster.ListWorkers()); d.report.WorkerCount > 0 {
		d.printEvent("%d worker processes share their operators' rows", d.report.WorkerCount)
	}
	if err := d.runRound(ctx); err != nil {
		return err
	}
	return options.HandleResult(d.report, d.cluster)
}

// runRound runs the stages after key generation. It fails if an operator exits.
func (d *demo) runRound(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go d.cluster.Supervise(ctx, func(id localcluster.ProcessID, err error) {
		cancel(errors.Join(fmt.Errorf("%s exited", id.Describe()), err))
	})
	for _, runStage := range []func(context.Context) error{d.submitPayloads, d.watchRound, d.verifyTranscript, d.compareOutputs, d.collectMeasurements} {
		if err := runStage(ctx); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) submitPayloads(ctx context.Context) error {
	d.printHeading("\n2. Submit, as wallets do")
	d.payloads = make([]protocol.Payload, d.report.SubmissionCount)
	for index := range d.payloads {
		rand.Read(d.payloads[index][:])
	}
	submissions, err := d.client.Encrypt(1, d.payloads, d.cluster.IssuerKey)
	if err != nil {
		return err
	}
	d.printEvent("encrypted %d random payloads of %d bytes; the first is %x...", len(submissions), protocol.PayloadSize, d.payloads[0][:8])
	start := time.Now()
	ctx, cancel := context.WithDeadlineCause(ctx, d.cluster.Network.Cutoff(1), errCutoffPassed)
	defer cancel()
	results := d.client.SubmitAll(ctx, submissions)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for index, result := range results {
		if result.Err != nil {
			return fmt.Errorf("submission %d: %w", index+1, result.Err)
		}
	}
	d.report.SubmitSeconds = time.Since(start).Seconds()
	d.printEvent("sent them over HTTP; each has a receipt signed by %d operators", d.cluster.Network.Quorum())
	return nil
}

func (d *demo) verifyTranscript(ctx context.Context) error {
	d.printHeading("\n4. Verify, as an outsider who trusts only the network file")
	directory, err := os.MkdirTemp(d.cluster.Directory, "transcript-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	manifest, err := d.client.Export(ctx, d.report.Round, directory, client.ExportOptions{})
	if err != nil {
		return err
	}
	d.printEvent("downloaded the transcript (%.1f MB)", float64(manifest.SumFileSizes())/1e6)
	start := time.Now()
	verified, err := verify.Transcript(ctx, d.cluster.Network, os.DirFS(directory))
	if err != nil {
		return err
	}
	d.report.VerifySeconds = time.Since(start).Seconds()
	d.report.ShuffleCount, d.report.TranscriptBytes = len(verified.Shufflers), verified.ByteCount
	d.printEvent("all proofs are valid: %d inputs, %d shuffles, %d decryption shares", verified.Header.InputCount, len(verified.Shufflers), len(verified.Decrypters))
	return nil
}

func (d *demo) compareOutputs(ctx context.Context) error {
	round, err := d.client.GetRound(ctx, d.report.Round)
	if err != nil {
		return err
	}
	outputs, err := d.client.GetOutputs(ctx, round.Header)
	if err != nil {
		return err
	}
	if err := checkOutputs(outputs, d.payloads); err != nil {
		return fmt.Errorf("round %d: %w", d.report.Round, err)
	}
	d.report.OutputCount = len(outputs)
	firstIndex, _ := slices.BinarySearchFunc(outputs, d.payloads[0][:], bytes.Compare)
	d.printEvent("the outputs are exactly the payloads sent; only its sender knows that the first is output %d", firstIndex)
	return nil
}

// checkOutputs checks that outputs is payloads in sorted order.
func checkOutputs(outputs [][]byte, payloads []protocol.Payload) error {
	expected := make([][]byte, len(payloads))
	for index := range payloads {
		expected[index] = payloads[index][:]
	}
	slices.SortFunc(expected, bytes.Compare)
	if !slices.EqualFunc(outputs, expected, bytes.Equal) {
		return fmt.Errorf("the %d outputs are not the %d payloads sent", len(outputs), len(payloads))
	}
	return nil
}

func (d *demo) collectMeasurements(ctx context.Context) error {
	var delays []time.Duration
	for _, operator := range d.cluster.Network.Operators {
		round, err := d.client.GetOperator(operator.Index).WaitForRound(ctx, d.report.Round)
		if err != nil {
			return fmt.Errorf("operator %d: %w", operator.Index, err)
		}
		delays = append(delays, round.PublishedAt.Sub(d.cluster.Network.Cutoff(d.report.Round)))
		if round.Usage == nil {
			return fmt.Errorf("operator %d reports no resource usage for round %d", operator.Index, d.report.Round)
		}
		d.report.MaxOperatorRSSBytes = max(d.report.MaxOperatorRSSBytes, round.Usage.PeakRSSBytes)
		status, err := d.client.GetOperator(operator.Index).GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("operator %d: %w", operator.Index, err)
		}
		for _, worker := range status.Workers {
			d.report.MaxWorkerRSSBytes = max(d.report.MaxWorkerRSSBytes, worker.PeakRSSBytes)
		}
	}
	slices.Sort(delays)
	d.report.CutoffToPublishSeconds = delays[d.cluster.Network.Quorum()-1].Seconds()
	return nil
}
