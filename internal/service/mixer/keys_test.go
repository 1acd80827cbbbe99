package mixer_test

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
)

// erasableKeyring refuses its share once isErased is set.
type erasableKeyring struct {
	mixer.Keyring
	isErased atomic.Bool
	lastCopy atomic.Pointer[[]byte] // The fixture does not encode calls to the coordinator, so the worker gets this slice.
}

func (k *erasableKeyring) EncodeShare(round uint64) ([]byte, error) {
	if k.isErased.Load() {
		return nil, errors.New("the share is erased")
	}
	secrets, err := k.Keyring.EncodeShare(round)
	k.lastCopy.Store(&secrets)
	return secrets, err
}

func TestWorkerKeepsNoKeyShareBetweenTasks(t *testing.T) {
	f, erasable := newPoolFixture(t, rowCount, pool.Endpoint{Weight: 1, Address: "worker:1"}), &erasableKeyring{
		Keyring: keyring,
	}
	f.mixer.Keyring = erasable
	list := encryptList()
	gated := f.putGatedList(list, list)
	expectResult[job.Done](f, f.newShareJob(gated, roundrecord.Slice{End: rowCount / 2}))
	if secrets := *erasable.lastCopy.Load(); len(secrets) == 0 || len(bytes.Trim(secrets, "\x00")) > 0 {
		t.Errorf("the %d bytes of the encoded key share are not wiped", len(secrets))
	}
	erasable.isErased.Store(true)
	refused := f.newShareJob(gated, roundrecord.Slice{Start: rowCount / 2, End: rowCount})
	if expectResult[job.Failed](f, refused); f.countWrittenBytes(refused.Output) > 0 {
		t.Error("the worker has made a share after the erasure")
	}
}
