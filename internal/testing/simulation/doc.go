// Package simulation holds only tests. They run nine production replicas in virtual
// time, with modelled cryptography, disks and network, inject faults and malicious
// behaviour, and check P1, P3, P4, P5, that each round has one decrypted input set and
// one certified header, and that rounds publish after as many crashes as status allows.
//
// A seed determines a run exactly:
//
//	go test ./internal/testing/simulation -run TestSeeds -first-seed 0 -seed-count 100000 -timeout 0
//	go test ./internal/testing/simulation -run TestSeeds -first-seed 1234 -seed-count 1 -print-events
package simulation
