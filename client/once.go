package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// Job is the input of SubmitOnce.
type Job struct {
	// Payloads are encrypted for the open round. Equal payloads are separate submissions.
	Payloads []protocol.Payload
	// IssuerKey signs the encrypted Payloads. It may be nil under open admission.
	IssuerKey crypto.Signer
	// Submissions are signed submissions to send instead of Payloads.
	Submissions []*protocol.Submission

	// StatePath is the state file. If it is empty, the file is in StateDirectory
	// and is named by a hash of the network ID and the payloads. Whoever reads it
	// can test a guess of the payloads, so its mode is 0600.
	StatePath, StateDirectory string
	// EncryptAgain replaces an existing state file. Payloads that the earlier run
	// submitted are then published a second time. If that run also had EncryptAgain,
	// it is resumed instead, so that a retry adds nothing, unless all of its submissions
	// have expired, or all have succeeded and OnReport has too.
	EncryptAgain bool
	// OnProgress, if set, is called concurrently with the size of each finished batch.
	OnProgress func(submissionCount int)
	// OnReport, if set, receives the report before the run is recorded as concluded, and
	// SubmitOnce returns its error. With EncryptAgain, wait for publication and store the
	// results here, so that a rerun after a crash in those steps adds nothing.
	OnReport func(*Report) error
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
	run := &jobRun{job: job, inputDigest: job.computeDigest(c.network.ID), Report: Report{Client: c}}
	run.StatePath = job.formatStatePath(run.inputDigest)
	lock, err := lockState(ctx, run.StatePath)
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	statePath := run.StatePath
	if err := run.restoreState(ctx); err != nil && !(job.EncryptAgain && errors.Is(err, ErrInvalidState)) {
		return nil, err
	}
	if !run.IsResumed || (job.EncryptAgain && run.isConcluded) {
		run.Report = Report{Client: c, StatePath: statePath}
		err = run.createState(ctx)
	} else {
		err = run.signRemainder()
	}
	if err != nil {
		return nil, err
	}
	log, err := openReceiptLog(statePath, run.stateSize)
	if err != nil {
		return nil, err
	}
	run.sendRemainder(ctx, log)
	var expiredCount int
	run.IsFinished, expiredCount = run.lookUpOutcomes(ctx)
	run.IsFinished = run.IsFinished || run.isConcluded
	if !run.isRepeat || run.isConcluded {
		// Nothing more is written, so other runs need not wait for OnReport.
		return &run.Report, errors.Join(log.Close(), lock.Close(), run.deliverReport())
	}
	err = run.deliverReport()
	if expiredCount == len(run.Results) || (run.IsFinished && expiredCount == 0 && err == nil) {
		log.markConcluded()
	}
	return &run.Report, errors.Join(err, log.Close())
}

func (j Job) formatStatePath(inputDigest protocol.Hash) string {
	return cmp.Or(j.StatePath, filepath.Join(j.StateDirectory, inputDigest.String()+".state"))
}

func (j Job) computeDigest(networkID protocol.Hash) protocol.Hash {
	digest := sha256.New()
	fmt.Fprintf(digest, "petrel/v1/submit-state %s %d %d\n", networkID, len(j.Payloads), len(j.Submissions))
	for i := range j.Payloads {
		digest.Write(j.Payloads[i][:])
	}
	for _, submission := range j.Submissions {
		digest.Write(submission[:])
	}
	return protocol.Hash(digest.Sum(nil))
}

// jobRun is one call of SubmitOnce.
type jobRun struct {
	Report
	job         Job
	inputDigest protocol.Hash
	submissions []*protocol.Submission
	stateSize   int64
	isRepeat    bool // Job.EncryptAgain started the run.
	isConcluded bool // Job.EncryptAgain may replace this repeat.
}

