package client

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"petrel.example/petrel/client/internal/search"
	"petrel.example/petrel/client/submitstate"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// ErrInvalidState marks a state file that is damaged or belongs to other
// payloads. It is never replaced implicitly, because its submissions may be published.
var ErrInvalidState = submitstate.ErrInvalidState

// RepeatedPayloadsError refuses a job whose payloads at Indexes, from 0, are also in the earlier job with
// the state file StatePath. It wraps ErrInvalidState. Nothing was encrypted or sent.
type RepeatedPayloadsError = submitstate.RepeatedPayloadsError

// Job is the input of SubmitOnce.
type Job struct {
	// Payloads are encrypted for the open round. Equal payloads are separate submissions.
	Payloads []protocol.Payload
	// IssuerKey signs the encrypted Payloads. It may be nil under open admission.
	IssuerKey crypto.Signer
	// Submissions are signed submissions to send instead of Payloads.
	Submissions []*protocol.Submission

	// StatePath is the state file, and identifies the job: another file is another job,
	// whatever its payloads. If it is empty, the file is in StateDirectory and is named by
	// a hash of the network ID and the payloads. A job that shares only some payloads with an
	// earlier one there is refused with a *RepeatedPayloadsError. Whoever reads these
	// files can test a guess of the payloads, so their mode is 0600.
	StatePath, StateDirectory string
	// EncryptAgain replaces an existing state file, and allows payloads of other jobs. Those that
	// the earlier run submitted are then published a second time. If that run also had EncryptAgain,
	// it is resumed instead, so that a retry adds nothing, unless all of its submissions
	// have expired, or all have succeeded and OnReport has too. If it is unfinished and has
	// other payloads or another network file, the job is refused with ErrInvalidState. If it has
	// reported the expiry of some payloads, a job with only those is accepted.
	EncryptAgain bool
	// OnProgress, if set, is called concurrently with the size of each finished batch.
	OnProgress func(submissionCount int)
	// OnReport, if set, receives the report before the run is recorded as concluded, and
	// SubmitOnce returns its error. With EncryptAgain, wait for publication and store the
	// results here, so that a rerun after a crash in those steps adds nothing.
	OnReport func(*Report) error
}

func (j Job) getStateJob() submitstate.Job {
	return submitstate.Job{
		Payloads:       j.Payloads,
		Submissions:    j.Submissions,
		StatePath:      j.StatePath,
		StateDirectory: j.StateDirectory,
		EncryptAgain:   j.EncryptAgain,
	}
}

// Report is the outcome of SubmitOnce.
type Report struct {
	// Client is the client of the network that the submissions are for: the
	// receiver of SubmitOnce, or that of a successor network.
	Client    *Client
	StatePath string
	// IsResumed says that the submissions came from the state file.
	IsResumed bool
	// IsFinished says that every submission has a receipt, is published or has expired.
	IsFinished bool
	// SavedReceiptCount is the number of receipts that came from the state file.
	SavedReceiptCount int
	Results           []Result // In input order.
}

// SubmitOnce submits a job so that each payload is published at most once,
// however often the call is repeated after errors, crashes or power loss. It
// syncs the encrypted bytes to the state file before sending any. A repeated
// call sends those of them that have no saved receipt. The label comes from
// FindOpenNetwork, so nothing is encrypted or saved while no quorum answers.
//
// Failures of single submissions are in the report. If the receipts cannot be
// saved, both the report and an error are returned.
func (c *Client) SubmitOnce(ctx context.Context, job Job) (*Report, error) {
	if (len(job.Payloads) == 0) == (len(job.Submissions) == 0) {
		return nil, errors.New("expected exactly one of Job.Payloads and Job.Submissions")
	} else if job.StatePath == "" && job.StateDirectory == "" {
		return nil, errors.New("expected Job.StatePath or Job.StateDirectory")
	}
	run := &jobRun{job: job, inputDigest: job.getStateJob().ComputeDigest(c.network.ID), Report: Report{Client: c}}
	statePath, err := submitstate.ResolvePath(job.getStateJob().FormatStatePath(run.inputDigest))
	if err != nil {
		return nil, err
	}
	lock, err := submitstate.Lock(ctx, statePath)
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	run.StatePath = statePath
	if err := run.openState(ctx); err != nil {
		return nil, err
	}
	log, err := submitstate.OpenReceiptLog(statePath, run.stateSize)
	if err != nil {
		return nil, err
	}
	run.sendRemainder(ctx, log)
	outcome, _ := run.lookUpOutcome(ctx, false) // After an error the run is unfinished.
	run.IsFinished = outcome.isFinished || run.isConcluded
	if !run.isRepeat || run.isConcluded {
		// Nothing more is written, so other runs need not wait for OnReport.
		return &run.Report, errors.Join(log.Close(), lock.Close(), run.deliverReport())
	}
	return &run.Report, run.concludeRepeat(ctx, log, outcome)
}

// concludeRepeat delivers the report, records whether Job.EncryptAgain may replace the run, and closes log.
func (r *jobRun) concludeRepeat(ctx context.Context, log *submitstate.ReceiptLog, outcome runOutcome) error {
	err := r.deliverReport()
	if !outcome.isFinished && r.job.OnReport != nil { // OnReport can have waited for the outcome.
		var lookupErr error
		outcome, lookupErr = r.lookUpOutcome(ctx, true)
		r.IsFinished, err = outcome.isFinished, cmp.Or(err, lookupErr)
	}
	switch {
	case len(outcome.expiredIndexes) == len(r.Results) ||
		(outcome.isFinished && len(outcome.expiredIndexes) == 0 && err == nil):
		return errors.Join(err, log.CloseWithMark([]submitstate.SavedReceipt{}))
	case len(outcome.expiredIndexes) > 0:
		return errors.Join(err, log.CloseWithMark(submitstate.NewPartialExpiry(outcome.expiredIndexes, r.payloadKeys)))
	}
	return errors.Join(err, log.Close())
}

// jobRun is one call of SubmitOnce.
type jobRun struct {
	Report
	job         Job
	inputDigest protocol.Hash
	submissions []*protocol.Submission
	payloadKeys []submitstate.PayloadKey // Those of Job.Payloads, if the run is a repeat.
	stateSize   int64
	isRepeat    bool // Job.EncryptAgain started the run.
	isConcluded bool // Job.EncryptAgain may replace this repeat.
}

// openState resumes the run in the state file, or creates that file, or refuses the job.
func (r *jobRun) openState(ctx context.Context) error {
	state, err := submitstate.Load(r.StatePath, func(submitstate.Header) bool { return true })
	if errors.Is(err, fs.ErrNotExist) {
		return r.createState(ctx, nil)
	} else if r.job.EncryptAgain && errors.Is(err, submitstate.ErrDamagedState) {
		// This job can be the retry of a damaged repeat.
		if damaged, headerErr := submitstate.Load(r.StatePath, func(submitstate.Header) bool {
			return false
		}); headerErr != nil || damaged.IsRepeat {
			return cmp.Or(headerErr, err)
		}
		return r.createState(ctx, nil)
	} else if err != nil {
		return err
	}
	isSameInput := state.InputDigest == r.inputDigest
	if isSameInput && !(r.job.EncryptAgain && state.AllowsRepeat(r.job.getStateJob())) {
		if err := r.restoreState(ctx, state); err != nil {
			return err
		}
		r.job.getStateJob().IndexResumedRun(r.inputDigest)
		return r.signRemainder()
	} else if !r.job.EncryptAgain {
		return fmt.Errorf("%s: %w: it belongs to other payloads or another network file", r.StatePath, ErrInvalidState)
	}
	return r.createState(ctx, state)
}

