package cascade

import (
	"errors"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	testRound    = 1
	testRowCount = 100
)

var decidedInput = roundrecord.ChainInput{Round: testRound, InputRoot: protocol.Hash{1}, RowCount: testRowCount, List: protocol.Hash{2}}

// fixture is operator 1, whose peers serve the files of every announced chain with valid proofs.
type fixture struct {
	*Cascade
	jobs []machine.Job
}

func (*fixture) IsSuspected(int) bool { return false }

func (*fixture) GetClockOffset(int) time.Duration { return 0 }

func newFixture() *fixture {
	f := new(fixture)
	f.Cascade = New(machinetest.NewEnv(1, 9), f)
	return f
}

func getTestHash(kind FileKind, operator int) protocol.Hash {
	return protocol.Hash{10, byte(kind), byte(operator)}
}

// runJobs finishes the jobs that lead to the gate.
func (f *fixture) runJobs() {
	for jobs := f.env.TakeEffects().Jobs; len(jobs) > 0; jobs = f.env.TakeEffects().Jobs {
		f.jobs = append(f.jobs, jobs...)
		for _, job := range jobs {
			switch job := job.(type) {
			case OpenInput:
				f.HandleResult(Done{Task: job.Task, Hashes: []protocol.Hash{decidedInput.List}})
			case Fetch:
				f.HandleResult(Done{Task: job.Task, Hashes: []protocol.Hash{getTestHash(job.File.Kind, job.File.Operator)}})
			case AddProof:
				if t := f.rounds[0].taskByKey[taskKey{kind: verifyTask, file: f.rounds[0].findChain(job.Record.Chain).getChainFile(ProofFile, 0)}]; t.addedProvers.Len() >= 5 {
					f.HandleResult(Done{Task: job.Task})
				}
			}
		}
	}
}

func countJobs[Job any](f *fixture) (count int) {
	for _, job := range f.jobs {
		if _, ok := job.(Job); ok {
			count++
		}
	}
	return count
}

// newChainRecords returns the signed stages of a chain by shufflers over input, and then their proofs.
func newChainRecords(input roundrecord.ChainInput, shufflers ...int) Records {
	records := Records{Round: input.Round}
	var stage roundrecord.Stage
	for i, operator := range shufflers {
		if stage = stage.NextStage(operator); i == 0 {
			stage = input.FirstStage(0, operator)
		}
		stage.OutputList = getTestHash(ListFile, operator)
		records.Records = append(records.Records, Record{Stage: &roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(operator, stage.Statement())}})
	}
	var previous roundrecord.Projection
	for i, operator := range shufflers {
		proof := roundrecord.ShuffleProof{Round: input.Round, Chain: stage.ID(), Position: i + 1, Operator: operator, Input: previous, Proof: getTestHash(ProofFile, operator)}
		if proof.Position < len(shufflers) {
			proof.Output = roundrecord.Projection{A: getTestHash(ColumnAFile, operator), B: getTestHash(ColumnBFile, operator)}
		}
		proof.Signature, previous = machinetest.Sign(operator, proof.Statement()), proof.Output
		records.Records = append(records.Records, Record{Proof: &proof})
	}
	return records
}

