package keyring_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/service/keyring"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

const expiryRound, firstLabel = 5, 5 + protocol.KeyDelay

var (
	network = testnet.NewRotating(3)
	attempt = rotation.Attempt{ExpiryRound: expiryRound}
)

type member struct {
	*keyring.Service
	t       *testing.T
	results chan machine.Result
}

func startMember(t *testing.T, self int, directories ...string) *member {
	m := &member{t: t, results: make(chan machine.Result, 16)}
	m.Service = cryptotest.Must(keyring.New(keyring.Config{
		Network:          network.Network,
		Self:             self,
		Secret:           network.IdentityKeys[self-1].Seed(),
		Directories:      directories,
		EncodeFirstShare: network.KeyShares[self-1].EncodeSecrets,
		Deliver:          func(result machine.Result) { m.results <- result },
		Logger:           slog.New(slog.NewTextHandler(t.Output(), nil)),
	}))
	t.Cleanup(m.Close)
	return m
}

// runJob returns the next result of type Result.
func runJob[Result any](m *member, job rotation.Job) Result {
	m.Start(job)
	for {
		if result, isMatch := (<-m.results).(Result); isMatch {
			return result
		}
	}
}

// deal returns three members, and the job that stores the share of their dealings.
func deal(t *testing.T) (members []*member, job rotation.StoreShare) {
	job = rotation.StoreShare{Attempt: attempt, Ceremony: dkg.Ceremony{Roster: network.ID, Threshold: network.Quorum()}}
	for self := 1; self <= 3; self++ {
		members = append(members, startMember(t, self, filepath.Join(t.TempDir(), "shares"), t.TempDir()))
		created := runJob[rotation.ShareKeyCreated](members[self-1], rotation.CreateShareKey{Attempt: attempt})
		job.Ceremony.ShareKeys = append(job.Ceremony.ShareKeys, created.PublicKey)
	}
	for _, m := range members {
		created := runJob[rotation.DealingCreated](m, rotation.CreateDealing{Attempt: attempt, Ceremony: job.Ceremony})
		job.Dealings = append(job.Dealings, created.Dealing)
	}
	return members, job
}

func newKeys(keyID protocol.Hash, publishedRound uint64, laterKeys ...protocol.KeyEpoch) rotation.SetKeys {
	schedule := append(protocol.NewKeySchedule(network.ID), protocol.KeyEpoch{ID: keyID, FirstLabel: firstLabel})
	return rotation.SetKeys{Schedule: append(schedule, laterKeys...), PublishedRound: publishedRound}
}

// waitForFiles waits until each directory of m has expectedCount files with content, and returns them.
func (m *member) waitForFiles(expectedCount int) (paths []string) {
	m.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		paths = nil
		for _, directory := range m.Directories {
			paths = append(paths, cryptotest.Must(filepath.Glob(filepath.Join(directory, "*")))...)
		}
		isEmpty := func(path string) bool { content, _ := os.ReadFile(path); return len(content) == 0 }
		if len(paths) == expectedCount*len(m.Directories) && !slices.ContainsFunc(paths, isEmpty) {
			return paths
		} else if time.Now().After(deadline) {
			m.t.Fatalf("files %v, expected %d in each directory", paths, expectedCount)
		}
	}
}

func TestShareSurvivesDamageToEitherCopy(t *testing.T) {
	members, job := deal(t)
	m := members[0]
	keys := newKeys(runJob[rotation.ShareStored](m, job).KeyID, 1)
	m.Start(keys)
	expected, paths := cryptotest.Must(m.EncodeShare(firstLabel)), m.waitForFiles(1)
	original := cryptotest.Must(os.ReadFile(paths[0]))
	if bytes.Contains(original, expected[:32]) {
		t.Error("the share file is not encrypted")
	}
	for _, path := range paths {
		m.Close()
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		m = startMember(t, 1, m.Directories...)
		held := runJob[rotation.SharesHeld](m, keys)
		m.Start(rotation.SetKeys{Schedule: keys.Schedule, JointKeys: held.Keys})
		actual, err := m.EncodeShare(firstLabel)
		if _, decodeErr := cryptotest.Must(m.FindKey(firstLabel)).Committee.DecodeKeyShare(
			1,
			actual,
		); err != nil ||
			decodeErr != nil {
			t.Fatalf("after damage to %s: %v", path, errors.Join(err, decodeErr))
		}
		m.waitForFiles(1)
	}
}

