package submitstate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/protocol"
)

// networkChain is a network with its predecessors and successors. A payload that is
// published in two of them is paid twice, unlike one that was tried on an unrelated network.
type networkChain struct {
	ids []protocol.Hash
	// isPartial says that the operators lack the file of a predecessor, so earlier networks can be missing.
	isPartial bool
}

func (n networkChain) canInclude(header Header) bool {
	return n.isPartial || slices.Contains(n.ids, header.NetworkID) || slices.Contains(n.ids, header.Predecessor)
}

// CheckEarlierRuns refuses to encrypt payloads that an earlier run in Job.StateDirectory holds under
// another name: one with the file of another network in the chain of root, or with other payloads beside them.
// open is the network of that chain that takes submissions.
func (j Job) CheckEarlierRuns(ctx context.Context, inputDigest protocol.Hash, root, open *handover.Tracker) error {
	if !j.usesPayloadIndex() {
		return nil
	}
	chain, err := fetchNetworkChain(ctx, root)
	if err != nil {
		return err
	}
	// The index lacks the state files of releases before 0.4.0.
	for _, networkID := range chain.ids {
		if networkID == root.View.Network().ID {
			continue
		}
		path := j.FormatStatePath(j.ComputeDigest(networkID))
		if relation, err := j.getSavedRelation(path, chain); err != nil {
			return err
		} else if relation == jobConflicting {
			return fmt.Errorf("%s: %w: this input was submitted with the file of network %s, and only that file resumes it", path, ErrInvalidState, networkID)
		}
	}
	getRelation := func(inputDigest protocol.Hash) (jobRelation, error) {
		path := j.FormatStatePath(inputDigest)
		// A job is in the index before its state file exists, and holds the lock meanwhile.
		isRunning, err := isStateLocked(path)
		if err != nil {
			return 0, err
		}
		relation, err := j.getSavedRelation(path, chain)
		if isRunning && relation != jobUnrelated {
			relation = jobConflicting
		}
		return relation, err
	}
	update := &indexUpdate{job: j, inputDigest: inputDigest, getRelation: getRelation, chainIDs: chain.ids}
	return update.commitAfterOutputs(ctx, open)
}

// IndexResumedRun adds a run to the index in case that lacks it, and removes no other.
// A resumed run encrypts nothing, so a failure does not stop it.
func (j Job) IndexResumedRun(inputDigest protocol.Hash) {
	if j.usesPayloadIndex() {
		(&indexUpdate{job: j, inputDigest: inputDigest, getRelation: keepOtherJobs}).commitUpdate()
	}
}

// keepOtherJobs is the getRelation of an update that no job can refuse.
func keepOtherJobs(protocol.Hash) (jobRelation, error) { return jobUnrelated, nil }

// getSavedRelation returns the relation of the job whose state file is at path.
func (j Job) getSavedRelation(path string, chain networkChain) (jobRelation, error) {
	state, err := Load(path, func(header Header) bool { return j.EncryptAgain && header.IsRepeat })
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return jobAbsent, nil
	case err != nil && !errors.Is(err, ErrInvalidState):
		return 0, err
	case err == nil && !chain.canInclude(state.Header):
		return jobUnrelated, nil
	case err == nil && j.EncryptAgain && state.AllowsRepeat(j):
		return jobRepeatable, nil
	}
	return jobConflicting, nil
}

// fetchNetworkChain requires a call of FindOpenNetwork, which finds the successors.
func fetchNetworkChain(ctx context.Context, root *handover.Tracker) (networkChain, error) {
	predecessorIDs, err := root.FetchPredecessorIDs(ctx)
	if err != nil && fetch.GetProblemCode(err) != wire.CodeNotFound {
		return networkChain{}, err
	}
	chain := networkChain{append(slices.Clone(predecessorIDs), root.View.Network().ID), err != nil}
	for t := root; t != nil && t.View.HasSuccessor(); t = t.GetOpenedSuccessor() {
		chain.ids = append(chain.ids, t.View.Configuration().LatestSettings().Successor)
	}
	return chain, nil
}
