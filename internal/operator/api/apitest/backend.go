package apitest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// backend is one operator's view of the cluster.
type backend struct {
	*Cluster
	server *Server
}

type memoryFile struct {
	*bytes.Reader
	hash protocol.Hash
}

func newMemoryFile(data []byte) memoryFile {
	return memoryFile{bytes.NewReader(data), contenthash.Sum(data)}
}

func (f memoryFile) GetHash() protocol.Hash { return f.hash }

func (memoryFile) Close() error { return nil }

func (b *backend) Submit(_ context.Context, encoded [][]byte) []wire.SubmitResult {
	submissions, _ := roundrecord.SplitSubmissions(slices.Concat(encoded...))
	results, indexesByLabel := make([]wire.SubmitResult, len(submissions)), map[uint64][]int{}
	for i, err := range b.verifySubmissions(submissions) {
		switch label, refusal := submissions[i].Label(), b.server.faults.Load().Refusal; {
		case refusal != nil:
			results[i].Problem = refusal
		case b.refuseLabel(label) != nil:
			results[i].Problem = b.refuseLabel(label)
		case errors.Is(err, protocol.ErrUnauthorized):
			results[i].Problem = wire.NewProblem(wire.CodeUnauthorized, "%v", err)
		case err != nil:
			results[i].Problem = wire.NewProblem(wire.CodeInvalidSubmission, "%v", err)
		case b.isLabelClosed(label):
			results[i].Problem = wire.NewProblem(wire.CodeExpired, "label %d is closed", label)
		default:
			indexesByLabel[label] = append(indexesByLabel[label], i)
		}
	}
	for _, indexes := range indexesByLabel {
		var batch []*protocol.Submission
		for _, index := range indexes {
			batch = append(batch, submissions[index])
		}
		for i, receipt := range b.AddSubmissions(batch) {
			results[indexes[i]].Receipt = &receipt
		}
	}
	return results
}

func (b *backend) IsPending(id protocol.SubmissionID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.ContainsFunc(b.batches, func(batch testnet.Batch) bool { return slices.Contains(batch.IDs, id) })
}

func (b *backend) GetStatus() wire.Status {
	faults := b.server.faults.Load()
	roster, lastRound := b.findTerm()
	if roster == nil {
		return wire.Status{Version: "test", State: wire.StateRecovering}
	}
	status := wire.Status{Version: "test", State: cmp.Or(faults.State, wire.StateReady), LatestRound: lastRound}
	status.Operator, _ = roster.FindOperator(b.server.identityKey)
	_, status.RosterID = roster.SelectRoster(roster.GetFirstLabel())
	status.FailureMargin, status.Key = roster.OperatorCount()-roster.Quorum(), b.describeKey()
	for _, operator := range roster.Operators {
		if operator.Index != status.Operator {
			status.Peers = append(status.Peers, wire.PeerStatus{Operator: operator.Index, IsHeard: true, IsReady: true})
		}
	}
	if faults.IsMixing {
		status.Rounds = []wire.RoundProgress{{Round: status.LatestRound + 1, Phase: wire.PhaseShuffling}}
	}
	return status
}

func (b *backend) listRounds() (rounds []publishedRound, roundAdded <-chan struct{}) {
	b.mutex.Lock()
	roundAdded = b.roundAdded
	b.mutex.Unlock()
	_, lastRound := b.findTerm()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.rounds[:lastRound], roundAdded
}

func (b *backend) GetLatestRound() uint64 {
	rounds, _ := b.listRounds()
	return uint64(len(rounds))
}

func (b *backend) WaitForRound(ctx context.Context, round uint64) error {
	for {
		rounds, roundAdded := b.listRounds()
		if round <= uint64(len(rounds)) {
			return nil
		}
		select {
		case <-roundAdded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (b *backend) GetRound(number uint64) (*wire.Round, error) {
	rounds, _ := b.listRounds()
	transcript := rounds[number-1].transcript
	round := &wire.Round{SignedHeader: transcript.Header, PublishedAt: time.Now(), Usage: &wire.Usage{}}
	for _, operator := range transcript.Records.ListShufflers() {
		round.Shufflers = append(round.Shufflers, operator)
		round.Timeline = append(round.Timeline, wire.Event{Name: "shuffled", Operator: operator, Time: round.PublishedAt})
	}
	return round, nil
}

func (b *backend) GetTrace(uint64) *wire.Trace {
	now := time.Now()
	return &wire.Trace{Spans: []wire.Span{{Name: "Shuffle", Start: now, End: now, Outcome: wire.SpanDone}}, Samples: []wire.UsageSample{{Time: now}}}
}

func (b *backend) OpenInputIDs(round uint64) (api.File, error) {
	return b.openFile(round, protocol.InputsFile, &Faults{})
}

func (b *backend) OpenUncheckedInputIDs(round uint64) (api.UncheckedFile, error) {
	return b.OpenInputIDs(round)
}

// StoreInputIndex fails, so that the server keeps the nodes in memory.
func (b *backend) StoreInputIndex(uint64, []byte) error { return errors.ErrUnsupported }

func (b *backend) OpenInputIndex(uint64) (api.UncheckedFile, error) {
	return nil, errors.ErrUnsupported
}

func (b *backend) OpenOutputs(round uint64) (api.File, error) {
	return b.openFile(round, protocol.OutputsFile, &Faults{})
}

func (b *backend) OpenTranscriptFile(round uint64, name string) (api.File, error) {
	return b.openFile(round, name, b.server.faults.Load())
}

func (b *backend) openFile(round uint64, name string, faults *Faults) (api.File, error) {
	rounds, _ := b.listRounds()
	files := rounds[round-1].files
	if faults.Transcript != nil {
		files = faults.Transcript
	}
	if files[name] == nil || faults.TranscriptError != nil {
		return nil, cmp.Or(faults.TranscriptError, fs.ErrNotExist)
	}
	return newMemoryFile(files[name].Data), nil
}

func (b *backend) GetAmendments() []protocol.AdoptedAmendment {
	if rounds, _ := b.listRounds(); len(rounds) > 0 {
		return rounds[len(rounds)-1].transcript.Configuration.Amendments(protocol.MaxRound)
	}
	return nil
}

// AddEvidence makes every operator serve evidence and its files.
func (c *Cluster) AddEvidence(evidence roundrecord.Evidence, files ...[]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evidence = append(c.evidence, evidence)
	for _, file := range files {
		c.evidenceFiles[contenthash.Sum(file)] = file
	}
}

// AddInvalidBatchEvidence adds and returns valid evidence against operator 2, and its file.
func (c *Cluster) AddInvalidBatchEvidence() (roundrecord.Evidence, []byte) {
	submissions := c.GenerateSubmissions(1, 2)
	copy(submissions[0].Ciphertext()[32:], submissions[1].Ciphertext()[32:])
	evidence, body := roundrecord.NewInvalidBatchEvidence(c.NewBatch(2, submissions).SignedBatchHeader), roundrecord.JoinSubmissions(submissions)
	c.AddEvidence(evidence, body)
	return evidence, body
}

func (b *backend) GetEvidence() []roundrecord.Evidence {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.evidence
}

func (b *backend) OpenEvidenceFile(hash protocol.Hash) (api.File, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if file, isHeld := b.evidenceFiles[hash]; isHeld {
		return newMemoryFile(file), nil
	}
	return nil, fs.ErrNotExist
}
