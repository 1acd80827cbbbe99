package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
)

// The lost device's submission is authorized but never sent, and expires while the new device waits.
func testRecoveryOutlastsLostSubmission(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable, apitest.WithOpenRound(2))
	pinnedKeys := w.generateKeys(t, "keys")
	_, backend := w.startServers(t, "-token-keys keys/private.json", map[string]int{"alice": 100})
	lost := w.newTokenDevice(t, service{url: backend.url, login: "alice"}, pinnedKeys)
	requireValue(authorizeToken(t, cluster, lost, requireValue(buyToken(t, lost, "1", "carol", 100))))
	recovery := w.startProcess(t, "recover -seed seed -data new-phone -token-keys keys/public.json -token alice -backend "+backend.url)
	recovery.WaitForOutput("1 unfinished withdrawals")
	requestCount := backend.requestCount.Load()
	recovery.WaitUntil("a request for the outcome", func() bool { return backend.requestCount.Load() > requestCount })
	cluster.PublishRound()
	cluster.PublishRound()
	recovery.WaitForOutput("receipt for")
	cluster.PublishRound()
	recovery.WaitForExit(0)
	w.expectCounters(t, "balance/", map[string]int{"balance/carol": 100})
}

// The worker starts with other keys than the back end, before the first sale.
func testNoUnpayableTokenIsSold(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	pinnedKeys := w.generateKeys(t, "keys")
	w.generateKeys(t, "staging")
	w.writeFile("deposits.json", []byte(`{"alice": 10, "savings": 10}`))
	backend := w.startServer(t, "backend -data ledger -deposits deposits.json -token-keys keys/private.json")
	mistaken := w.startServer(t, "payout -data ledger -token-keys staging/private.json")
	d := w.newTokenDevice(t, service{url: backend.url, login: "alice"}, pinnedKeys)
	requireSuccess(sendToken(t, cluster, d, requireValue(buyToken(t, d, "1", "carol", 10))))
	savings := w.newDevice(t, service{url: backend.url, login: "savings"}).newTokenDevice(pinnedKeys, d.Seed)
	if _, err := buyToken(t, savings, "1", "carol", 10); !errors.Is(err, sqlstore.ErrOtherAccount) {
		t.Errorf("error %v, expected ErrOtherAccount", err)
	}
	requireValue(buyToken(t, savings, "2", "carol", 1))
	w.expectCounters(t, "spent/", map[string]int{formatAccountKey("alice"): 10, formatAccountKey("savings"): 1})
	cluster.PublishRound()
	mistaken.WaitForExit(1)
	if text := w.startProcess(t, mistaken.arguments).WaitForMatch("has sold tokens|following"); text == "following" {
		t.Error("the worker started with other keys than those of the issued tokens")
	}
	w.startProcess(t, "payout -data ledger -token-keys keys/private.json").WaitForOutput("1 paid, 0 forged")
}

