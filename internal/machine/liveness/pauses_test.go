package liveness

import (
	"testing"
	"time"
)

const interruptionDuration = 2 * maxClockOffset

var interruptions = map[string]func(*fixture){
	"pause": func(f *fixture) {
		f.env.Wall = f.env.Wall.Add(interruptionDuration)
		f.ObserveTime(interruptionDuration)
	},
	"partition": func(f *fixture) {
		for peer := range f.nextHeartbeatAt {
			f.nextHeartbeatAt[peer] = f.env.Uptime + interruptionDuration + tickInterval
		}
		f.runFor(interruptionDuration)
	},
}

func TestQueuedHeartbeatsDoNotMakeClockWrong(t *testing.T) {
	for name, interrupt := range interruptions {
		f := newFixture()
		f.runFor(time.Second)
		interrupt(f)
		f.shiftClocks(-interruptionDuration, 2, 3, 4, 5, 6, 7, 8, 9)
		if f.runFor(time.Second); f.IsClockWrong() || f.GetClockOffset(2) != 0 {
			t.Errorf("%s: IsClockWrong %t with offset %v, expected false and 0", name, f.IsClockWrong(), f.GetClockOffset(2))
		}
		if f.runFor(maxTimeout); !f.IsClockWrong() {
			t.Errorf("%s: a lasting offset of %v is not reported", name, interruptionDuration)
		}
	}
}

func TestOnlyCurrentHeartbeatsShowThatNoRoundWasMissed(t *testing.T) {
	for name, interrupt := range interruptions {
		f := newFixture()
		f.runFor(time.Second)
		f.SetRounds(0, 0)
		interrupt(f)
		f.shiftClocks(-interruptionDuration, 2, 3, 4, 5, 6, 7, 8, 9)
		f.runFor(time.Second)
		f.SetRounds(0, 0)
		f.editHeartbeat = func(peer int, heartbeat *Heartbeat) {
			if heartbeat.HighestRound = 1; peer > 5 {
				heartbeat.HighestRound = 1000
			}
		}
		if f.runFor(heartbeatInterval); !f.HasMissedRounds() {
			t.Errorf("%s: round 1 is not reported as missed", name)
		}
		if f.SetRounds(1, 1); f.HasMissedRounds() {
			t.Errorf("%s: four peers that overstate their round keep the operator unavailable", name)
		}
	}
}
