package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"petrel.example/petrel/client/token"
	"petrel.example/petrel/protocol"
)

// Release 0.4.0 has written the files and the rows. It paid 100 coins to carol, and sold a token of 10 for dave.
func testTokensOfRelease040(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	requireSuccess(os.CopyFS(filepath.Join(w.directory, "keys"), os.DirFS("testdata/release-0.4.0")))
	for _, name := range []string{"ledger", "device"} {
		statements := requireValue(os.ReadFile(filepath.Join(w.directory, "keys", name+".sql")))
		requireValue(openTestDatabase(t, filepath.Join(w.directory, name)).connections.Exec(string(statements)))
	}
	w.writeFile("seed", fmt.Appendf(nil, "%064d", 7))
	w.generateKeys(t, "staging")
	w.startProcess(t, "payout -data ledger -token-keys staging/private.json").WaitForOutput("has sold tokens")
	w.startProcess(t, "rotate -data keys -start "+time.Now().Add(-time.Hour).Format(time.RFC3339)).WaitForExit(0)
	worker, backend := w.startServers(t, "-token-keys keys/private.json", map[string]int{"alice": 110})

	flags := " -token-keys keys/public.json -seed seed -token alice -backend " + backend.url
	w.startProcess(t, "withdraw -data device -id 1 -to carol -amount 100"+flags).WaitForOutput("published in round 3")
	recovery := w.startProcess(t, "recover -data new-phone"+flags)
	recovery.WaitForMatch("(?s)1 unfinished withdrawals.*receipt for")
	d := w.newDevice(t, service{url: backend.url, login: "alice"}).
		newTokenDevice(w.readPublicKeys("keys"), token.Seed{31: 7})
	spent := cluster.Encryptor.Encrypt(
		1,
		[]protocol.Payload{requireValue(buyToken(t, d, "1", "carol", 100)).EncodePayload()},
	)
	requireSuccess(protocol.AuthorizeSubmissions(cluster.ID, spent, cluster.IssuerKey))
	cluster.AddSubmissions(spent)
	cluster.PublishRound()
	recovery.WaitForExit(0)
	worker.WaitForMatch("1 paid, 0 forged, 1 repeated.* 110 charged = 110 paid")
	w.startProcess(t, "withdraw -data device -id 2 -to dave -amount 10"+flags).WaitForOutput("published in round 1")
	w.expectCounters(t, "balance/", map[string]int{"balance/carol": 100, "balance/dave": 10})
	w.startProcess(t, "retire -data ledger -token-keys keys/private.json -epoch 0").WaitForExit(0)

	// These are the writes of a worker and a back end of release 0.4.0 that have run since before the migration.
	ledger := openTestDatabase(t, filepath.Join(w.directory, "ledger"))
	for _, key := range []string{"spent-token/00", "token/00"} {
		_, err := ledger.connections.Exec("INSERT OR REPLACE INTO records VALUES ($1, '1')", key)
		expectErrorText(t, err, "the tokens are migrated")
	}
}

func testRotationAndRetirement(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	firstKeys := w.generateKeys(t, "keys")
	start := time.Now().Add(time.Second).Truncate(time.Second)
	for range 2 {
		w.startProcess(t, "rotate -data keys -start "+start.Format(time.RFC3339)).WaitForExit(0)
	}
	_, backend := w.startServers(t, "-token-keys keys/private.json", map[string]int{"alice": 200})
	requireValue(
		buyToken(t, w.newTokenDevice(t, service{url: backend.url, login: "alice"}, firstKeys), "1", "unspent", 10),
	)
	time.Sleep(time.Until(start))

	const withdraw = "withdraw -data device -token-keys keys/public.json -seed seed -token alice -id 2 -backend "
	w.startProcess(t, withdraw+backend.url+" -amount 101 -to carol").WaitForOutput("pass -allow-repeated-recipient")
	withdrawal := w.startProcess(t, withdraw+backend.url+" -amount 101 -to carol,dave")
	withdrawal.WaitForMatch(`(?s)receipt for.*receipt for`)
	w.startProcess(t, withdraw+backend.url+" -amount 110 -to carol,dave").WaitForOutput("was started with 101")
	const retire = "retire -data ledger -token-keys keys/private.json -epoch 0"
	w.startProcess(t, retire).WaitForOutput("they are worth 10")
	w.startProcess(t, retire+" -forfeit 10").WaitForExit(0)
	cluster.PublishRound()
	withdrawal.WaitForExit(0)
	backend.WaitUntil("the payments", func() (isPaid bool) {
		w.readLedger(t, func(tx *transaction) { isPaid = len(tx.listKeys("balance/")) == 2 })
		return isPaid
	})
	w.expectCounters(t, "balance/", map[string]int{"balance/carol": 100, "balance/dave": 1})
}
