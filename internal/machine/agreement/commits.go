package agreement

import (
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// commitTally counts either commits or early commits. The two never add up.
type commitTally struct {
	statementType protocol.StatementType
	threshold     int       // The number of matching signatures that decides.
	latest        []*Commit // By roster index.
}

// findDeciding returns a commit that threshold operators have signed, and their signatures.
func (t commitTally) findDeciding() (*Commit, []protocol.Signature) {
	if countPresent(t.latest) < t.threshold {
		return nil, nil
	}
	for _, candidate := range t.latest {
		var signatures []protocol.Signature
		for _, commit := range t.latest {
			if candidate != nil && commit != nil && commit.View == candidate.View && commit.Digest == candidate.Digest {
				signatures = append(signatures, commit.Signature)
			}
		}
		if len(signatures) >= t.threshold {
			return candidate, signatures
		}
	}
	return nil, nil
}

// findDecidingCommits returns the decision without its value, and the digest of that value, or nil.
func (i *instance) findDecidingCommits() (*roundrecord.Decision, protocol.Hash) {
	if commit, signatures := i.commits.findDeciding(); commit != nil {
		return &roundrecord.Decision{Round: i.Round, View: commit.View, Commits: signatures}, commit.Digest
	}
	if commit, signatures := i.earlyCommits.findDeciding(); commit != nil {
		return &roundrecord.Decision{Round: i.Round, View: commit.View, EarlyCommits: signatures}, commit.Digest
	}
	return nil, protocol.Hash{}
}

func (i *instance) receiveCommit(tally commitTally, sender int, commit *Commit) {
	if commit == nil || tally.latest[sender] != nil && tally.latest[sender].View >= commit.View {
		return
	}
	if i.isSignedBy(sender, i.getStatement(tally.statementType, commit.View, commit.Digest), commit.Signature) {
		tally.latest[sender] = commit
	}
}

// commit signs the early commit of the current view and then its commit, 2Δ later unless the quorum is
// a supermajority. Each is stored with the lock, so the lock is on disk before either is sent.
func (i *instance) commit() {
	if !i.isLockedInView() || i.hasConflict() {
		return
	}
	if commit := i.signCommit(i.earlyCommits); commit != nil {
		i.EarlyCommit = commit
	}
	// The forwarded lock reaches every timely peer within Δ. A conflicting proposal or
	// a view change that any of them saw before then arrives within another Δ.
	if !protocol.IsSupermajority(i.env) && i.env.Uptime < i.lockedAt+2*i.delta && !i.canSkipCommitWait() {
		return
	}
	if commit := i.signCommit(i.commits); commit != nil {
		i.Commit = commit
		i.env.RecordEvent(i.Round, EventCommitted, i.env.Self)
	}
}

// canSkipCommitWait reports whether some operators are silent, and all others have signed an
// early commit for the current view and the locked value. No timely operator is silent, so
// these show what the wait would: each has locked the value in this view, and voted for no
// other. If none is silent, the early commits decide by themselves.
func (i *instance) canSkipCommitWait() (canSkip bool) {
	for operator := 1; operator <= i.env.OperatorCount(); operator++ {
		if early := i.earlyCommits.latest[operator]; early != nil && early.View == i.View && early.Digest == i.Lock.Proposal.Digest {
			continue
		}
		if canSkip = i.host.IsSilent(operator); !canSkip {
			break
		}
	}
	return canSkip
}

// signCommit adds this operator's signature on the locked value to tally. It returns nil
// if this operator has already signed in the current view.
func (i *instance) signCommit(tally commitTally) *Commit {
	if own := tally.latest[i.env.Self]; own != nil && own.View == i.View {
		return nil
	}
	digest := i.Lock.Proposal.Digest
	signature, ok := i.env.SignExclusive(i.getStatement(tally.statementType, i.View, digest))
	if !ok {
		return nil
	}
	tally.latest[i.env.Self], i.isChanged = &Commit{i.View, digest, signature}, true
	return tally.latest[i.env.Self]
}
