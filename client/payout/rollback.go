package payout

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// ErrRolledBack means that a store lacks a settlement that it has committed, as after a restore or a failover to an asynchronous replica.
var ErrRolledBack = errors.New("the store has lost committed settlements")

// GuardAgainstRollback returns a store that fails with ErrRolledBack instead of settling a round of store again.
//
// It keeps the latest checkpoint that it has seen in the file at path, which must not be restored together with the
// database. Processes can share the file. With an empty path it keeps it in memory, as Run and package sqlstore always do.
// The result is a StagingStore if store is one.
func GuardAgainstRollback(store Store, path string) Store {
	guard := &rollbackGuard{store: store, path: path}
	if stagingStore, canStage := store.(StagingStore); canStage {
		return stagingGuard{guard, stagingStore}
	}
	return guard
}

// stagingGuard is the rollbackGuard of a StagingStore.
type stagingGuard struct {
	*rollbackGuard
	stagingStore StagingStore
}

func (g stagingGuard) StageRange(ctx context.Context, staged Range) ([]protocol.SubmissionID, error) {
	return g.stagingStore.StageRange(ctx, staged)
}

func (g stagingGuard) RecordInputs(ctx context.Context) error {
	return g.stagingStore.RecordInputs(ctx)
}

func (g stagingGuard) CommitBounded(ctx context.Context, maxChargeCount int, settle SettleFunc) error {
	return g.guardCommit(ctx, settle, func(ctx context.Context, settle SettleFunc) error {
		return g.stagingStore.CommitBounded(ctx, maxChargeCount, settle)
	})
}

// rollbackGuard reads its checkpoint before the store's and writes it after, so it is never ahead of an intact store.
type rollbackGuard struct {
	store  Store
	path   string
	mutex  sync.Mutex
	latest Checkpoint // Used if path is empty.
}

func (g *rollbackGuard) LoadCheckpoint(ctx context.Context) (Checkpoint, error) {
	seen, err := g.loadLatest()
	if err != nil {
		return Checkpoint{}, err
	}
	stored, err := g.store.LoadCheckpoint(ctx)
	if err != nil {
		return stored, err
	} else if err := g.checkContinuity(seen, stored); err != nil {
		return stored, err
	}
	return stored, g.saveLatest(stored)
}

func (g *rollbackGuard) Commit(ctx context.Context, settle SettleFunc) error {
	return g.guardCommit(ctx, settle, g.store.Commit)
}

func (g *rollbackGuard) guardCommit(ctx context.Context, settle SettleFunc, commit commitFunc) error {
	seen, err := g.loadLatest()
	if err != nil {
		return err
	}
	var settlement *Settlement
	err = commit(ctx, func(stored Checkpoint, pending []Charge) (_ *Settlement, err error) {
		if err := g.checkContinuity(seen, stored); err != nil {
			return nil, err
		}
		seen = stored
		settlement, err = settle(stored, pending)
		return settlement, err
	})
	if err == nil {
		seen = settlement.Checkpoint
	}
	return cmp.Or(g.saveLatest(seen), err) // A repeated Abandon takes its refusal for a success.
}

// checkContinuity returns ErrRolledBack unless commits can have led from seen to stored.
func (g *rollbackGuard) checkContinuity(seen, stored Checkpoint) error {
	if err := stored.checkVersion(); err != nil {
		return err
	}
	var finding string
	if round := seen.getLastRound(seen.NetworkID); stored.getLastConsumedRound(seen.NetworkID) < round {
		finding = fmt.Sprintf("it had consumed round %d of network %s, and is now at round %d", round, seen.NetworkID, stored.getLastConsumedRound(seen.NetworkID))
	} else if isOnOtherBranch(seen.Header, stored.Header) {
		finding = fmt.Sprintf("it had consumed header %s as round %d of network %s, and now follows another branch",
			seen.Header.HeaderHash, round, seen.NetworkID)
	}
	for networkID, closure := range seen.Closed {
		if !stored.isClosed(networkID) || stored.Closed[networkID].LastRound != closure.LastRound {
			finding = fmt.Sprintf("it had closed network %s after round %d", networkID, closure.LastRound)
		}
	}
	if finding == "" {
		return nil
	} else if g.path != "" {
		return fmt.Errorf("%w: %s; check the database, and to settle those rounds again, delete %s and restart", ErrRolledBack, finding, g.path)
	}
	return fmt.Errorf("%w: %s; check the database, and to settle those rounds again, restart", ErrRolledBack, finding)
}

// isOnOtherBranch reports whether stored is of the round of seen or of the next, and does not continue seen.
// No round after those two can publish an input of seen's chain again. Either header can be nil.
func isOnOtherBranch(seen, stored *protocol.SignedHeader) bool {
	if seen == nil || stored == nil || seen.NetworkID != stored.NetworkID {
		return false
	} else if stored.Round == seen.Round+1 {
		return client.CheckHeaderLink(*seen, *stored) != nil
	}
	return stored.Round == seen.Round && stored.HeaderHash != seen.HeaderHash
}

func (g *rollbackGuard) loadLatest() (latest Checkpoint, err error) {
	if g.path == "" {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return g.latest, nil
	}
	text, err := os.ReadFile(g.path)
	if errors.Is(err, fs.ErrNotExist) {
		return latest, nil
	} else if err != nil {
		return latest, err
	} else if err := json.Unmarshal(text, &latest); err != nil {
		return latest, fmt.Errorf("%s: %w", g.path, err)
	}
	return latest, nil
}

// saveLatest can lose a race with another caller. The older checkpoint then stays until the next call.
func (g *rollbackGuard) saveLatest(checkpoint Checkpoint) error {
	if latest, err := g.loadLatest(); err != nil || (latest.Sequence != 0 && latest.Sequence >= checkpoint.Sequence) {
		return err
	} else if g.path == "" {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.latest = checkpoint
		return nil
	}
	text, err := json.Marshal(checkpoint)
	if err != nil {
		return err
	}
	return durable.WriteFile(g.path, append(text, '\n'), 0o600)
}
