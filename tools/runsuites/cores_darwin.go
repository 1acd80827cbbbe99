package main

// listCores returns none, because macOS cannot pin a process. The suites with timeouts then run in sequence.
func listCores() []int { return nil }
