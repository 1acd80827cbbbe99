// Package simulator runs the production replicas of a Roster in virtual time, with modelled
// cryptography, disks and network. It injects faults and malicious behaviour, and checks the promises of
// docs/security.md: one output for each receipt (P1), the right outputs (P2), one history (P3),
// publication on time (P4), a quorum of verified shuffles (P5), and one decrypted input set a round,
// which unlinkability needs (P6). Rounds must also publish after as many crashes as status allows.
//
// A run is determined exactly by its input, which is data:
//
//   - RunSeed draws a network and its faults from a seed.
//   - RunPlan runs a list of faults in a model of link rates and CPU time.
//   - Family.Search varies plans to find the slowest round.
//
// Package simulation runs the seeds, the stored plans and the search. The tests of this package
// are the scenarios that a Plan cannot express, because they react to single messages.
package simulator

// PrintsEvents makes every later run print its faults and timeline events.
var PrintsEvents bool