// createState writes the state file. replaced is its earlier content, or nil.
func (r *jobRun) createState(ctx context.Context, replaced *submitstate.State) (err error) {
	root := r.Client
	if len(r.job.Payloads) == 0 {
		r.Client, err = root.wrapTracker(root.tracker.FindSubmissionNetwork(ctx, r.job.Submissions[0]))
	} else {
		r.Client, err = root.FindOpenNetwork(ctx)
	}
	inputCount := len(r.job.Payloads) + len(r.job.Submissions)
	if err != nil {
		return err
	} else if replaced != nil && !replaced.AllowsRepeat(r.job.getStateJob()) {
		return fmt.Errorf("%s: %w: it holds an unfinished repeat, which only its own payloads and network file resume",
			r.StatePath, ErrInvalidState)
	} else if err := r.job.getStateJob().CheckEarlierRuns(ctx, r.inputDigest, root.tracker, r.Client.tracker); err != nil {
		return err
	}
	r.submissions, r.isRepeat = r.job.Submissions, r.job.EncryptAgain
	getRange := func(start, end int) ([]*protocol.Submission, error) { return r.submissions[start:end], nil }
	if label := r.Client.GetOpenRound(); len(r.job.Payloads) > 0 {
		if isKeyAbsent(r.job.IssuerKey) && !r.Client.Configuration().Settings(label).OpenAdmission {
			return protocol.ErrUnsigned
		}
		r.submissions = make([]*protocol.Submission, 0, len(r.job.Payloads))
		getRange = func(start, end int) ([]*protocol.Submission, error) {
			encrypted, err := r.Client.Encrypt(label, r.job.Payloads[start:end], r.job.IssuerKey)
			r.submissions = append(r.submissions, encrypted...)
			return encrypted, cmp.Or(err, ctx.Err())
		}
	}
	r.Results = make([]Result, inputCount)
	header := submitstate.Header{InputDigest: r.inputDigest, NetworkID: r.Client.network.ID,
		Predecessor: r.Client.network.Predecessor,
		IsRepeat:    r.job.EncryptAgain, SubmissionCount: len(r.Results)}
	r.stateSize, err = submitstate.Write(r.StatePath, header, getRange)
	return err
}

// restoreState continues the run in state.
func (r *jobRun) restoreState(ctx context.Context, state *submitstate.State) (err error) {
	if r.Client, err = r.Client.FindNetwork(ctx, state.NetworkID); err != nil {
		return err
	}
	receiptsByID := make(map[protocol.SubmissionID]*protocol.Receipt, len(state.Receipts))
	for _, receipt := range state.Receipts {
		receiptsByID[receipt.SubmissionID] = receipt
	}
	r.submissions, r.stateSize, r.Results = state.Submissions, state.IntactSize, make([]Result, len(state.Submissions))
	// Adjacent receipts share a batch, and so a mutex in VerifyReceipt.
	err = parallel.ForBlocks(ctx, len(r.submissions), batchSize, func(_, start, end int) error {
		for index := start; index < end; index++ {
			id := r.submissions[index].ID(state.NetworkID)
			if receipt := receiptsByID[id]; receipt != nil && r.Client.VerifyReceipt(receipt) == nil {
				r.Results[index] = Result{ID: id, Receipt: receipt}
			}
		}
		return nil
	})
	_, remainder := listRemainder(r.submissions, r.Results)
	r.IsResumed, r.isRepeat, r.isConcluded, r.SavedReceiptCount = true, state.IsRepeat, state.IsConcluded, len(r.submissions)-len(remainder)
	if len(remainder) > 0 {
		// It finds moved operators and an amended min_round_size. Sending reports an outage.
		r.Client.RefreshConfiguration(ctx)
	}
	return err
}

// signRemainder lets a replaced issuer key finish the job: the ID does not cover
// the issuer signature. The same key gives the same bytes.
func (r *jobRun) signRemainder() error {
	_, remainder := listRemainder(r.submissions, r.Results)
	if len(remainder) == 0 || len(r.job.Payloads) == 0 || isKeyAbsent(r.job.IssuerKey) {
		return nil
	}
	err := r.Client.checkIssuer(remainder[0].Label(), r.job.IssuerKey)
	if errors.Is(err, protocol.ErrUnknownIssuer) || errors.Is(err, ErrWrongLabel) {
		return nil // The saved signatures are by a key that passed this check.
	} else if err != nil {
		return err
	}
	return protocol.AuthorizeSubmissions(r.Client.network.ID, remainder, r.job.IssuerKey)
}

