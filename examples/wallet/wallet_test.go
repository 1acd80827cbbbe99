package main

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestWallet(t *testing.T) {
	executable := clustertest.BuildOutsideCheckout(t)
	for name, runTest := range map[string]func(*testing.T, string){
		"refunds follow the paid chain":                     testRefundsFollowThePaidChain,
		"an added issuer is not paid":                       testAddedIssuerIsNotPaid,
		"labels after the final round are refunded":         testLabelsAfterTheFinalRoundAreRefunded,
		"forged, repeated and copied tokens":                testInvalidTokensAreNotPaid,
		"resubmission waits for the payout loop":            testResubmissionWaitsForThePayoutLoop,
		"a lost device loses no coins":                      testLostDeviceLosesNoCoins,
		"recovery outlasts a lost submission":               testRecoveryOutlastsLostSubmission,
		"no unpayable token is sold":                        testNoUnpayableTokenIsSold,
		"a device without its storage is not debited again": testDeviceWithoutStorageIsNotDebitedAgain,
		"a trial round is skipped":                          testTrialRoundIsSkipped,
		"RecoveryOfTwoAmounts":                              testRecoveryOfTwoAmounts,
		"TokensOfRelease040":                                testTokensOfRelease040,
		"RotationAndRetirement":                             testRotationAndRetirement,
		"InterruptedKeygen":                                 testInterruptedKeygenIsCompleted,
		"PositionalArgument":                                testPositionalArgumentIsRefused,
		"LastCutoffOfAKey":                                  testLastCutoffOfAKeyIsRefundedAndPaidOnce,
		"RestoredLedger":                                    testRestoredLedgerStopsTheWorker,
		"tokens balance under faults":                       func(t *testing.T, executable string) { testBalanceUnderFaults(t, executable, true) },
		"single coins balance under faults":                 func(t *testing.T, executable string) { testBalanceUnderFaults(t, executable, false) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTest(t, executable)
		})
	}
}

// Package flag stops at a positional argument, so the amount would be the default.
func testPositionalArgumentIsRefused(t *testing.T, executable string) {
	w := &testWallet{executable: executable, directory: t.TempDir()}
	process := w.startProcess(t, "withdraw -data alice -token alice -id 1 -to carol smith -amount 10")
	process.WaitForOutput("usage: wallet")
	process.WaitForExit(2)
}

func encryptAttempt(cluster *apitest.Cluster, payload protocol.Payload) attempt {
	return attempt{cluster.ID, cluster.Encryptor.Encrypt(1, []protocol.Payload{payload})[0][:], ""}
}

func requestAuthorization(t *testing.T, backend *serverProcess, login string, request attempt) error {
	return service{url: backend.url, login: login}.postJSON(t.Context(), "/authorize", request, new([]byte))
}

func buyToken(t *testing.T, d *token.Device, name, recipient string, amount uint64) (token.PurchasedToken, error) {
	tokens, err := d.BuyTokens(t.Context(), name, amount, []token.Recipient{requireValue(newInstruction(recipient)).Recipient})
	if err != nil {
		return token.PurchasedToken{}, err
	}
	return tokens[0], nil
}

// authorizeToken returns a signed submission with label 1, which contains purchased.Token.
func authorizeToken(t *testing.T, cluster *apitest.Cluster, d *token.Device, purchased token.PurchasedToken) (*protocol.Submission, error) {
	unsigned := token.Attempt{NetworkID: cluster.ID, Submission: encryptAttempt(cluster, purchased.EncodePayload()).Submission}
	response, err := d.CallBackend(t.Context(), token.Request{Operation: token.OperationAuthorize, Blinded: purchased.Blinded, Attempt: unsigned})
	if err != nil || response.Refusal != "" {
		return nil, cmp.Or(err, errors.New(response.Refusal))
	}
	return protocol.ParseSubmission(response.Submission)
}

func sendToken(t *testing.T, cluster *apitest.Cluster, d *token.Device, purchased token.PurchasedToken) error {
	signed, err := authorizeToken(t, cluster, d, purchased)
	if err == nil {
		_, err = d.Client.Submit(t.Context(), signed)
	}
	return err
}

