package cascade

import (
	"errors"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/protocol"
)

// newChainRecords returns signed records of a chain by shufflers over input, with a share by each.
func newChainRecords(input protocol.ChainInput, shufflers ...int) Records {
	records := Records{Round: input.Round}
	var stage protocol.StageV1
	for i, operator := range shufflers {
		if stage = stage.NextStage(operator); i == 0 {
			stage = input.FirstStageV1(operator)
		}
		stage.OutputList = protocol.Hash{10, byte(i)}
		keys := getNetwork().GetKeys(operator)
		shuffle := protocol.ShuffleV1{Stage: stage, Proof: protocol.Hash{11, byte(i)}}
		shuffle.Signature = keys.Sign(shuffle.Statement())
		records.Lists = append(records.Lists, List{stage, keys.Sign(stage.ListStatement())})
		records.Shuffles = append(records.Shuffles, shuffle)
	}
	for _, operator := range shufflers {
		share := protocol.NewShareV1(stage, operator, protocol.Hash{12, byte(operator)})
		share.Signature = getNetwork().GetKeys(operator).Sign(share.Statement())
		records.Shares = append(records.Shares, share)
	}
	return records
}

var decidedInput = protocol.ChainInput{Round: testRound, InputRoot: inputRoot, RowCount: testRowCount, List: inputList}

func TestGateNeedsEveryCondition(t *testing.T) {
	for name, test := range map[string]struct {
		breakCondition func(r *round)
		expected       error
	}{
		"open":        {func(*round) {}, nil},
		"halted":      {func(r *round) { r.isHalted = true }, errHalted},
		"undecided":   {func(r *round) { r.isDecided = false }, errUndecided},
		"too small":   {func(r *round) { r.minRowCount = testRowCount + 1 }, errTooSmall},
		"unverified":  {func(r *round) { r.stages[4].isVerified = false }, errUnverified},
		"unreleased":  {func(r *round) { r.isReleased = false }, errNotReleased},
		"other root":  {func(r *round) { r.input.InputRoot[0]++ }, protocol.ErrBrokenLink},
		"other list":  {func(r *round) { r.input.List[0]++ }, protocol.ErrBrokenLink},
		"short chain": {func(r *round) { r.stages = r.stages[:4] }, protocol.ErrTooFewShuffles},
		"repeated":    {func(r *round) { r.stages[4].Operator = 2 }, protocol.ErrRepeatedShuffler},
	} {
		n := newCluster(t).nodes[0]
		n.Decide(testRound, inputRoot, testRowCount, 1)
		n.HandleMessage(2, newChainRecords(decidedInput, 2, 3, 4, 5, 6))
		r := n.rounds[0]
		r.input, r.isReleased = decidedInput, true
		for _, s := range r.stages {
			s.isVerified = true
		}
		test.breakCondition(r)
		if _, err := r.openGate(r.stages[len(r.stages)-1]); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}

// Peers ask for a share by announcing their own for a chain.
func TestPeersCannotRequestDecryption(t *testing.T) {
	subset, otherList := decidedInput, decidedInput
	subset.RowCount--
	otherList.List[0]++
	unsigned := newChainRecords(decidedInput, 2, 3, 4, 5, 6)
	unsigned.Shuffles[2].Signature.Bytes[0]++
	for name, test := range map[string]struct {
		records       Records
		isUndecided   bool
		expectedCount int
	}{
		"valid chain":    {records: newChainRecords(decidedInput, 2, 3, 4, 5, 6), expectedCount: 1},
		"undecided set":  {records: newChainRecords(decidedInput, 2, 3, 4, 5, 6), isUndecided: true},
		"subset":         {records: newChainRecords(subset, 2, 3, 4, 5, 6)},
		"other rows":     {records: newChainRecords(otherList, 2, 3, 4, 5, 6)},
		"short chain":    {records: newChainRecords(decidedInput, 2, 3, 4)},
		"four operators": {records: newChainRecords(decidedInput, 2, 3, 4, 1, 2)},
		"unsigned proof": {records: unsigned},
	} {
		c := newCluster(t)
		n := c.nodes[0]
		for _, peer := range c.nodes[1:] {
			for i := range byte(10) {
				r := peer.openRound(testRound)
				r.heldFiles = append(r.heldFiles, File{ListFile, testRowCount, protocol.Hash{10, i}}, File{ProofFile, testRowCount, protocol.Hash{11, i}})
			}
		}
		n.HandleMessage(2, test.records)
		if n.Propose(testRound, inputRoot, testRowCount); !test.isUndecided {
			n.Decide(testRound, inputRoot, testRowCount, 1)
		}
		n.Release(testRound)
		c.runUntil(never, func() bool { return c.now > time.Minute })
		if actual := countJobs[CreateShare](n); actual != test.expectedCount {
			t.Errorf("%s: %d shares, expected %d", name, actual, test.expectedCount)
		}
	}
}

func TestHaltWithholdsShareInProgress(t *testing.T) {
	c := newCluster(t)
	n := c.nodes[0]
	c.decideInput()
	c.runUntil(time.Minute, func() bool { return countJobs[CreateShare](n) > 0 })
	n.Halt()
	c.runUntil(never, func() bool { return c.now > time.Minute })
	if _, hasOutput := n.GetOutput(testRound); hasOutput || slices.ContainsFunc(n.rounds[0].stages, n.rounds[0].holdsOwnShare) {
		t.Error("a halted operator announced a share or decrypted")
	}
}

func TestRecordsOfOneSignerAreBounded(t *testing.T) {
	n := newCluster(t).nodes[0]
	for i := range 2 * maxRecordCount {
		n.HandleMessage(2, newChainRecords(protocol.ChainInput{Round: testRound, RowCount: i + 1}, 2))
		n.HandleMessage(2, Records{Round: uint64(i)})
	}
	if len(n.rounds) != futureRoundCount || len(n.rounds[0].recordIDs) != maxRecordCount {
		t.Errorf("kept %d rounds and %d records, expected %d and %d", len(n.rounds), len(n.rounds[0].recordIDs), futureRoundCount, maxRecordCount)
	}
}