func (r *jobRun) createState(ctx context.Context) (err error) {
	r.submissions, r.isRepeat, r.isConcluded = r.job.Submissions, r.job.EncryptAgain, false
	getRange := func(start, end int) ([]*protocol.Submission, error) { return r.submissions[start:end], nil }
	if len(r.job.Payloads) == 0 {
		r.Client.RefreshConfiguration(ctx) // It finds operators that have moved. Sending reports an outage.
	} else if r.Client, err = r.Client.FindOpenNetwork(ctx); err != nil {
		return err
	} else if label := r.Client.GetOpenRound(); isKeyAbsent(r.job.IssuerKey) && !r.Client.Configuration().Settings(label).OpenAdmission {
		return protocol.ErrUnsigned
	} else {
		r.submissions = make([]*protocol.Submission, 0, len(r.job.Payloads))
		getRange = func(start, end int) ([]*protocol.Submission, error) {
			encrypted, err := r.Client.Encrypt(label, r.job.Payloads[start:end], r.job.IssuerKey)
			r.submissions = append(r.submissions, encrypted...)
			return encrypted, cmp.Or(err, ctx.Err())
		}
	}
	r.Results = make([]Result, len(r.job.Payloads)+len(r.job.Submissions))
	header := stateHeader{InputDigest: r.inputDigest, NetworkID: r.Client.network.ID, IsRepeat: r.job.EncryptAgain, SubmissionCount: len(r.Results)}
	r.stateSize, err = writeState(r.StatePath, header, getRange)
	return err
}

// restoreState sets IsResumed if the state file holds a run that the job can continue.
func (r *jobRun) restoreState(ctx context.Context) error {
	// An empty file, as mktemp makes, was never written here: writing is atomic.
	if info, err := os.Stat(r.StatePath); errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() == 0) {
		return r.checkPredecessorState()
	}
	file, err := os.Open(r.StatePath)
	if err != nil {
		return err
	}
	defer file.Close()
	state, err := readState(file)
	if err == nil && state.InputDigest != r.inputDigest {
		err = fmt.Errorf("%w: it belongs to other payloads or another network", ErrInvalidState)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.StatePath, err)
	} else if r.job.EncryptAgain && !state.IsRepeat {
		return nil
	}
	if r.Client, err = r.Client.FindNetwork(ctx, state.NetworkID); err != nil {
		return err
	}
	receiptsByID := make(map[protocol.SubmissionID]*protocol.Receipt, len(state.receipts))
	for _, receipt := range state.receipts {
		receiptsByID[receipt.SubmissionID] = receipt
	}
	r.submissions, r.stateSize, r.Results = state.submissions, state.intactSize, make([]Result, len(state.submissions))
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
	r.IsResumed, r.isRepeat, r.isConcluded, r.SavedReceiptCount = true, state.IsRepeat, state.isConcluded, len(r.submissions)-len(remainder)
	return err
}

// checkPredecessorState refuses a job that was started with the predecessor's network
// file, whose default state file has another name.
func (r *jobRun) checkPredecessorState() error {
	predecessor := r.Client.network.Predecessor
	if predecessor.IsZero() || r.job.StatePath != "" {
		return nil
	}
	file, err := os.Open(r.job.formatStatePath(r.job.computeDigest(predecessor)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if r.job.EncryptAgain {
		if state, err := readState(file); errors.Is(err, ErrInvalidState) || (err == nil && (!state.IsRepeat || state.isConcluded)) {
			return nil
		}
	}
	return fmt.Errorf("%s: %w: this input was submitted with the file of the predecessor network %s, and only that file resumes it", file.Name(), ErrInvalidState, predecessor)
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

func (r *jobRun) sendRemainder(ctx context.Context, log *receiptLog) {
	indexes, remainder := listRemainder(r.submissions, r.Results)
	r.submissions, r.job.Submissions, r.job.Payloads = nil, nil, nil // The receipts can reuse their memory.
	results := r.Client.submitBatches(ctx, remainder, func(batch []Result) {
		if log.appendReceipts(batch); r.job.OnProgress != nil {
			r.job.OnProgress(len(batch))
		}
	})
	for i, result := range results {
		r.Results[indexes[i]] = result
	}
}

// lookUpOutcomes reports whether every submission has a receipt, is published or has
// expired, and if so how many have expired.
func (r *jobRun) lookUpOutcomes(ctx context.Context) (isFinished bool, expiredCount int) {
	var ids []protocol.SubmissionID
	for _, result := range r.Results {
		if GetProblemCode(result.Err) == wire.CodeExpired {
			ids = append(ids, result.ID)
		} else if result.Err != nil {
			return false, 0
		}
	}
	if len(ids) == 0 {
		return true, 0
	}
	lookups, err := r.Client.LookupAll(ctx, ids)
	for _, lookup := range lookups {
		switch lookup.Status {
		case wire.StatusPending:
			return false, 0
		case wire.StatusExpired:
			expiredCount++
		}
	}
	return err == nil, expiredCount
}

func (r *jobRun) deliverReport() error {
	if r.job.OnReport == nil {
		return nil
	}
	return r.job.OnReport(&r.Report)
}