func TestSharesAreErasedExactlyWhenNoRoundCanNeedThem(t *testing.T) {
	members, job := deal(t)
	var keyID protocol.Hash
	for _, m := range members {
		keyID = runJob[rotation.ShareStored](m, job).KeyID
		m.waitForFiles(1)
	}
	unadopted := func(publishedRound uint64) rotation.SetKeys {
		return rotation.SetKeys{Schedule: protocol.NewKeySchedule(network.ID), PublishedRound: publishedRound}
	}
	third := protocol.KeyEpoch{ID: protocol.Hash{1}, FirstLabel: 50}
	ended := newKeys(keyID, 30)
	ended.HasEnded = true
	for index, steps := range [][2]rotation.SetKeys{
		{unadopted(expiryRound - 1), unadopted(expiryRound)},
		{newKeys(keyID, 48, third), newKeys(keyID, 49, third)},
		{newKeys(keyID, 1_000_000), ended},
	} {
		m := members[index]
		m.Start(steps[0])
		if m.Start(newKeys(keyID, 1)); !m.HasShare(firstLabel) {
			t.Errorf("case %d: the share is erased early", index)
		}
		m.Start(steps[1])
		m.waitForFiles(0)
		if m.Start(newKeys(keyID, 1)); m.HasShare(firstLabel) {
			t.Errorf("case %d: the share stays in memory", index)
		}
	}
}

func TestDisputeNamesTheLiar(t *testing.T) {
	members, job := deal(t)
	valid := job.Dealings[2]
	job.Dealings[1].EncryptedShares[0][40] ^= 1
	stored := runJob[rotation.ShareStored](members[0], job)
	if stored.Dispute == nil || stored.Dispute.Dealer != 2 || !stored.KeyID.IsZero() {
		t.Fatalf("result %+v, expected a dispute of dealer 2 and no key", stored)
	}
	members[0].waitForFiles(0)
	for name, testCase := range map[string]struct {
		dealing  dkg.Dealing
		dispute  rotation.Dispute
		expected int
	}{
		"invalid share":       {job.Dealings[1], *stored.Dispute, 2},
		"valid share":         {valid, rotation.Dispute{Dealer: 3, PrivateKey: stored.Dispute.PrivateKey}, 1},
		"another private key": {valid, rotation.Dispute{Dealer: 3, PrivateKey: [32]byte{9}}, 1},
	} {
		check := rotation.CheckDispute{
			Attempt:  attempt,
			Ceremony: job.Ceremony,
			Dealing:  testCase.dealing,
			Accuser:  1,
			Dispute:  testCase.dispute,
		}
		if culprit := runJob[rotation.DisputeChecked](members[2], check).Culprit; culprit != testCase.expected {
			t.Errorf("%s: culprit %d, expected %d", name, culprit, testCase.expected)
		}
	}
	job.Ceremony.ShareKeys[2] = [32]byte{}
	created := runJob[rotation.DealingCreated](members[1],
		rotation.CreateDealing{Attempt: attempt, Ceremony: job.Ceremony})
	if created.InvalidRecipient != 3 || created.Err != nil {
		t.Errorf("recipient %d and error %v for a share key of small order, expected 3", created.InvalidRecipient,
			created.Err)
	}
}

func TestFailedWriteGivesNoKeyToApprove(t *testing.T) {
	members, job := deal(t)
	if err := os.WriteFile(members[0].Directories[0], nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if stored := runJob[rotation.ShareStored](members[0], job); stored.Err == nil {
		t.Error("no error, although the directory is a file")
	}
}

// An unmounted disk leaves its mount point, where a share would be hidden from the erasure once the disk is back.
func TestShareIsNotCopiedBelowAMissingDirectory(t *testing.T) {
	members, job := deal(t)
	m := members[0]
	keys := newKeys(runJob[rotation.ShareStored](m, job).KeyID, 1)
	m.Close()
	missing := filepath.Join(t.TempDir(), "missing")
	m = startMember(t, 1, m.Directories[0], filepath.Join(missing, "operator"))
	m.Start(keys)
	isCreated := func() bool { _, err := os.Stat(missing); return err == nil }
	m.waitUntil("a failure", func() bool { return m.HasFailed() || isCreated() })
	if isCreated() {
		t.Errorf("%s is created", missing)
	}
}

func (m *member) waitUntil(description string, isDone func() bool) {
	m.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			m.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}