func TestGateNeedsEveryCondition(t *testing.T) {
	for name, test := range map[string]struct {
		breakCondition func(r *round, c *chain)
		expected       error
	}{
		"open":             {func(*round, *chain) {}, nil},
		"halted":           {func(r *round, _ *chain) { r.isHalted = true }, errHalted},
		"undecided":        {func(r *round, _ *chain) { r.isDecided = false }, errUndecided},
		"too few rows":     {func(r *round, _ *chain) { r.minRowCount++ }, errTooFewRows},
		"unverified":       {func(_ *round, c *chain) { c.isVerified = false }, errUnverified},
		"replaced list":    {func(r *round, c *chain) { r.openFile(c.getFile(ListFile)).hash[0]++ }, errUnverified},
		"unreleased":       {func(r *round, _ *chain) { r.isReleased = false }, errNotReleased},
		"other root":       {func(r *round, _ *chain) { r.input.InputRoot[0]++ }, roundrecord.ErrBrokenLink},
		"other list":       {func(r *round, _ *chain) { r.input.List[0]++ }, roundrecord.ErrBrokenLink},
		"other projection": {func(_ *round, c *chain) { c.proofs[2].Input.B[0]++ }, roundrecord.ErrProjectionMismatch},
		"short chain":      {func(_ *round, c *chain) { c.lineage = c.lineage[:4] }, roundrecord.ErrTooFewShuffles},
	} {
		f := newFixture()
		f.Decide(testRound, decidedInput.InputRoot, testRowCount, testRowCount)
		f.Release(testRound)
		f.HandleMessage(2, newChainRecords(decidedInput, 2, 3, 4, 5, 6))
		f.runJobs()
		r := f.rounds[0]
		test.breakCondition(r, r.chains[0])
		if _, err := r.openGate(r.chains[0]); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}

func TestPeersCannotRequestDecryption(t *testing.T) {
	subset, otherList := decidedInput, decidedInput
	subset.RowCount--
	otherList.List[0]++
	valid, unsigned := newChainRecords(decidedInput, 2, 3, 4, 5, 6), newChainRecords(decidedInput, 2, 3, 4, 5, 6)
	unsigned.Records[7].Proof.Signature.Bytes[0]++
	for name, test := range map[string]struct {
		records                        Records
		isUndecided, isHalted, isGated bool
	}{
		"valid chain":    {records: valid, isGated: true},
		"undecided set":  {records: valid, isUndecided: true},
		"after a fork":   {records: valid, isHalted: true},
		"subset":         {records: newChainRecords(subset, 2, 3, 4, 5, 6)},
		"other rows":     {records: newChainRecords(otherList, 2, 3, 4, 5, 6)},
		"short chain":    {records: newChainRecords(decidedInput, 2, 3, 4, 5)},
		"four operators": {records: newChainRecords(decidedInput, 2, 3, 4, 5, 2)},
		"unsigned proof": {records: unsigned},
	} {
		f := newFixture()
		if f.Propose(testRound, decidedInput.InputRoot, testRowCount); !test.isUndecided {
			f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
		}
		if f.Release(testRound); test.isHalted {
			f.Halt()
		}
		f.HandleMessage(2, test.records)
		chainID := test.records.Records[len(test.records.Records)-1].Proof.Chain
		f.HandleMessage(2, Status{Round: testRound, Requests: []ShareRequest{{chainID, 0}}})
		f.runJobs()
		if shareCount, checkCount := countJobs[CreateShare](f), countJobs[CreateCheckShare](f); (shareCount > 0) != test.isGated || (checkCount > 0) != test.isGated {
			t.Errorf("%s: %d shares and %d check shares, expected some: %t", name, shareCount, checkCount, test.isGated)
		}
	}
}

func TestHaltWithholdsSharesInProgress(t *testing.T) {
	f := newFixture()
	f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
	f.Release(testRound)
	f.HandleMessage(2, newChainRecords(decidedInput, 2, 3, 4, 5, 6))
	f.runJobs()
	f.Halt()
	job := f.jobs[slices.IndexFunc(f.jobs, func(job machine.Job) bool { _, ok := job.(CreateCheckShare); return ok })].(CreateCheckShare)
	f.HandleResult(Done{Task: job.Task, CheckShare: make([]byte, decrypt.CheckShareSize)})
	if effects := f.env.TakeEffects(); len(effects.Messages) > 0 || !slices.Contains(effects.Jobs, machine.Job(Cancel{job.Task})) {
		t.Errorf("effects %+v, expected a cancellation and no message", effects)
	}
}

func TestStageIsSignedOnlyForTheSignedInput(t *testing.T) {
	f := newFixture()
	f.env.Self, f.env.Keys = 3, machinetest.Keys{Self: 3, RosterSize: 9}
	f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
	f.runJobs()
	shuffle := f.jobs[slices.IndexFunc(f.jobs, func(job machine.Job) bool { _, ok := job.(Shuffle); return ok })].(Shuffle)
	f.HandleResult(Done{Task: shuffle.Task, Hashes: []protocol.Hash{{20}, {21}}})
	stage := decidedInput.FirstStage(0, 2)
	stage.OutputList = protocol.Hash{99}
	f.HandleMessage(2, Records{testRound, []Record{{Stage: &roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(2, stage.Statement())}}}})
	f.jobs = f.env.TakeEffects().Jobs
	if count := f.rounds[0].recordCounts[3]; count != 0 || countJobs[Shuffle](f) != 1 {
		t.Errorf("%d own records and %d new shuffles, expected 0 and 1", count, countJobs[Shuffle](f))
	}
}

func TestOnlyOldestRoundRuns(t *testing.T) {
	f := newFixture()
	for number := range uint64(50) {
		f.Decide(number+1, decidedInput.InputRoot, testRowCount, 1)
	}
	if f.runJobs(); countJobs[OpenInput](f) != 1 {
		t.Errorf("%d of 50 overdue rounds were opened, expected 1", countJobs[OpenInput](f))
	}
}

func TestRecordsOfOneSignerAreBounded(t *testing.T) {
	f := newFixture()
	for i := range 1000 {
		f.HandleMessage(2, newChainRecords(roundrecord.ChainInput{Round: testRound, RowCount: i + 1, List: decidedInput.List}, 2))
		f.HandleMessage(2, Records{Round: uint64(i)})
	}
	if r := f.rounds[0]; len(f.rounds) != futureRoundCount || len(r.records) != r.getRecordLimit() {
		t.Errorf("kept %d rounds and %d records, expected %d and %d", len(f.rounds), len(r.records), futureRoundCount, r.getRecordLimit())
	}
}
