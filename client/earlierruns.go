package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// networkChain is a network with its predecessors and successors. A payload that is
// published in two of them is paid twice, unlike one that was tried on an unrelated network.
type networkChain struct {
	ids []protocol.Hash
	// isPartial says that the operators lack the file of a predecessor, so earlier networks can be missing.
	isPartial bool
}

// fetchNetworkChain requires a call of FindOpenNetwork, which finds the successors.
func (c *Client) fetchNetworkChain(ctx context.Context) (networkChain, error) {
	predecessorIDs, err := c.fetchPredecessorIDs(ctx)
	if err != nil && GetProblemCode(err) != wire.CodeNotFound {
		return networkChain{}, err
	}
	chain := networkChain{append(slices.Clone(predecessorIDs), c.network.ID), err != nil}
	for ; c != nil && c.hasSuccessor(); c = c.getOpenedSuccessor() {
		chain.ids = append(chain.ids, c.Configuration().LatestSettings().Successor)
	}
	return chain, nil
}

func (n networkChain) canInclude(header stateHeader) bool {
	return n.isPartial || slices.Contains(n.ids, header.NetworkID) || slices.Contains(n.ids, header.Predecessor)
}

// checkEarlierRuns refuses to encrypt payloads that an earlier run in Job.StateDirectory holds under
// another name: one with the file of another network in the chain of root, or with other payloads beside them.
func (r *jobRun) checkEarlierRuns(ctx context.Context, root *Client) error {
	if !r.job.usesPayloadIndex() {
		return nil
	}
	chain, err := root.fetchNetworkChain(ctx)
	if err != nil {
		return err
	}
	// The index lacks the state files of releases before 0.4.0.
	for _, networkID := range chain.ids {
		if networkID == root.network.ID {
			continue
		}
		path := r.job.formatStatePath(r.job.computeDigest(networkID))
		if relation, err := r.getSavedRelation(path, chain); err != nil {
			return err
		} else if relation == jobConflicting {
			return fmt.Errorf("%s: %w: this input was submitted with the file of network %s, and only that file resumes it", path, ErrInvalidState, networkID)
		}
	}
	update := r.newIndexUpdate(func(inputDigest protocol.Hash) (jobRelation, error) {
		path := r.job.formatStatePath(inputDigest)
		// A job is in the index before its state file exists, and holds the lock meanwhile.
		isRunning, err := isStateLocked(path)
		if err != nil {
			return 0, err
		}
		relation, err := r.getSavedRelation(path, chain)
		if isRunning && relation != jobUnrelated {
			relation = jobConflicting
		}
		return relation, err
	})
	update.chainIDs = chain.ids
	return r.Client.commitAfterOutputs(ctx, update)
}

// indexResumedRun adds a run to the index in case that lacks it, and removes no other.
// A resumed run encrypts nothing, so a failure does not stop it.
func (r *jobRun) indexResumedRun() {
	if r.job.usesPayloadIndex() {
		r.newIndexUpdate(keepOtherJobs).commitUpdate()
	}
}

// keepOtherJobs is the getRelation of an update that no job can refuse.
func keepOtherJobs(protocol.Hash) (jobRelation, error) { return jobUnrelated, nil }

func (r *jobRun) newIndexUpdate(getRelation func(inputDigest protocol.Hash) (jobRelation, error)) *indexUpdate {
	return &indexUpdate{job: r.job, inputDigest: r.inputDigest, getRelation: getRelation}
}

// usesPayloadIndex is false for a job that its caller identifies by StatePath, and for one that encrypts nothing.
func (j Job) usesPayloadIndex() bool { return j.StatePath == "" && len(j.Payloads) > 0 }

// getSavedRelation returns the relation of the job whose state file is at path.
func (r *jobRun) getSavedRelation(path string, chain networkChain) (jobRelation, error) {
	state, err := loadState(path, func(header stateHeader) bool { return r.job.EncryptAgain && header.IsRepeat })
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return jobAbsent, nil
	case err != nil && !errors.Is(err, ErrInvalidState):
		return 0, err
	case err == nil && !chain.canInclude(state.stateHeader):
		return jobUnrelated, nil
	case err == nil && r.job.EncryptAgain && state.allowsRepeat(r.job):
		return jobRepeatable, nil
	}
	return jobConflicting, nil
}
