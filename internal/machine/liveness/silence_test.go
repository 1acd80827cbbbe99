package liveness

import (
	"testing"
	"time"
)

func TestSilenceNeedsUninterruptedListening(t *testing.T) {
	const silenceTimeout = 2500 * time.Millisecond
	for name, interrupt := range map[string]func(*fixture){
		"nothing":   func(*fixture) {},
		"message":   func(f *fixture) { f.ObserveMessage(2) },
		"bulk data": func(f *fixture) { f.ObserveActivity(2) },
		"pause":     func(f *fixture) { f.ObserveTime(time.Millisecond) },
		"three peers heard": func(f *fixture) {
			for peer := 3; peer <= 6; peer++ {
				f.nextHeartbeatAt[peer] = time.Hour
			}
		},
	} {
		f := newFixture()
		f.runFor(5 * time.Second)
		f.ObserveMessage(2)
		f.nextHeartbeatAt[2] = time.Hour
		f.runFor(heartbeatInterval)
		interrupt(f)
		if f.runFor(silenceTimeout - heartbeatInterval - tickInterval); f.IsSilent(2) {
			t.Errorf("%s: silent before %v", name, silenceTimeout)
		}
		if f.runFor(tickInterval); f.IsSilent(2) != (name == "nothing") || f.IsSilent(1) || f.IsSilent(9) {
			t.Errorf("%s: operators %09b are silent", name, f.selectPeers(f.IsSilent))
		}
	}
}

func TestHeartbeatsQueuedDuringPauseShowNoPeerAsUp(t *testing.T) {
	const pause = 10 * time.Second
	f := newFixture()
	f.runFor(5 * time.Second)
	queued := Heartbeat{UnixNanoseconds: f.env.Wall.Add(time.Second).UnixNano(), Heard: everyOperator}
	f.env.Wall, f.nextHeartbeatAt[2] = f.env.Wall.Add(pause), time.Hour
	f.ObserveTime(pause)
	f.HandleHeartbeat(2, queued)
	if f.HasQuorum() {
		t.Error("a quorum is reported before any new heartbeat")
	}
	f.runFor(heartbeatInterval)
	for _, peer := range f.GetPeers() {
		if isUp := peer.Operator != 2; peer.IsAvailable != isUp || peer.IsHeard != isUp {
			t.Errorf("status %+v, expected only operator 2 to be down", peer)
		}
	}
}
