package cascade

import (
	"bytes"
	"cmp"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// stage is an announced shuffle, and stands for the chain that ends with it. A
// nil *stage is the chain with no shuffle.
type stage struct {
	protocol.StageV1
	id            protocol.Hash
	listSignature protocol.Signature
	parent        *stage
	chain         []*stage // From position 1 to this stage.
	shufflers     machine.OperatorSet

	shuffle   *protocol.ShuffleV1 // Nil until the proof is announced.
	shuffleID protocol.Hash
	shares    []*share

	isAbsorbed bool
	isVerified bool
	isInvalid  bool
	isLate     bool // Its operator timed out on a file while this stage was incomplete.

	// Set by rankChains, for the whole chain.
	availability availability
}

// availability says how likely the missing files of a chain are to arrive.
type availability int

const (
	unavailable availability = iota // A stage is invalid, or a file has no source.
	overdue                         // A file has timed out, or its producer is skipped.
	timely
)

func (s *stage) getListRecord() List { return List{s.StageV1, s.listSignature} }

func (s *stage) getListFile() File { return File{ListFile, s.RowCount, s.OutputList} }

// getProofFile returns the proof's name, with a zero hash until it is announced.
func (s *stage) getProofFile() File {
	if s.shuffle == nil {
		return File{Kind: ProofFile}
	}
	return File{ProofFile, s.RowCount, s.shuffle.Proof}
}

func (r *round) isComplete(s *stage) bool {
	return r.isHeld(s.getListFile()) && r.isHeld(s.getProofFile())
}

// isDisputed reports whether s is unverified, and another stage shuffles its input list.
func (r *round) isDisputed(s *stage) bool {
	return !s.isVerified && slices.ContainsFunc(r.stages, func(other *stage) bool { return other != s && other.InputList == s.InputList })
}

// rankChains returns, for each availability, the highest-ranked chain that has at
// least that availability. This operator follows the timely one.
func (r *round) rankChains() (highest [timely + 1]*stage) {
	for _, s := range r.stages {
		s.availability = r.getAvailability(s)
		if s.parent != nil {
			s.availability = min(s.availability, s.parent.availability)
		}
		for level := overdue; level <= s.availability; level++ {
			if r.outranks(s, highest[level]) {
				highest[level] = s
			}
		}
	}
	return highest
}

// getAvailability rates s without its ancestors.
func (r *round) getAvailability(s *stage) availability {
	first := s.chain[0]
	switch {
	case s.isInvalid || first.InputRoot != r.input.InputRoot || first.RowCount != r.input.RowCount || first.InputList != r.input.List:
		return unavailable
	case s.isAbsorbed || r.isComplete(s) || r.isProving(s):
		return timely
	case !r.isObtainable(s.getListFile(), s.Operator) || !r.isObtainable(s.getProofFile(), s.Operator):
		return unavailable
	case s.isLate || r.skipped.Contains(s.Operator):
		return overdue
	}
	return timely
}

// outranks is the total order by which operators converge: the longer chain, then
// the one whose last shuffler has the earlier turn, then the lower ID.
func (r *round) outranks(a, b *stage) bool {
	return b == nil || cmp.Or(
		cmp.Compare(b.Position, a.Position),
		cmp.Compare(r.getTurnIndex(a.Operator), r.getTurnIndex(b.Operator)),
		bytes.Compare(a.id[:], b.id[:]),
	) < 0
}

// listSharedChains returns, for each operator, the highest-ranked available chain
// for which it announced a share. Every honest operator joins all of them, so the
// highest chain with an honest share gets a quorum.
func (r *round) listSharedChains() []*stage {
	chains := make([]*stage, r.env.OperatorCount()+1)
	for _, s := range r.stages {
		for _, share := range s.shares {
			if s.availability > unavailable && !share.isInvalid && r.outranks(s, chains[share.Operator]) {
				chains[share.Operator] = s
			}
		}
	}
	return slices.Compact(slices.DeleteFunc(chains, func(s *stage) bool { return s == nil }))
}

// rejectStage excludes every chain through s, and its operator from further turns.
func (r *round) rejectStage(s *stage) {
	s.isInvalid = true
	r.cheaters.Add(s.Operator)
	r.skip(s.Operator)
}
