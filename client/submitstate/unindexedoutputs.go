package submitstate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/bbolt"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/protocol"
)

// A payload that an unindexed run has published is among the outputs of two known rounds. Nothing shows
// which outputs are its own, so the index attributes all of them to it. The limits bound that download.
const (
	// unreadRoundsKey maps to a CBOR array of unreadRound. It is shorter than a PayloadKey.
	unreadRoundsKey      = "unread-rounds"
	maxUnreadRunCount    = 4
	maxUnreadOutputCount = 250_000 // In one round.
)

// unreadRound is a round that can publish payloads of an unindexed run, and whose outputs the index lacks.
type unreadRound struct {
	InputDigest, NetworkID protocol.Hash
	Round                  uint64
}

// Error lets an indexUpdate name the round that it needs first.
func (r unreadRound) Error() string {
	return fmt.Sprintf("the outputs of round %d are not indexed", r.Round)
}

// recordUnreadRounds lists the rounds of the latest runs in a new index. paths holds the state files, newest first.
func recordUnreadRounds(bucket *bbolt.Bucket, paths []string) error {
	var rounds []unreadRound
	for _, path := range paths[:min(len(paths), maxUnreadRunCount)] {
		state, err := Load(path, func(Header) bool { return true })
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrInvalidState) {
			continue
		} else if err != nil {
			return err
		} else if state.hasEncryptedPayloads() {
			label := state.Submissions[0].Label()
			rounds = append(rounds, unreadRound{state.InputDigest, state.NetworkID, label},
				unreadRound{state.InputDigest, state.NetworkID, label + 1})
		}
	}
	encoded, err := cbor.Marshal(rounds)
	if err != nil {
		return err
	}
	return bucket.Put([]byte(unreadRoundsKey), encoded)
}

// checkUnreadRounds fails with an unreadRound that can hold payloads of the job.
// Otherwise it returns the value of unreadRoundsKey for the index that includes the update.
func (u *indexUpdate) checkUnreadRounds(bucket *bbolt.Bucket) (remaining []byte, err error) {
	var rounds []unreadRound
	if encoded := bucket.Get([]byte(unreadRoundsKey)); encoded != nil {
		if err := cbor.Unmarshal(encoded, &rounds); err != nil {
			return nil, err
		}
	}
	rounds = slices.DeleteFunc(rounds, func(round unreadRound) bool {
		return round.InputDigest == u.inputDigest && (u.outputRound == 0 || u.outputRound == round.Round)
	})
	for _, round := range rounds {
		if round.NetworkID != u.latestHeader.NetworkID || round.Round > u.latestHeader.Round {
			continue
		} else if relation, err := u.getRelation(round.InputDigest); err != nil {
			return nil, err
		} else if relation == jobConflicting {
			return nil, round
		}
	}
	for index, round := range rounds {
		if index == 0 || round.InputDigest != rounds[index-1].InputDigest {
			if err := u.checkExtendedInput(round.InputDigest); err != nil {
				return nil, err
			}
		}
	}
	return cbor.Marshal(rounds)
}

// checkExtendedInput refuses a job that starts or ends with the whole input of the unindexed run with inputDigest. It
// needs no outputs.
func (u *indexUpdate) checkExtendedInput(inputDigest protocol.Hash) error {
	if len(u.chainIDs) == 0 {
		return nil
	}
	path := u.job.FormatStatePath(inputDigest)
	state, err := Load(path, func(Header) bool { return false })
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrInvalidState) {
		return nil
	} else if err != nil {
		return err
	}
	count := max(state.SubmissionCount, len(state.InlineSubmissions)/protocol.SubmissionSize)
	if count >= len(u.job.Payloads) {
		return nil
	}
	for _, start := range []int{0, len(u.job.Payloads) - count} {
		part := Job{Payloads: u.job.Payloads[start : start+count]}
		if !slices.ContainsFunc(u.chainIDs, func(networkID protocol.Hash) bool {
			return part.ComputeDigest(networkID) == inputDigest
		}) {
			continue
		} else if relation, err := u.getRelation(inputDigest); err != nil || relation != jobConflicting {
			return err
		}
		conflict := &RepeatedPayloadsError{StatePath: path}
		for offset := range count {
			conflict.Indexes = append(conflict.Indexes, start+offset)
		}
		return conflict
	}
	return nil
}

// commitAfterOutputs is commitUpdate, but first indexes the published rounds that it needs.
func (u *indexUpdate) commitAfterOutputs(ctx context.Context, t *handover.Tracker) error {
	u.latestHeader = t.View.Headers.GetLatestHeader()
	if err := u.commitUpdate(); !errors.As(err, new(unreadRound)) {
		return err
	}
	// Concurrent jobs need the same rounds, so only one of them downloads.
	lock, err := Lock(ctx, filepath.Join(u.job.StateDirectory, unreadRoundsKey))
	if err != nil {
		return err
	}
	defer lock.Close()
	for {
		err := u.commitUpdate()
		if round, isUnread := errors.AsType[unreadRound](err); !isUnread {
			return err
		} else if err := indexOutputs(ctx, published.NewReader(t), u.job.StateDirectory, round); err != nil {
			return fmt.Errorf("compare the payloads with the run in %s, by the outputs of round %d: %w",
				u.job.FormatStatePath(round.InputDigest), round.Round, err)
		}
	}
}

func indexOutputs(ctx context.Context, reader *published.Reader, stateDirectory string, unread unreadRound) error {
	round, err := reader.RecallRound(ctx, unread.Round)
	if err != nil {
		return err
	}
	job := Job{StateDirectory: stateDirectory}
	if round.InputCount > 0 && round.InputCount <= maxUnreadOutputCount {
		outputs, err := reader.GetOutputs(ctx, round.Header)
		if err != nil {
			return err
		}
		for _, output := range outputs {
			job.Payloads = append(job.Payloads, protocol.Payload(output))
		}
	}
	return (&indexUpdate{job: job, inputDigest: unread.InputDigest, outputRound: unread.Round,
		getRelation: keepOtherJobs}).commitUpdate()
}
