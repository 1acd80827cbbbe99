// Package simulation holds only tests. They run nine production replicas in virtual
// time, with modelled cryptography, disks and network, inject faults and malicious
// behaviour, and check P1, P3, P4, P5 and that one input set is decrypted per round.
//
// A seed determines a run exactly:
//
//	go test ./internal/testing/simulation -run TestSeeds -first-seed 0 -seed-count 100000 -timeout 0
//	go test ./internal/testing/simulation -run TestSeeds -first-seed 1234 -seed-count 1 -print-events
package simulation
