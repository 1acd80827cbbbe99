package main

import (
	"testing"

	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

// The device encrypts for the last label of the first key, and sends only after that round is published.
func testLastCutoffOfAKeyIsRefundedAndPaidOnce(t *testing.T, executable string) {
	const firstLabel = 2 + protocol.AmendmentDelay + protocol.KeyDelay
	cluster, w := startMockNetwork(t, executable, apitest.WithOpenRound(firstLabel))
	cluster.UpgradeAndAdoptKey()
	cluster.PublishThrough(firstLabel - 1)
	worker, backend := w.startServers(t, "", map[string]int{"alice": 5})
	d := w.newDevice(t, service{url: backend.url, login: "alice"})
	d.db = openTestDatabase(t, w.directory+"/phone")
	saved := requireValue(d.loadWithdrawal(t.Context(), "1", "carol"))
	payload := saved.Instruction.encodePayload()
	late := cluster.Encryptor.Encrypt(firstLabel-1, []protocol.Payload{payload})[0]
	saved.NetworkID, saved.Submission, saved.AttemptCount = cluster.ID, late[:], 1
	requireSuccess(d.db.updateRecords(t.Context(), func(tx *transaction) error {
		tx.writeValue(saved.key, saved)
		return nil
	}))

	device := w.startProcess(t, "withdraw -data phone -token alice -id 1 -to carol -backend "+backend.url)
	device.WaitForMatch("no receipt.*expired")
	cluster.PublishRound()
	device.WaitForOutput("receipt for")
	cluster.PublishRound()
	device.WaitForExit(0)
	worker.WaitForOutput("2 charged = 1 paid + 1 refunded + 0 outstanding")
	w.expectCounters(t, "balance/", map[string]int{"balance/carol": 1})
}