func (r *jobRun) sendRemainder(ctx context.Context, log *submitstate.ReceiptLog) {
	indexes, remainder := listRemainder(r.submissions, r.Results)
	if r.isRepeat {
		for index := range r.job.Payloads {
			r.payloadKeys = append(r.payloadKeys, submitstate.ComputePayloadKey(&r.job.Payloads[index]))
		}
	}
	var unverified []*protocol.Submission
	if len(r.job.Submissions) > 0 {
		unverified = slices.Clone(remainder) // submitBatches clears its argument.
	}
	r.submissions, r.job.Submissions, r.job.Payloads = nil, nil, nil // The receipts can reuse their memory.
	results := r.Client.submitter.submitBatches(ctx, remainder, func(batch []Result) {
		receipts := make([]*protocol.Receipt, len(batch))
		for i, result := range batch {
			receipts[i] = result.Receipt
		}
		log.AppendReceipts(receipts)
		if r.job.OnProgress != nil {
			r.job.OnProgress(len(batch))
		}
	})
	r.Client.rejectForeignSubmissions(ctx, unverified, results)
	for i, result := range results {
		r.Results[indexes[i]] = result
	}
}

// rejectForeignSubmissions replaces wire.CodeExpired in the result of each submission whose proof fails. Operators
// check the label first, and the ID of another network's submission has an expiry proof here, even if that network
// has published it.
func (c *Client) rejectForeignSubmissions(ctx context.Context, submissions []*protocol.Submission, results []Result) {
	var indexes []int
	var expired []*protocol.Submission
	for index, submission := range submissions {
		if GetProblemCode(results[index].Err) == wire.CodeExpired {
			indexes, expired = append(indexes, index), append(expired, submission)
		}
	}
	for i, err := range c.tracker.VerifyProofs(ctx, expired) {
		if errors.Is(err, protocol.ErrUnknownKey) {
			results[indexes[i]].Err = fmt.Errorf("%w: no operator has served round %d", protocol.ErrUnknownKey, expired[i].Label())
		} else if err != nil {
			results[indexes[i]].Err = wire.NewProblem(wire.CodeInvalidSubmission,
				"the submission is damaged or is not for network %s; if it is for another, only that network's file shows its ID and its outcome", c.network.ID)
		}
	}
}

// runOutcome is zero unless every submission has a receipt, is published or has expired.
type runOutcome struct {
	isFinished     bool
	expiredIndexes []int // Indexes in Report.Results.
}

// lookUpOutcome looks up the submissions whose intake has closed. After the report it adds those that
// awaited a larger round, and reads input lists, so that it sees every round that OnReport has seen.
func (r *jobRun) lookUpOutcome(ctx context.Context, isAfterReport bool) (runOutcome, error) {
	var ids []protocol.SubmissionID
	var indexes []int
	for index, result := range r.Results {
		if GetProblemCode(result.Err) == wire.CodeExpired || (isAfterReport && GetAwaitingProblem(result.Err) != nil) {
			ids, indexes = append(ids, result.ID), append(indexes, index)
		} else if result.Err != nil {
			return runOutcome{}, nil
		}
	}
	outcome, minListCount := runOutcome{isFinished: true}, search.MinListLookupCount
	if len(ids) == 0 {
		return outcome, nil
	} else if isAfterReport {
		minListCount = 1
	}
	lookups, err := r.Client.searcher.LookUpWithForkCheck(ctx, ids, minListCount, false)
	if err != nil {
		return runOutcome{}, err
	}
	for i, lookup := range lookups {
		switch lookup.Status {
		case wire.StatusPending:
			return runOutcome{}, nil
		case wire.StatusExpired:
			outcome.expiredIndexes = append(outcome.expiredIndexes, indexes[i])
		}
	}
	return outcome, nil
}

func (r *jobRun) deliverReport() error {
	if r.job.OnReport == nil {
		return nil
	}
	return r.job.OnReport(&r.Report)
}