func testDeviceWithoutStorageIsNotDebitedAgain(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	worker, backend := w.startServers(t, "", map[string]int{"alice": 5, "savings": 5})
	for _, directory := range []string{"lost", "empty"} {
		w.startProcess(t, "withdraw -token alice -id 1 -to carol -backend "+backend.url+" -data "+directory).WaitForMatch("receipt for|already been charged")
	}
	w.startProcess(t, "withdraw -token savings -id 1 -to carol -data lost -backend "+backend.url).WaitForOutput("another account")
	for range 4 {
		cluster.PublishRound()
	}
	// The attempt has an expired label and no charge, like one that the back end refused earlier.
	refused := attempt{NetworkID: cluster.ID, Submission: cluster.GenerateSubmissions(1, 1)[0][:]}
	alice := service{url: backend.url, login: "alice"}
	var outcome sqlstore.Outcome
	worker.WaitUntil("the expiry of the label", func() bool {
		requireSuccess(alice.postJSON(t.Context(), "/outcome", refused, &outcome))
		return outcome.Status == wire.StatusExpired
	})
	refused.WithdrawalKey = fmt.Sprintf("%x", sha256.Sum256([]byte("1")))
	if err := alice.postJSON(t.Context(), "/outcome", refused, &outcome); !errors.Is(err, sqlstore.ErrRepeatedWithdrawal) {
		t.Errorf("outcome %v and error %v for a paid withdrawal, expected ErrRepeatedWithdrawal", outcome, err)
	}
	// Once the label is too old for a signature, only the request for the outcome can name the other account.
	var paid withdrawal
	requireSuccess(openTestDatabase(t, filepath.Join(w.directory, "lost")).updateRecords(t.Context(), func(tx *transaction) error {
		tx.readValue(tx.listKeys("withdrawal/")[0], &paid)
		return nil
	}))
	if err := (service{url: backend.url, login: "savings"}).postJSON(t.Context(), "/outcome", paid.attempt, &outcome); !errors.Is(err, sqlstore.ErrOtherAccount) {
		t.Errorf("outcome %v and error %v for another account's withdrawal, expected ErrOtherAccount", outcome, err)
	}
	w.expectCounters(t, "spent/", map[string]int{formatAccountKey("alice"): 1})
}

func testTrialRoundIsSkipped(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	worker, backend := w.startServers(t, "", map[string]int{"alice": 1})
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.PublishRound()
	worker.WaitForOutput("list the round in -skip-rounds")
	withdrawal := w.startProcess(t, "withdraw -data alice -token alice -id 1 -to carol -backend "+backend.url)
	withdrawal.WaitForOutput("receipt for")
	cluster.PublishRound()
	w.startProcess(t, "payout -data ledger -skip-rounds 1-2")
	withdrawal.WaitForExit(0)
	w.expectCounters(t, "balance/", map[string]int{"balance/carol": 1})
}

// Two lost devices have bought tokens with the same -id and -to.
func testRecoveryOfTwoAmounts(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	pinnedKeys := w.generateKeys(t, "keys")
	_, backend := w.startServers(t, "-token-keys keys/private.json", map[string]int{"alice": 110})
	lost := w.newTokenDevice(t, service{url: backend.url, login: "alice"}, pinnedKeys)
	for _, amount := range []uint64{10, 100} {
		requireValue(buyToken(t, lost, "1", "carol", amount))
	}
	recovery := w.startProcess(t, "recover -seed seed -data new-phone -token-keys keys/public.json -token alice -backend "+backend.url)
	recovery.WaitForMatch(`(?s)receipt for.*receipt for`)
	cluster.PublishRound()
	recovery.WaitForExit(0)
	w.expectCounters(t, "balance/", map[string]int{"balance/carol": 110})
}

func testInterruptedKeygenIsCompleted(t *testing.T, executable string) {
	w := &testWallet{executable: executable, directory: t.TempDir()}
	expected := w.generateKeys(t, "keys")
	w.startProcess(t, "keygen -data keys").WaitForExit(1)
	requireSuccess(os.Remove(filepath.Join(w.directory, "keys", "public.json")))
	if actual := w.generateKeys(t, "keys"); !bytes.Equal(actual.EncodePublicKeys(), expected.EncodePublicKeys()) {
		t.Errorf("public keys %v, expected %v", actual, expected)
	}
}

func testRestoredLedgerStopsTheWorker(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	worker := w.startServer(t, "payout -data ledger")
	cluster.PublishRound()
	cluster.PublishRound()
	worker.WaitForOutput("round 2:")
	worker.killProgram()
	requireValue(openTestDatabase(t, filepath.Join(w.directory, "ledger")).connections.Exec("DELETE FROM petrel_checkpoint"))
	restarted := w.startProcess(t, "payout -data ledger")
	restarted.WaitForOutput("lost committed settlements")
	restarted.WaitForExit(1)
	requireSuccess(os.Remove(filepath.Join(w.directory, "ledger", "checkpoint.json")))
	w.startProcess(t, "payout -data ledger").WaitForOutput("round 2:")
}
