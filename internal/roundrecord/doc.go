// Package roundrecord defines what operators sign and compute during a round: batches,
// seals, decisions, the input set, the records of the mix, and evidence built from them.
// docs/spec.md specifies the bytes.
//
// Package protocol holds the results that wallets and auditors handle. They meet
// these records only inside a transcript, which package verify checks for them.
package roundrecord
