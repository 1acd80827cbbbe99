package operator

import (
	"context"
	"errors"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/admission"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

// backend implements api.Backend with the operator's current node.
type backend struct{ operator *Operator }

func (b backend) getNode() *node { return b.operator.node.Load() }

func (b backend) Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult {
	start := time.Now()
	results := b.getNode().admission.Submit(ctx, submissions)
	if b.operator.membership.IsRetired {
		b.markExpiredSubmissions(submissions, results)
	}
	b.operator.metrics.observeSubmissions(results, time.Since(start))
	return results
}

// markExpiredSubmissions replaces the refusals for the labels of a retired operator's own rounds. It never
// ends its recovery, so a client would otherwise retry them until its timeout.
func (b backend) markExpiredSubmissions(submissions [][]byte, results []wire.SubmitResult) {
	for i, encoded := range submissions {
		if submission, err := protocol.ParseSubmission(encoded); err == nil && submission.Label() <= b.GetLatestRound() {
			results[i].Problem = wire.NewProblem(wire.CodeExpired, "intake for label %d has closed", submission.Label())
		}
	}
}

// PassesAll implements admission.Filter.
func (backend) PassesAll() bool { return true }

// getSubmissionFilter returns nil until the API has started.
func (o *Operator) getSubmissionFilter() admission.Filter {
	filter, _ := o.submissionFilter.Load().(admission.Filter)
	return filter
}

func (b backend) IsPending(id protocol.SubmissionID) bool { return b.getNode().admission.IsPending(id) }

func (b backend) GetStatus() wire.Status { return b.operator.getPublicStatus(b.getNode()) }

func (b backend) GetLatestRound() uint64 { return b.getNode().archive.GetLatestRound() }

func (b backend) WaitForRound(ctx context.Context, round uint64) error {
	if b.operator.membership.IsRetired && round > b.GetLatestRound() {
		return api.ErrRetired
	}
	err := b.getNode().archive.WaitForRound(ctx, round)
	if errors.Is(err, archive.ErrUnavailable) {
		return wire.NewProblem(wire.CodeRecovering, "the operator publishes no further round until it has restarted")
	}
	return err
}

func (b backend) GetRound(round uint64) (*wire.Round, error) {
	published, err := b.getNode().archive.GetRound(round)
	return published, convertError(err)
}

func (b backend) GetTrace(round uint64) *wire.Trace {
	return b.getNode().reporter.traces.GetTrace(round)
}

func (b backend) OpenInputIDs(round uint64) (api.File, error) {
	return convertFile(b.getNode().archive.OpenList(round, protocol.InputsFile))
}

func (b backend) OpenUncheckedInputIDs(round uint64) (api.UncheckedFile, error) {
	return b.getNode().archive.OpenUncheckedInputIDs(round)
}

func (b backend) StoreInputIndex(round uint64, nodes []byte) error {
	return b.getNode().archive.StoreInputIndex(round, nodes)
}

func (b backend) OpenInputIndex(round uint64) (api.UncheckedFile, error) {
	return b.getNode().archive.OpenInputIndex(round)
}

func (b backend) OpenOutputs(round uint64) (api.File, error) {
	return convertFile(b.getNode().archive.OpenList(round, protocol.OutputsFile))
}

func (b backend) OpenTranscriptFile(round uint64, name string) (api.File, error) {
	return convertFile(b.getNode().getTranscriptArchive().OpenTranscriptFile(round, name))
}

func (b backend) GetJointKeys() map[protocol.Hash]protocol.JointKey {
	return b.getNode().loop.GetStatus().JointKeys
}

func (b backend) GetRosters() *protocol.Network {
	network, _ := b.getNode().getRosters(b.GetLatestRound()) // The caller cannot read that round either.
	return network
}

func (b backend) GetAmendments() []protocol.AdoptedAmendment {
	return b.getNode().loop.GetStatus().Configuration.Amendments(protocol.MaxRound)
}

func (b backend) GetEvidence() []roundrecord.Evidence { return b.getNode().archive.GetEvidence() }

func (b backend) OpenEvidenceFile(hash protocol.Hash) (api.File, error) {
	return convertFile(b.getNode().archive.OpenEvidenceFile(hash))
}

func convertFile(file *archive.File, err error) (api.File, error) {
	if err != nil {
		return nil, convertError(err)
	}
	return file, nil
}

// convertError translates the archive's errors into those of api.Backend.
func convertError(err error) error {
	switch {
	case errors.Is(err, archive.ErrUnavailable), errors.Is(err, archive.ErrUnreachable):
		return wire.NewProblem(wire.CodeRecovering, "%v", err)
	case errors.Is(err, archive.ErrUnobtainable):
		return wire.NewProblem(wire.CodePruned, "%v; try a mirror", err)
	case errors.Is(err, archive.ErrPruned):
		return api.ErrPruned
	}
	return err
}
