package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	testRound    = 1
	testRowCount = 100
)

var decidedInput = roundrecord.ChainInput{Round: testRound, InputRoot: protocol.Hash{1}, RowCount: testRowCount, List: protocol.Hash{2}}

// fixture is an operator whose peers serve the files of every announced chain with valid proofs.
type fixture struct {
	*Cascade
	jobs              []machine.Job
	faulty, suspected machine.OperatorSet
	stopped           machine.OperatorSet
	idleTimes         [10]time.Duration

	workerCount        int
	rowTime            time.Duration
	conclusiveRowTimes map[int]time.Duration
}

func (f *fixture) IsSuspected(operator int) bool { return f.suspected.Contains(operator) }

func (f *fixture) GetIdleTime(operator int) time.Duration { return f.idleTimes[operator] }

func (f *fixture) ReportsFault(operator int) bool { return f.faulty.Contains(operator) }

func (f *fixture) HasStopped(operator int) bool { return f.stopped.Contains(operator) }

func (*fixture) GetTimeout() time.Duration { return 1500 * time.Millisecond }

func (*fixture) GetClockOffset(int) time.Duration { return 0 }

func (f *fixture) GetWorkerCount() int { return f.workerCount }

func (f *fixture) GetRowTime() time.Duration { return f.rowTime }

func (f *fixture) GetConclusiveRowTime(operator int) time.Duration {
	return f.conclusiveRowTimes[operator]
}

func newFixture() *fixture { return newFixtureAt(1) }

func newFixtureAt(self int) *fixture {
	f := new(fixture)
	f.Cascade = New(machinetest.NewEnv(self, 9), f, Options{})
	return f
}

func getTestHash(kind job.FileKind, operator int) protocol.Hash {
	return protocol.Hash{10, byte(kind), byte(operator)}
}

// runJobs finishes the jobs that lead to the gate.
func (f *fixture) runJobs() {
	for jobs := f.env.TakeEffects().Jobs; len(jobs) > 0; jobs = f.env.TakeEffects().Jobs {
		f.jobs = append(f.jobs, jobs...)
		for _, spec := range jobs {
			switch spec := spec.(type) {
			case job.OpenInput:
				f.HandleResult(job.Done{Task: spec.Task, Hashes: []protocol.Hash{decidedInput.List}})
			case job.Fetch:
				f.HandleResult(job.Done{Task: spec.Task, Hashes: []protocol.Hash{getTestHash(spec.File.Kind, spec.File.Operator)}})
			case job.AddProof:
				c := f.rounds[0].log.FindChain(spec.Record.Chain)
				if f.rounds[0].work.FindTaskByID(spec.Task).AddedProvers.Len() == c.Position {
					f.HandleResult(job.Done{Task: spec.Task, Verdict: gate.Verdict{Chain: c.StageID, FirstList: decidedInput.List, LastList: c.OutputList, Proofs: c.ListProofs()}})
				}
			}
		}
	}
}

func countJobs[Job any](f *fixture) (count int) {
	for _, spec := range f.jobs {
		if _, ok := spec.(Job); ok {
			count++
		}
	}
	return count
}

// newChainRecords returns the signed stages of a chain by shufflers over input, and then their proofs.
func newChainRecords(input roundrecord.ChainInput, shufflers ...int) recordlog.Records {
	records := recordlog.Records{Round: input.Round}
	var stage roundrecord.Stage
	for i, operator := range shufflers {
		if stage = stage.NextStage(operator); i == 0 {
			stage = input.FirstStage(0, operator)
		}
		stage.OutputList = getTestHash(job.ListFile, operator)
		records.Records = append(records.Records, recordlog.Record{Stage: &roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(operator, stage.Statement())}})
	}
	var previous roundrecord.Projection
	for i, operator := range shufflers {
		proof := roundrecord.ShuffleProof{Round: input.Round, Chain: stage.ID(), Position: i + 1, Operator: operator, Input: previous, Proof: getTestHash(job.ProofFile, operator)}
		if proof.Position < len(shufflers) {
			proof.Output = roundrecord.Projection{A: getTestHash(job.ColumnAFile, operator), B: getTestHash(job.ColumnBFile, operator)}
		}
		proof.Signature, previous = machinetest.Sign(operator, proof.Statement()), proof.Output
		records.Records = append(records.Records, recordlog.Record{Proof: &proof})
	}
	return records
}

// rosterOrder is the ring of testRound without a RingOrder.
var rosterOrder = []int{2, 3, 4, 5, 6, 7, 8, 9, 1}

// testRun is testRound at one operator.
type testRun struct {
	*round
	fixture *fixture
}

// newDecidedRound returns testRound at operator self. Its jobs end only through finishTask.
func newDecidedRound(self int) *testRun { return newFixtureAt(self).decideRound(testRowCount) }

func (f *fixture) decideRound(rowCount int) *testRun {
	f.Decide(testRound, decidedInput.InputRoot, rowCount, 1)
	return &testRun{f.rounds[0], f}
}

// newOpenedRound is newDecidedRound with the input list held.
func newOpenedRound(self int) *testRun {
	r := newDecidedRound(self)
	r.finishInput()
	return r
}

func (r *testRun) finishTask(kind workspace.TaskKind, file job.File, hashes ...protocol.Hash) {
	r.fixture.HandleResult(job.Done{Task: r.work.FindTask(workspace.TaskKey{Kind: kind, File: file}).Task, Hashes: hashes})
}

// finishInput also ends the input's Preload, whose duration would extend the budgets.
func (r *testRun) finishInput() {
	r.finishTask(workspace.OpenTask, r.getInputFile(), decidedInput.List)
	r.finishTask(workspace.PreloadTask, r.getInputFile())
}

func (r *testRun) announceInputList(peer int) {
	r.fixture.HandleMessage(peer, gossip.Status{Round: testRound,
		Files: []workspace.HeldFile{workspace.NewHeldFile(r.getInputFile(), decidedInput.List)}})
}

// finishShuffle supplies the predecessor's list, and completes the operator's own shuffle.
func (r *testRun) finishShuffle() {
	index := slices.Index(r.attempt.Order, r.env.Self)
	r.finishTask(workspace.FetchTask, r.attempt.Lists[index], getTestHash(job.ListFile, r.attempt.Order[index-1]))
	r.finishTask(workspace.ShuffleTask, r.attempt.Lists[index+1], getTestHash(job.ListFile, r.env.Self), getTestHash(job.ColumnAFile, r.env.Self))
}

func (r *testRun) receiveRecords(records ...recordlog.Record) {
	r.fixture.HandleMessage(2, recordlog.Records{Round: testRound, Records: records})
}

func (r *testRun) runFor(duration time.Duration) {
	for end := r.env.Uptime + duration; r.env.Uptime < end; r.fixture.Tick() {
		r.env.Uptime += timing.PlanInterval
	}
}

func signStage(stage roundrecord.Stage, outputList protocol.Hash) recordlog.Record {
	stage.OutputList = outputList
	return recordlog.Record{Stage: &roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(stage.Operator, stage.Statement())}}
}

func signAccusation(accuser, accused int) recordlog.Record {
	return recordlog.Record{Accusation: &exclusion.Accusation{Accused: accused, Signature: machinetest.Sign(accuser, exclusion.Accusation{Accused: accused}.Statement(testRound))}}
}
