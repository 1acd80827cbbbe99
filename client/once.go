package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Job is the input of SubmitOnce.
type Job struct {
	// Payloads are encrypted for the open round. Equal payloads are separate submissions.
	Payloads []protocol.Payload
	// IssuerKey signs the encrypted Payloads. It may be nil under open admission.
	IssuerKey ed25519.PrivateKey
	// Submissions are signed submissions to send instead of Payloads.
	Submissions []*protocol.Submission

	// StatePath is the state file. If it is empty, the file is in StateDirectory
	// and is named by a hash of the network ID and the payloads. Whoever reads it
	// can test a guess of the payloads, so its mode is 0600.
	StatePath, StateDirectory string
	// EncryptAgain replaces an existing state file. Payloads that the earlier run
	// submitted are then published a second time.
	EncryptAgain bool
	// OnProgress, if set, is called concurrently with the size of each finished batch.
	OnProgress func(submissionCount int)
}

// Report is the outcome of SubmitOnce.
type Report struct {
	// Client is the client of the network that the submissions are for: the
	// receiver of SubmitOnce, or that of a successor network.
	Client    *Client
	StatePath string
	// IsResumed says that the submissions came from the state file.
	IsResumed bool
	// SavedReceiptCount is the number of receipts that came from the state file.
	SavedReceiptCount int
	Results           []Result // In input order.
}

// SubmitOnce submits a job so that each payload is published at most once,
// however often the call is repeated after errors, crashes or power loss. It
// syncs the encrypted bytes to the state file before sending any. A repeated
// call sends those of them that have no saved receipt.
//
// Failures of single submissions are in the report. If the receipts cannot be
// saved, both the report and an error are returned.
func (c *Client) SubmitOnce(ctx context.Context, job Job) (*Report, error) {
	if (len(job.Payloads) == 0) == (len(job.Submissions) == 0) {
		return nil, errors.New("expected exactly one of Job.Payloads and Job.Submissions")
	} else if job.StatePath == "" && job.StateDirectory == "" {
		return nil, errors.New("expected Job.StatePath or Job.StateDirectory")
	}
	run := &jobRun{job: job, inputDigest: job.computeDigest(c.network.ID), Report: Report{Client: c, StatePath: job.StatePath}}
	if run.StatePath == "" {
		run.StatePath = filepath.Join(job.StateDirectory, run.inputDigest.String()+".state")
	}
	lock, err := lockState(ctx, run.StatePath)
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	// An empty file, as mktemp makes, was never written here: writing is atomic.
	switch content, readErr := os.ReadFile(run.StatePath); {
	case readErr != nil && !errors.Is(readErr, fs.ErrNotExist):
		err = readErr
	case len(content) > 0 && !job.EncryptAgain:
		err = run.restoreState(ctx, content)
	default:
		err = run.createState(ctx)
	}
	if err != nil {
		return nil, err
	}
	log, err := openReceiptLog(run.StatePath, run.stateSize)
	if err != nil {
		return nil, err
	}
	run.sendRemainder(ctx, log)
	return &run.Report, log.Close()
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
	stateSize   int
}

func (r *jobRun) createState(ctx context.Context) (err error) {
	r.submissions = r.job.Submissions
	// Without an answer the network file is the best knowledge, and sending reports the outage.
	refreshErr := r.Client.RefreshConfiguration(ctx)
	if len(r.job.Payloads) > 0 {
		if r.Client, err = r.Client.skipClosedNetworks(ctx); err != nil {
			return err
		}
		label := r.Client.GetOpenRound()
		if err := checkIssuer(r.Client.Configuration().Settings(label), r.job.IssuerKey); err != nil && refreshErr == nil {
			return err
		}
		if r.submissions, err = r.Client.Encrypt(label, r.job.Payloads, r.job.IssuerKey); err != nil {
			return err
		}
	}
	r.Results = make([]Result, len(r.submissions))
	r.stateSize, err = writeState(r.StatePath, stateHeader{
		InputDigest: r.inputDigest, NetworkID: r.Client.network.ID, Submissions: roundrecord.JoinSubmissions(r.submissions)})
	return err
}

// checkIssuer reports a key that the operators would refuse.
func checkIssuer(settings protocol.Settings, issuerKey ed25519.PrivateKey) error {
	if issuerKey == nil && !settings.OpenAdmission {
		return protocol.ErrUnsigned
	}
	if len(issuerKey) == ed25519.PrivateKeySize && !slices.Contains(settings.Issuers, protocol.PublicKey(issuerKey.Public().(ed25519.PublicKey))) {
		return protocol.ErrUnknownIssuer
	}
	return nil
}

func (r *jobRun) restoreState(ctx context.Context, content []byte) error {
	header, receipts, intactSize, err := parseState(content)
	if err == nil && header.InputDigest != r.inputDigest {
		err = fmt.Errorf("%w: it belongs to other payloads or another network", ErrInvalidState)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.StatePath, err)
	}
	r.IsResumed, r.stateSize = true, intactSize
	if r.Client, err = r.Client.FindNetwork(ctx, header.NetworkID); err != nil {
		return err
	}
	if r.submissions, err = roundrecord.SplitSubmissions(header.Submissions); err != nil {
		return err
	}
	receiptsByID := make(map[protocol.SubmissionID]*protocol.Receipt, len(receipts))
	for _, receipt := range receipts {
		receiptsByID[receipt.SubmissionID] = receipt
	}
	r.Results = make([]Result, len(r.submissions))
	err = parallel.For(ctx, len(r.submissions), func(_, index int) error {
		id := r.submissions[index].ID(header.NetworkID)
		if receipt := receiptsByID[id]; receipt != nil && r.Client.VerifyReceipt(receipt) == nil {
			r.Results[index] = Result{ID: id, Receipt: receipt}
		}
		return nil
	})
	_, remainder := listRemainder(r.submissions, r.Results)
	r.SavedReceiptCount = len(r.submissions) - len(remainder)
	if err != nil || r.job.IssuerKey == nil || len(r.job.Payloads) == 0 {
		return err
	}
	// The ID does not cover the issuer signature, so a replaced issuer key can
	// finish the job. The same key gives the same bytes.
	return r.Client.signSubmissions(remainder, r.job.IssuerKey)
}

func (r *jobRun) sendRemainder(ctx context.Context, log *receiptLog) {
	indexes, remainder := listRemainder(r.submissions, r.Results)
	results := r.Client.submitBatches(ctx, remainder, func(batch []Result) {
		if log.appendReceipts(batch); r.job.OnProgress != nil {
			r.job.OnProgress(len(batch))
		}
	})
	for i, result := range results {
		r.Results[indexes[i]] = result
	}
}
