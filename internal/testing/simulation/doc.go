// Package simulation holds only tests. They give package simulator its inputs: seeds, the plans
// and scenarios in testdata, and the search for the slowest round. See docs/design/simulation.md.
//
//	go test ./internal/testing/simulation -run TestSeeds -first-seed 0 -seed-count 100000 -timeout 0
//	go test ./internal/testing/simulation -run TestSeeds/^majority -first-seed 1234 -seed-count 1 -print-events
package simulation