func testResubmissionWaitsForThePayoutLoop(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	worker, backend := w.startServers(t, "", map[string]int{"alice": 5})
	worker.killProgram()
	cluster.SetFaults(apitest.Faults{Refusal: wire.NewAwaitingSubmissionsProblem(1, 1, 100)})
	commandLine := "withdraw -data alice -token alice -id 1 -to carol -backend " + backend.url
	waiting := w.startProcess(t, commandLine)
	waiting.WaitForOutput("1 of the 100")

	// The operators can now prove an expiry, but no worker has consumed their rounds.
	cluster.PublishRound()
	cluster.PublishRound()
	cluster.SetFaults(apitest.Faults{})
	waiting.WaitForOutput("no receipt")
	if waiting.Kill(); strings.Contains(waiting.ReadLog(), "submitting again") {
		t.Errorf("the device did not wait for the payout loop:\n%s", waiting.ReadLog())
	}
	w.startProcess(t, "abandon -data ledger").WaitForOutput("the network still publishes")
	w.startProcess(t, "abandon -data ledger -force").WaitForOutput("network abandoned: 1 expired; coins: 1 charged = 0 paid + 1 refunded")

	replacement := apitest.Start(t, 3)
	w.writeFile(w.networkPath, replacement.Encode())
	w.writeFile(w.issuerKeyPath, fmt.Appendf(nil, "petrel-issuer-key-v1:%x", replacement.IssuerKey.Seed()))
	backend.killProgram()
	backend.startProgram(t)
	worker.startProgram(t)
	resumed := []*clustertest.Process{w.startProcess(t, commandLine), w.startProcess(t, commandLine)}
	resumed[1].WaitForOutput(resumed[0].WaitForMatch(`receipt for \S+\n`))
	replacement.PublishRound()
	resumed[0].WaitForOutput("published in round 1")
	worker.WaitForOutput("2 charged = 1 paid + 1 refunded + 0 outstanding")
}

func testLostDeviceLosesNoCoins(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	pinnedKeys := w.generateKeys(t, "keys")
	worker, backend := w.startServers(t, "-token-keys keys/private.json", map[string]int{"alice": 1000})
	lost := w.newTokenDevice(t, service{url: backend.url, login: "alice"}, pinnedKeys)
	submitToken := func(recipient string, amount uint64) {
		requireSuccess(sendToken(t, cluster, lost, requireValue(buyToken(t, lost, "1", recipient, amount))))
	}
	submitToken("paid", 1)
	cluster.PublishRound()
	worker.WaitForOutput("round 1:")
	submitToken("submitted", 10)
	requireValue(buyToken(t, lost, "1", "unsent", 100))

	flags := " -data new-phone -token-keys keys/public.json -token alice -backend " + backend.url
	w.writeFile("other-seed", []byte(strings.Repeat("ab", 32)))
	w.startProcess(t, "recover -seed other-seed"+flags).WaitForOutput("made with another -seed")
	recovery := w.startProcess(t, "recover -seed seed"+flags)
	recovery.WaitForMatch("(?s)2 unfinished withdrawals.*receipt for")
	cluster.PublishRound()
	recovery.WaitForExit(0)
	w.startProcess(t, "withdraw -id 1 -to paid -seed seed"+flags).WaitForOutput("published in round 1")
	w.expectCounters(t, "balance/", map[string]int{"balance/paid": 1, "balance/submitted": 10, "balance/unsent": 100})
	w.expectCounters(t, "spent/", map[string]int{formatAccountKey("alice"): 111})
}

