package exclusion

import (
	"reflect"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

const testBudget = 5 * time.Second

func newTestDelays(stored DelayRecord) *Delays {
	roundTiming := &timing.Timing{Step: time.Second / 2, Stall: time.Second / 2, MaxFaultCount: 4}
	return NewDelays(NewSet(machinetest.NewEnv(1, 9), 1), roundTiming, stored)
}

func (d *Delays) charge(amount time.Duration, peers ...int) {
	d.EndWaits()
	for _, peer := range peers {
		d.AwaitOverdueWork(peer)
	}
	d.ChargeWaits(amount, 0)
}

// endEpoch has a quorum accuse the operators 5 to 9.
func (d *Delays) endEpoch() {
	epoch := d.exclusions.epoch
	for accused := 5; accused <= 9; accused++ {
		for accuser := 1; accuser <= 9; accuser++ {
			if accuser != accused {
				d.exclusions.CountAccusation(epoch, accused, accuser)
			}
		}
	}
	d.FollowEpoch()
}

func TestOnlyALateMinorityIsCharged(t *testing.T) {
	for lateCount, expected := range map[int]time.Duration{4: time.Second, 5: 0} {
		d := newTestDelays(DelayRecord{})
		d.charge(time.Second, []int{2, 3, 4, 5, 6}[:lateCount]...)
		if d.GetLargestCharge() != expected {
			t.Errorf("%d late peers were charged %v, expected %v", lateCount, d.GetLargestCharge(), expected)
		}
	}
}

// The allowance for a proof follows this operator's own proof, one tick behind.
func TestProofsAsSlowAsTheOwnAreNotCharged(t *testing.T) {
	d := newTestDelays(DelayRecord{})
	for allowance := time.Duration(0); allowance < time.Minute; allowance += timing.PlanInterval {
		d.EndWaits()
		d.AwaitWork(2, protocol.Hash{1}, allowance)
		d.ChargeWaits(timing.PlanInterval, 0)
	}
	if d.GetCharge(2) > timing.PlanInterval {
		t.Errorf("the peer was charged %v, expected at most %v", d.GetCharge(2), timing.PlanInterval)
	}
}

func TestOnlyPeersThatKeptRunningBecomeOutliers(t *testing.T) {
	d := newTestDelays(DelayRecord{})
	d.charge(testBudget, 2, 3, 4)
	d.MarkInterrupted(machine.NewOperatorSet(3))
	d.exclusions.CountAccusation(0, 4, 4)
	d.endEpoch()
	if d.outliers != machine.NewOperatorSet(2) || d.GetGrowth() != 1 || d.GetLargestCharge() != 0 {
		t.Errorf("outliers %09b, growth %d and charge %v, expected operator 2, 1 and 0",
			d.outliers, d.GetGrowth(), d.GetLargestCharge())
	}
}

func TestChargesOfShortEpochsAddUp(t *testing.T) {
	d := newTestDelays(DelayRecord{})
	for epoch := 1; epoch <= 3; epoch++ {
		d.charge(testBudget/6, 2)
		d.endEpoch()
		if d.IsOutlier(2) != (epoch == 3) {
			t.Errorf("in epoch %d, IsOutlier is %t", epoch, d.IsOutlier(2))
		}
	}
}

func TestOutlierReturnsIfEpochsFailWithoutIt(t *testing.T) {
	d := newTestDelays(DelayRecord{})
	d.charge(time.Hour, 2)
	for epoch := 1; epoch <= 8; epoch++ {
		d.endEpoch()
		if d.IsOutlier(2) != (epoch < 8) {
			t.Errorf("in epoch %d, IsOutlier is %t", epoch, d.IsOutlier(2))
		}
	}
}

func TestWaitsGrowOnlyOnceAQuorumWasLate(t *testing.T) {
	d := newTestDelays(DelayRecord{})
	d.charge(time.Hour, 2, 3, 4, 5)
	d.endEpoch()
	minorityGrowth := d.GetGrowth()
	d.charge(time.Hour, 2, 3, 4, 5)
	d.charge(time.Hour, 6)
	d.endEpoch()
	if minorityGrowth != 1 || d.GetGrowth() != 2 || d.outliers != 0 {
		t.Errorf("growth %d and then %d with outliers %09b, expected 1, 2 and none", minorityGrowth, d.GetGrowth(), d.outliers)
	}
}

func TestDelaysSurviveARestart(t *testing.T) {
	d := newTestDelays(DelayRecord{})
	d.charge(testBudget, 2)
	d.endEpoch()
	d.charge(time.Second, 3)
	d.Store()
	record, err := DecodeRecord(d.env.TakeEffects().Writes[0].Value, 9)
	if restarted := newTestDelays(record); err != nil || !restarted.IsOutlier(2) || restarted.GetCharge(3) != time.Second {
		t.Errorf("record %+v with error %v, expected outlier 2 and a charge of 1 s for operator 3", record, err)
	}
}

func TestRecordOfRelease040IsMigrated(t *testing.T) {
	charges := []time.Duration{0, 0, 0, 0, 0, 0, time.Second, 0, 0, 0}
	encoded := machine.Encode(map[string]any{"Round": 1, "Observations": []map[string]any{
		{"Interrupted": 0b1100, "Charged": 0b0110, "Repeated": 0, "Diagnosed": 0b1000, "Predicted": 0b10000, "Charges": nil},
		{"Interrupted": 0b1000000, "Charged": 0b100000, "Repeated": 0b1010, "Diagnosed": 0, "Predicted": 0, "Charges": charges},
	}})
	expected := DelayRecord{Round: 1, Epoch: 1, Totals: []float64{0, 0, 1, 0, 1, 0.5, 0, 0, 0, 0}, Charges: charges,
		Interrupted: machine.NewOperatorSet(7)}
	if record, err := DecodeRecord(encoded, 9); err != nil || !reflect.DeepEqual(record, expected) {
		t.Errorf("record %+v with error %v, expected %+v", record, err, expected)
	}
}

// Malicious sources can waste four fifths of an honest shuffler's budget.
func TestSpentBudgetMakesAnOutlierBesideAChargedQuorum(t *testing.T) {
	d := newTestDelays(DelayRecord{})
	d.charge(testBudget, 2, 3, 4, 5)
	d.charge(testBudget*4/5, 6)
	d.endEpoch()
	if d.outliers != machine.NewOperatorSet(2, 3, 4, 5) || d.GetGrowth() != 1 {
		t.Errorf("outliers %09b and growth %d, expected operators 2 to 5 and 1", d.outliers, d.GetGrowth())
	}
}

// The failure detector's timeout is four times as long after this operator has been cut off.
func TestSpentBudgetCountsInFullAfterTheTimeoutsHaveGrown(t *testing.T) {
	d := newTestDelays(DelayRecord{})
	d.charge(testBudget+time.Millisecond, 2)
	d.timing.Step, d.timing.Stall = 4*d.timing.Step, 4*d.timing.Stall
	if d.endEpoch(); !d.IsOutlier(2) || d.GetTotal(2) != 1 {
		t.Errorf("total %v and IsOutlier %t, expected 1 and true", d.GetTotal(2), d.IsOutlier(2))
	}
}
