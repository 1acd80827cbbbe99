// Package descriptors divides an operator's file descriptors among the uses that others can
// multiply. The remainder is for peer connections and the files of rounds.
package descriptors

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// RecommendedLimit is the limit from which no share is reduced.
const RecommendedLimit = 65536

// reservedCount descriptors are kept for peer connections and round files if the public API gets more than half of the limit.
const reservedCount = 4096

// Shares holds the most descriptors that each use may have open.
type Shares struct {
	PublicAPI, Database, PeerHandshakes, PeerDownloads int
}

// GetLimit returns the process's limit on open descriptors, or RecommendedLimit if that is lower.
func GetLimit() int {
	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, RecommendedLimit))
}

// GetShares divides GetLimit.
func GetShares() Shares {
	limit := GetLimit()
	shares := Shares{PublicAPI: limit / 4, Database: min(limit/8, 1000), PeerHandshakes: limit / 16, PeerDownloads: limit / 16}
	if limit >= RecommendedLimit/8 {
		shares.PublicAPI = max(limit/2, limit-shares.PeerHandshakes-shares.PeerDownloads-shares.Database-reservedCount)
	}
	return shares
}

// GrowTable makes the process's table hold GetLimit descriptors. Linux doubles it on demand,
// and each time blocks every accept and open until an RCU grace period has passed.
func GrowTable() {
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, GetLimit()-1); err == nil {
		unix.Close(last)
	}
}