func testRefundsFollowThePaidChain(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	worker, backend := w.startServers(t, "", map[string]int{"alice": 1, "bob": 1})
	createAttempt := func() attempt { return encryptAttempt(cluster, protocol.Payload{}) }
	abandoned, altered := createAttempt(), createAttempt()
	altered.Submission[100] ^= 1
	for range 2 {
		requireSuccess(requestAuthorization(t, backend, "bob", abandoned))
	}
	expectErrorText(t, requestAuthorization(t, backend, "bob", createAttempt()), "insufficient funds")
	expectErrorText(t, requestAuthorization(t, backend, "mallory", createAttempt()), "unknown login token")
	expectErrorText(t, requestAuthorization(t, backend, "alice", altered), "invalid submission")
	expectErrorText(t, requestAuthorization(t, backend, "alice", abandoned), "another account")

	commandLine := "withdraw -data alice -token alice -id 1 -to carol -backend " + backend.url
	killed := w.startProcess(t, commandLine)
	receiptLine := killed.WaitForMatch(`receipt for \S+\n`)
	killed.Kill()
	resumed := w.startProcess(t, commandLine)
	resumed.WaitForMatch(receiptLine)
	cluster.PublishRound()
	resumed.WaitForMatch("published in round 1")
	worker.WaitForMatch("paid output 1:0")

	// Every operator now proves that the paid submission expired. Neither program has seen the true chain since its start.
	worker.killProgram()
	backend.killProgram()
	fork := cluster.Fork(1, 2, 3)
	fork.PublishRound()
	fork.PublishRound()
	stopped := w.startProcess(t, worker.arguments)
	stopped.WaitForMatch("fork: header")
	expectErrorText(t, stopped.Wait(t.Context()), "exit status 1")
	backend.startProgram(t)
	w.startProcess(t, commandLine).WaitForMatch("published in round 1")
	var outcome sqlstore.Outcome
	if requireSuccess(service{url: backend.url, login: "bob"}.postJSON(t.Context(), "/outcome", abandoned, &outcome)); outcome.Status != wire.StatusPending {
		t.Errorf("status %s by rounds that the worker did not consume, expected pending", outcome.Status)
	}

	cluster.SetFaults(apitest.Faults{})
	cluster.PublishRound()
	cluster.PublishRound()
	worker.startProgram(t)
	worker.WaitForMatch("round 3: .* 2 charged = 1 paid . 1 refunded . 0 outstanding")
	w.expectCounters(t, "spent/", map[string]int{formatAccountKey("alice"): 1})
}

func testAddedIssuerIsNotPaid(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	issuer, key := testnet.GenerateSigningKey()
	invented := cluster.Encryptor.Encrypt(4, testnet.GeneratePayloads(1))
	requireSuccess(protocol.AuthorizeSubmissions(cluster.ID, invented, key))
	cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}})
	cluster.PublishRound()
	cluster.PublishRound()
	cluster.AddSubmissions(invented)
	cluster.PublishRound()
	const commandLine = "payout -data ledger"
	worker := w.startProcess(t, commandLine)
	if worker.WaitForMatch("paid output|untrusted issuer") != "untrusted issuer" {
		t.Fatal("the worker paid an output that its back end did not authorize")
	}
	expectErrorText(t, worker.Wait(t.Context()), "exit status 1")
	w.startProcess(t, commandLine+" -trusted-issuer "+issuer.String()).WaitForMatch("uncharged input")
	charge := payout.Charge{NetworkID: cluster.ID, SubmissionID: invented[0].ID(cluster.ID)}
	requireSuccess(openTestDatabase(t, filepath.Join(w.directory, "ledger")).AddCharge(t.Context(), charge, func(*sql.Tx) error { return nil }))
	w.startProcess(t, commandLine+" -trusted-issuer "+issuer.String()).WaitForMatch("paid output 4:0")
}

// During an outage, labels are authorized before an earlier round adopts the closing amendment.
func testLabelsAfterTheFinalRoundAreRefunded(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable, apitest.WithOpenRound(5))
	worker, backend := w.startServers(t, "", map[string]int{"alice": 2})
	for _, label := range []uint64{5, 6} {
		submission := cluster.Encryptor.Encrypt(label, testnet.GeneratePayloads(1))[0]
		requireSuccess(requestAuthorization(t, backend, "alice", attempt{NetworkID: cluster.ID, Submission: submission[:]}))
	}
	cluster.PublishRound(protocol.Amendment{FinalRound: 4})
	for range 4 {
		cluster.PublishRound()
	}
	if line := worker.WaitForMatch("round 5: .* outstanding"); !strings.HasSuffix(line, "2 refunded + 0 outstanding") {
		t.Errorf("the last round's record is %q, expected two refunds", line)
	}
}

