// Package bootclock is a monotonic clock that, unlike Go's own, advances while the machine is suspended.
package bootclock

import (
	"time"

	"golang.org/x/sys/unix"
)

var bootTime = time.Now().Add(-readClock())

func readClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		panic("bootclock: clock_gettime: " + err.Error())
	}
	return time.Duration(reading.Nano())
}

// Now returns the time at which the process started, plus the time that has elapsed since.
func Now() time.Time { return bootTime.Add(readClock()) }

// Since returns the time that has elapsed since start, which is a result of Now.
func Since(start time.Time) time.Duration { return Now().Sub(start) }
