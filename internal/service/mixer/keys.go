package mixer

import (
	"context"
	"maps"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file gives the workers the key of each round. A worker holds the key share only during a task that applies it.

// Keyring has the coordinator's keys.
type Keyring interface {
	FindKey(round uint64) (*roundrecord.Key, error)
	// EncodeShare returns a new copy of this operator's share of the key of round.
	EncodeShare(round uint64) ([]byte, error)
}

type keyResponse struct {
	ID  protocol.Hash
	Key protocol.JointKey
}

// The request of each is a round.
const (
	keyMethod      pool.Method[uint64, keyResponse] = "mixer.key"
	keyShareMethod pool.Method[uint64, pool.Secret] = "mixer.key-share"
)

func (m *Mixer) serveKeys(layout *pool.Layout) {
	keyMethod.Handle(layout.Mux, func(_ context.Context, round uint64) (keyResponse, error) {
		key, err := m.Keyring.FindKey(round)
		if err != nil {
			return keyResponse{}, err
		}
		return keyResponse{key.ID, key.Joint}, nil
	})
	keyShareMethod.Handle(layout.Mux, func(_ context.Context, round uint64) (pool.Secret, error) {
		return m.Keyring.EncodeShare(round)
	})
}

// workerKey is what a worker has derived from one public key.
type workerKey struct {
	committee *decrypt.Committee
	pads      *shuffle.Pool
	lastRound uint64 // The highest round for which it was fetched. Worker.mutex guards it.
}

// fetchKey asks the coordinator for the key of round.
func (w *Worker) fetchKey(ctx context.Context, round uint64) (*workerKey, error) {
	response, err := keyMethod.Call(ctx, w.layout.Coordinator, round)
	if err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := w.keys[response.ID]
	if key == nil {
		committee, err := decrypt.DecodeCommittee(w.Quorums.OperatorCount(), w.Quorums.Quorum(),
			response.Key.Commitments)
		if err != nil {
			return nil, err
		}
		key = &workerKey{committee: committee, pads: shuffle.NewPool(committee.GetPublicKey())}
		w.keys[response.ID] = key
	}
	key.lastRound = max(key.lastRound, round)
	// The latest key stays between rounds, because its spare pads serve the next one.
	maps.DeleteFunc(w.keys, func(_ protocol.Hash, other *workerKey) bool {
		isEnded := other.lastRound <= w.discardedRound && other.lastRound < round
		if isEnded {
			other.pads.Close()
		}
		return isEnded
	})
	return key, nil
}

// getKey is fetchKey for the round of r, whose key is final once it has a task.
func (r *workerRound) getKey(ctx context.Context) (key *workerKey, err error) {
	if key = r.key.Load(); key != nil {
		return key, nil
	}
	if key, err = r.fetchKey(ctx, r.number); err == nil {
		r.key.Store(key)
	}
	return key, err
}

// fetchKeyShare returns this operator's share of the key of r. The caller must wipe it.
func (r *workerRound) fetchKeyShare(ctx context.Context) (*decrypt.KeyShare, error) {
	key, err := r.getKey(ctx)
	if err != nil {
		return nil, err
	}
	secrets, err := keyShareMethod.Call(ctx, r.layout.Coordinator, r.number)
	if err != nil {
		return nil, err
	}
	defer clear(secrets)
	return key.committee.DecodeKeyShare(r.Operator, secrets)
}
