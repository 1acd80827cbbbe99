// Package simulation holds only tests. They run nine production replicas in virtual
// time, with modelled cryptography, disks and network, inject faults and malicious
// behaviour, and check the promises of docs/security.md: one output for each receipt
// (P1), the right outputs (P2), one history (P3), publication on time (P4), five verified
// shuffles (P5), and one decrypted input set a round, which unlinkability needs (P6).
// Rounds must also publish after as many crashes as status allows.
//
// A seed determines a run exactly:
//
//	go test ./internal/testing/simulation -run TestSeeds -first-seed 0 -seed-count 100000 -timeout 0
//	go test ./internal/testing/simulation -run TestSeeds -first-seed 1234 -seed-count 1 -print-events
//
// TestSearch looks for the slowest round in a model of link rates and CPU time: see docs/testing.md.
package simulation