func testInvalidTokensAreNotPaid(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	pinnedKeys := w.generateKeys(t, "keys")
	worker, backend := w.startServers(t, "-token-keys keys/private.json", map[string]int{"alice": 117, "bob": 1})
	d := w.newTokenDevice(t, service{url: backend.url, login: "alice"}, pinnedKeys)
	genuine := requireValue(buyToken(t, d, "genuine", "carol", 10))
	// The back end cannot see a payload, so a charge of one coin gets any of them authorized.
	sendAltered := func(name string, alter func(*token.Token)) {
		purchased := requireValue(buyToken(t, d, name, "mallory", 1))
		alter(&purchased.Token)
		requireSuccess(sendToken(t, cluster, d, purchased))
	}
	repeatGenuine := func(p *token.Token) { *p = genuine.Token }
	requireSuccess(sendToken(t, cluster, d, genuine))
	sendAltered("forged", func(p *token.Token) { p.Authenticator[0] ^= 1 })
	sendAltered("higher denomination", func(p *token.Token) { p.Amount = 100 })
	sendAltered("no denomination", func(p *token.Token) { p.Amount = 1000 })
	sendAltered("copied", func(p *token.Token) { p.Amount, p.Serial, p.Authenticator = 10, genuine.Serial, genuine.Authenticator })
	sendAltered("repeated in its round", repeatGenuine)
	expectErrorText(t, sendToken(t, cluster, d, genuine), "is pending")
	expectErrorText(t, sendToken(t, cluster, d, token.PurchasedToken{Token: genuine.Token}), "no token was issued")
	cluster.PublishRound()
	worker.WaitForMatch("round 1: 6 inputs, 6 authorized, 1 paid, 4 forged, 1 repeated")
	expectErrorText(t, sendToken(t, cluster, d, genuine), "is published")

	worker.killProgram()
	w.startProcess(t, "payout -data ledger").WaitForMatch("-token-keys must be given in every run")
	sendAltered("repeated after a restart", repeatGenuine)
	withdrawal := w.startProcess(t, "withdraw -data alice -token-keys keys/public.json -seed seed -token alice -id 1 -to dave -amount 100 -backend "+backend.url)
	withdrawal.WaitForMatch("receipt for")
	worker.startProgram(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	withdrawal.WaitForMatch("published in round 2")
	worker.WaitForMatch("(?s)ALERT: round 2.*round 2: 3 inputs, 2 authorized, 1 paid, 1 forged, 1 repeated.* 116 charged = 110 paid . 0 refunded . 6 outstanding")
	worker.killProgram()
	w.expectCounters(t, "balance/", map[string]int{"balance/carol": 10, "balance/dave": 100})

	_, err := buyToken(t, d, "overdraft", "erin", 10)
	expectErrorText(t, err, "insufficient funds")
	other := w.newTokenDevice(t, service{url: backend.url, login: "bob"}, w.generateKeys(t, "other"))
	_, err = buyToken(t, other, "tagged", "erin", 1)
	expectErrorText(t, err, "nothing was debited")
	// With the ID of its own keys in the request, the back end answers under them, as a malicious one would.
	callBackend := other.CallBackend
	other.CallBackend = func(ctx context.Context, request token.Request) (token.Response, error) {
		request.EpochID = pinnedKeys.ListEpochs()[0].ID
		return callBackend(ctx, request)
	}
	_, err = buyToken(t, other, "tagged", "erin", 1)
	expectErrorText(t, err, "did not use the pinned key")
}

func TestGuideQuotesTheExamples(t *testing.T) {
	collapseSpace := func(text []byte) string { return strings.Join(strings.Fields(string(text)), " ") }
	var source strings.Builder
	for _, path := range requireValue(filepath.Glob("../*/*.go")) {
		source.WriteString(collapseSpace(requireValue(os.ReadFile(path))))
	}
	guide := requireValue(os.ReadFile(filepath.Join(repositoryDirectory, "docs/integration-go.md")))
	snippets := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(guide, -1)
	if len(snippets) == 0 {
		t.Error("docs/integration-go.md has no Go snippet")
	}
	for _, snippet := range snippets {
		if !strings.Contains(source.String(), collapseSpace(snippet[1])) {
			t.Errorf("docs/integration-go.md has a snippet that is not in the examples:\n%s", snippet[1])
		}
	}
}
