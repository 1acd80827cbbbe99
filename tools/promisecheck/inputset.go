package main

// This file implements the decisions and the input set of docs/spec.md, for a network whose min_round_size is constant.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	sealStatement        = 3
	commitStatement      = 6
	earlyCommitStatement = 16

	batchHeaderSize   = 136
	batchParentOffset = 32
	batchCountOffset  = 64
)

type decision struct {
	View         int
	Value        struct{ Seals []seal }
	Commits      []signature
	EarlyCommits []signature `json:"early_commits"`
}

type seal struct {
	Tips       []tip
	Amendments []amendment
	Signature  signature
}

type tip struct {
	Label uint64
	Hash  hash
}

// verifyDecision requires a quorum's seals with approved amendments, and commits by a quorum or early commits by all. It returns the value digest.
func (n *network) verifyDecision(d decision, round int) (digest hash, err error) {
	fields, previousOperator := []any{len(d.Value.Seals)}, 0
	for _, s := range d.Value.Seals {
		var amendmentDigests []hash
		for _, a := range s.Amendments {
			if err := n.verifyApprovals(a, round); err != nil {
				return digest, fmt.Errorf("amendment: %w", err)
			}
			amendmentDigests = append(amendmentDigests, a.computeDigest())
		}
		sealDigest := hashMessage("seal", round, len(s.Tips), s.Tips, len(amendmentDigests), amendmentDigests)
		if s.Signature.Operator <= previousOperator {
			return digest, errors.New("the seals do not ascend by operator")
		}
		if err := n.verifySignatures([]signature{s.Signature}, 1, sealStatement, round, 0, sealDigest); err != nil {
			return digest, fmt.Errorf("seal: %w", err)
		}
		fields, previousOperator = append(fields, s.Signature.Operator, sealDigest), s.Signature.Operator
	}
	digest = hashMessage("value", fields...)
	switch {
	case len(d.Value.Seals) < n.getQuorum(round):
		return digest, fmt.Errorf("%d seals, expected at least %d", len(d.Value.Seals), n.getQuorum(round))
	case len(d.EarlyCommits) > 0:
		return digest, n.verifySignatures(d.EarlyCommits, len(n.getRoster(round).Operators), earlyCommitStatement, round, d.View, digest)
	}
	return digest, n.verifySignatures(d.Commits, n.getQuorum(round), commitStatement, round, d.View, digest)
}

// listDecidedIDs returns the IDs under the round's decided tips, with repeats. batchFile is batches.bin.
func listDecidedIDs(records transcriptRecords, round int, batchFile []byte) (ids []submissionID, err error) {
	batches := map[hash][]byte{}
	for len(batchFile) > 0 {
		size := batchHeaderSize
		if len(batchFile) >= size {
			size += idSize * int(min(binary.BigEndian.Uint64(batchFile[batchCountOffset:]), 1<<32))
		}
		if len(batchFile) < size {
			return nil, errors.New("batches.bin ends inside a record")
		}
		batches[hashMessage("batch", batchFile[:batchHeaderSize])], batchFile = batchFile[:size], batchFile[size:]
	}
	isVisited := map[hash]bool{{}: true} // The first batch of a lane has the zero hash as its parent.
	for _, s := range slices.Concat(records.Decision.Value.Seals, records.PreviousDecision.Value.Seals) {
		for _, t := range s.Tips {
			for next := t.Hash; int(t.Label) >= round-1 && !isVisited[next]; next = hash(batches[next][batchParentOffset:]) {
				if isVisited[next] = true; batches[next] == nil {
					return nil, fmt.Errorf("batches.bin lacks the decided batch %x", next)
				}
				for id := range slices.Chunk(batches[next][batchHeaderSize:], idSize) {
					ids = append(ids, submissionID(id))
				}
			}
		}
	}
	return ids, nil
}

// computeInputSet removes the previous round's inputs from decided, and applies min_round_size.
func (n *network) computeInputSet(decided, previousInputs []submissionID) []submissionID {
	candidates := slices.DeleteFunc(slices.Compact(slices.SortedFunc(slices.Values(decided), compareIDs)), func(id submissionID) bool {
		return containsID(previousInputs, id)
	})
	if len(candidates) < n.MinRoundSize {
		return nil
	}
	return candidates
}
