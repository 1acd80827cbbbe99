package main

import "golang.org/x/sys/unix"

// disableCoreDumps also covers a dump that is piped to a program, for which Linux ignores RLIMIT_CORE.
func disableCoreDumps() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }
