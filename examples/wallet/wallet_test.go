package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestWallet(t *testing.T) {
	executable := buildWalletOutsideCheckout(t)
	for name, runTest := range map[string]func(*testing.T, string){
		"refunds follow the paid chain":             testRefundsFollowThePaidChain,
		"an added issuer is not paid":               testAddedIssuerIsNotPaid,
		"labels after the final round are refunded": testLabelsAfterTheFinalRoundAreRefunded,
		"forged, repeated and copied tokens":        testInvalidTokensAreNotPaid,
		"tokens balance under faults":               func(t *testing.T, executable string) { testBalanceUnderFaults(t, executable, true) },
		"single coins balance under faults":         func(t *testing.T, executable string) { testBalanceUnderFaults(t, executable, false) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTest(t, executable)
		})
	}
}

func encryptAttempt(cluster *apitest.Cluster, payment instruction, request tokenRequest) attempt {
	return attempt{cluster.ID, cluster.Encryptor.Encrypt(1, []protocol.Payload{payment.encodePayload()})[0][:], request}
}

func requestAuthorization(t *testing.T, backend *serverProcess, login string, request attempt) error {
	return service{url: backend.url, login: login}.postJSON(t.Context(), "/authorize", request, new([]byte))
}

func testRefundsFollowThePaidChain(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	worker, backend := w.startServers(t, "", map[string]int{"alice": 1, "bob": 1})
	createAttempt := func() attempt { return encryptAttempt(cluster, instruction{}, tokenRequest{}) }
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
	backend.killProgram()
	cluster.PublishRound()
	resumed.WaitForMatch("published in round 1")
	worker.WaitForMatch("paid output 1:0")

	// Every operator now proves that the paid submission expired. Neither program has seen the true chain since its start.
	worker.killProgram()
	fork := cluster.Fork(1, 2, 3)
	fork.PublishRound()
	fork.PublishRound()
	stopped := w.startProcess(t, worker.arguments)
	stopped.WaitForMatch("fork: header")
	expectErrorText(t, stopped.Wait(t.Context()), "exit status 1")
	backend.startProgram(t)
	misled := w.startProcess(t, commandLine)
	backend.WaitForMatch("settlement waits for the payout worker")
	var status wire.SubmissionStatus
	if requireSuccess(service{url: backend.url, login: "bob"}.postJSON(t.Context(), "/status", abandoned, &status)); status != wire.StatusPending {
		t.Errorf("status %s by rounds that the worker did not consume, expected pending", status)
	}
	misled.Kill()

	cluster.SetFaults(apitest.Faults{})
	cluster.PublishRound()
	cluster.PublishRound()
	worker.startProgram(t)
	backend.WaitForMatch("round 3: .* 2 charged = 1 paid . 1 refunded . 0 outstanding")
	backend.killProgram()
	w.expectCounters(t, "backend", "spent/", map[string]int{formatAccountKey("alice"): 1})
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
	const commandLine = "payout -data payout -listen 127.0.0.1:0"
	worker := w.startProcess(t, commandLine)
	if worker.WaitForMatch("paid output|untrusted issuer") != "untrusted issuer" {
		t.Fatal("the worker paid an output that its back end did not authorize")
	}
	expectErrorText(t, worker.Wait(t.Context()), "exit status 1")
	w.startProcess(t, commandLine+" -trusted-issuer "+issuer.String()).WaitForMatch("paid output 4:0")
}

// During an outage, labels are authorized before an earlier round adopts the closing amendment.
func testLabelsAfterTheFinalRoundAreRefunded(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable, apitest.WithOpenRound(5))
	_, backend := w.startServers(t, "", map[string]int{"alice": 2})
	for _, label := range []uint64{5, 6} {
		submission := cluster.Encryptor.Encrypt(label, testnet.GeneratePayloads(1))[0]
		requireSuccess(requestAuthorization(t, backend, "alice", attempt{NetworkID: cluster.ID, Submission: submission[:]}))
	}
	cluster.PublishRound(protocol.Amendment{FinalRound: 4})
	for range 4 {
		cluster.PublishRound()
	}
	if line := backend.WaitForMatch("round 5: .* outstanding"); !strings.HasSuffix(line, "2 refunded + 0 outstanding") {
		t.Errorf("the last round's record is %q, expected two refunds", line)
	}
}

func testInvalidTokensAreNotPaid(t *testing.T, executable string) {
	cluster, w := startMockNetwork(t, executable)
	pinnedKeys := w.generateKeys(t, "keys")
	worker, backend := w.startServers(t, "-token-keys keys/private.json", map[string]int{"alice": 117, "bob": 1})
	d := w.newDevice(t, service{url: backend.url, login: "alice"}, pinnedKeys)
	genuine := requireValue(d.prepareOnce(t.Context(), "genuine", "carol", 10))
	sendInstruction := func(payment instruction, request tokenRequest) error {
		saved := encryptAttempt(cluster, payment, request)
		return d.sendAttempt(t.Context(), d.petrel, saved, (*protocol.Submission)(saved.Submission).ID(cluster.ID))
	}
	// The back end cannot see a payload, so a charge of one coin gets any of them authorized.
	sendAltered := func(name string, alter func(*instruction)) {
		saved := requireValue(d.prepareOnce(t.Context(), name, "mallory", 1))
		alter(&saved.Instruction)
		requireSuccess(sendInstruction(saved.Instruction, saved.TokenRequest))
	}
	repeatGenuine := func(p *instruction) { *p = genuine.Instruction }
	requireSuccess(sendInstruction(genuine.Instruction, genuine.TokenRequest))
	sendAltered("forged", func(p *instruction) { p.Token[0] ^= 1 })
	sendAltered("higher denomination", func(p *instruction) { p.Amount = 100 })
	sendAltered("no denomination", func(p *instruction) { p.Amount = 1000 })
	sendAltered("copied", func(p *instruction) {
		p.Amount, p.Serial, p.Token = 10, genuine.Instruction.Serial, genuine.Instruction.Token
	})
	sendAltered("repeated in its round", repeatGenuine)
	expectErrorText(t, sendInstruction(genuine.Instruction, genuine.TokenRequest), "previous submission is pending")
	expectErrorText(t, sendInstruction(genuine.Instruction, tokenRequest{}), "no token was issued")
	cluster.PublishRound()
	backend.WaitForMatch("round 1: 6 inputs, 6 authorized, 1 paid, 4 forged, 1 repeated")
	expectErrorText(t, sendInstruction(genuine.Instruction, genuine.TokenRequest), "previous submission is published")

	worker.killProgram()
	w.startProcess(t, "payout -data payout -listen 127.0.0.1:0").WaitForMatch("-token-keys must be given in every run")
	sendAltered("repeated after a restart", repeatGenuine)
	withdrawal := w.startProcess(t, "withdraw -data alice -token-keys keys/public.json -token alice -id 1 -to dave -amount 100 -backend "+backend.url)
	withdrawal.WaitForMatch("receipt for")
	worker.startProgram(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	withdrawal.WaitForMatch("published in round 2")
	backend.WaitForMatch("(?s)ALERT: round 2.*round 2: 3 inputs, 2 authorized, 1 paid, 1 forged, 1 repeated.* 116 charged = 110 paid . 0 refunded . 6 outstanding")
	worker.killProgram()
	w.expectCounters(t, "payout", "balance/", map[string]int{"balance/carol": 10, "balance/dave": 100})

	_, err := d.prepareOnce(t.Context(), "overdraft", "erin", 10)
	expectErrorText(t, err, "insufficient funds")
	_, err = w.newDevice(t, service{url: backend.url, login: "bob"}, w.generateKeys(t, "other")).prepareOnce(t.Context(), "tagged", "erin", 1)
	expectErrorText(t, err, "did not use the pinned key")
}

func TestGuideQuotesThisPackage(t *testing.T) {
	collapseSpace := func(text []byte) string { return strings.Join(strings.Fields(string(text)), " ") }
	var source strings.Builder
	for _, path := range requireValue(filepath.Glob("*.go")) {
		source.WriteString(collapseSpace(requireValue(os.ReadFile(path))))
	}
	guide := requireValue(os.ReadFile(filepath.Join(repositoryDirectory, "docs/integration.md")))
	snippets := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(guide, -1)
	if len(snippets) == 0 {
		t.Error("docs/integration.md has no Go snippet")
	}
	for _, snippet := range snippets {
		if !strings.Contains(source.String(), collapseSpace(snippet[1])) {
			t.Errorf("docs/integration.md has a snippet that is not in this package:\n%s", snippet[1])
		}
	}
}
