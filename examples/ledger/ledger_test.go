package main

import (
	"bufio"
	"bytes"
	"database/sql"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

var (
	withdrawalCount = flag.Int("withdrawals", 100, "the number of withdrawals, a multiple of 25")
	killDelayFactor = flag.Float64("kill-delay-factor", 4, "each pair of workers lives this many times as long as the last")
	scriptPath      = flag.String("script", "", "test the Node.js program at this `path` instead of this package")
)

// scenario runs the program in one directory, and knows what each account must end with.
type scenario struct {
	*testing.T
	program         []string
	directory       string
	db              *sql.DB
	store           *sqlstore.Store
	random          *rand.Rand
	killCount       int
	expectedEntries map[string]string // The coins of each entry, in order, by account.
}

func TestEachWithdrawalIsPaidOrRefundedOnce(t *testing.T) {
	s := &scenario{T: t, program: []string{"node", *scriptPath}, directory: t.TempDir(), random: rand.New(rand.NewPCG(1, 0)), expectedEntries: map[string]string{}}
	sourcePaths := []string{*scriptPath}
	if *scriptPath == "" {
		s.program = []string{clustertest.BuildOutsideCheckout(t)}
		sourcePaths = slices.DeleteFunc(cryptotest.Must(filepath.Glob("*.go")), func(path string) bool {
			return strings.HasSuffix(path, "_test.go")
		})
	}
	lineCount := 0
	for _, path := range sourcePaths {
		lineCount += bytes.Count(cryptotest.Must(os.ReadFile(path)), []byte("\n"))
	}
	if lineCount >= 100 {
		t.Errorf("the program in %v has %d lines, expected fewer than 100", sourcePaths, lineCount)
	}
	s.db = cryptotest.Must(sql.Open("sqlite", filepath.Join(s.directory, "ledger.db?_pragma=busy_timeout(60000)&_pragma=journal_mode(WAL)")))
	defer s.db.Close()
	s.store = cryptotest.Must(sqlstore.Open(t.Context(), s.db, sqlstore.SQLite, nil))

	first := apitest.Start(t, 3)
	shareIssuer := func(proposal *protocol.NetworkProposal) { proposal.Issuers = first.Issuers }
	s.writeFile("issuer.key", fmt.Appendf(nil, "petrel-issuer-key-v1:%x", first.IssuerKey.Seed()))
	s.writeFile("network.json", first.Encode())
	s.expectFailure("pay unexpected --skip-round 1", "usage: ")
	s.failCharge(first)
	s.sendWithdrawals(first, 1, true)
	first.PublishRound()
	s.failEachTable("pay")
	s.payUnderKills(first, 1)

	// A handover.
	s.sendWithdrawals(first, 2, true)
	successor := first.StartSuccessor(t, shareIssuer)
	paid := s.sendWithdrawals(successor, 1, true)
	successor.PublishRound()
	s.payUnderKills(successor, 1)
	first.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	s.writeFile("network.json", successor.Encode())

	// While the worker is down, a fork publishes the paid submissions again in its round 2.
	s.sendWithdrawals(successor, 2, false)
	fork := successor.Fork(1, 2, 3)
	fork.PublishRound()
	fork.AddSubmissions(paid)
	fork.PublishRound()
	s.expectFailure("pay", "fork: header")

	// The wallet abandons the network, which then returns and publishes the refunded submissions.
	s.failEachTable("abandon")
	for range 2 {
		s.startProgram("abandon").WaitForExit(0)
	}
	successor.SetFaults(apitest.Faults{})
	successor.PublishRound()
	s.expectFailure("pay", "abandoned")

	replacement := apitest.Start(t, 3, shareIssuer)
	s.writeFile("network.json", replacement.Encode())
	replacement.PublishRound()
	s.sendWithdrawals(replacement, 1, true)
	replacement.PublishRound()
	s.payUnderKills(replacement, 2)
	s.checkEntries()
}

func (s *scenario) writeFile(name string, content []byte) {
	if err := os.WriteFile(filepath.Join(s.directory, name), content, 0o600); err != nil {
		s.Fatal(err)
	}
}

func (s *scenario) newCommand(arguments string) *exec.Cmd {
	command := exec.Command(s.program[0], append(s.program[1:], strings.Fields(arguments)...)...)
	command.Dir, command.Env = s.directory, append(os.Environ(), "TMPDIR="+s.directory)
	return command
}

func (s *scenario) startProgram(name string) *clustertest.Process {
	return clustertest.StartProcess(s.T, s.newCommand(name), filepath.Join(s.TempDir(), "log"))
}

func (s *scenario) expectFailure(name, expectedText string) {
	process := s.startProgram(name)
	process.WaitForOutput(expectedText)
	process.WaitForExit(1)
}

func (s *scenario) killProgram(process *clustertest.Process) {
	if process.HasExited() {
		s.Fatalf("the worker has exited:\n%s", process.ReadLog())
	}
	process.Kill()
	s.killCount++
}

// killDuringCommit kills a worker whose transaction a trigger has stalled at the third payment.
func (s *scenario) killDuringCommit() {
	var lastRow int
	s.db.QueryRow("SELECT max(rowid) FROM entries").Scan(&lastRow)
	cryptotest.Must(s.db.Exec(fmt.Sprintf(`CREATE TRIGGER stall AFTER INSERT ON entries WHEN new.rowid = %d BEGIN
		SELECT count(*) FROM (WITH RECURSIVE endless AS (SELECT 1 UNION ALL SELECT 1 FROM endless) SELECT * FROM endless); END`, lastRow+3)))
	worker := s.startProgram("pay")
	worker.WaitUntil("the stalled transaction", func() bool {
		_, err := s.db.Exec("PRAGMA busy_timeout = 300; DELETE FROM entries WHERE rowid = 0")
		return err != nil || worker.HasExited()
	})
	s.killProgram(worker)
	cryptotest.Must(s.db.Exec("DROP TRIGGER stall"))
}

// failEachTable makes SQLite roll back a write to each table, as a full disk would. A fault in the store's tables
// ends the program. One in the wallet's table, which lasts throughout, leaves the payments in the outbox.
func (s *scenario) failEachTable(name string) {
	thirdEntry := fmt.Sprint("INSERT ON entries WHEN (SELECT count(*) FROM entries) = ", s.countRows("entries")+3)
	checkpointWrite := []string{"INSERT", "UPDATE"}[s.countRows("petrel_checkpoint")] + " ON petrel_checkpoint"
	s.injectRollback(thirdEntry, func() {
		for _, event := range []string{checkpointWrite, "UPDATE ON petrel_charges"} {
			s.injectRollback(event, func() { s.expectFailure(name, "injected fault at "+event) })
		}
		process := s.startProgram(name)
		process.WaitForOutput("injected fault at " + thirdEntry)
		process.Kill()
	})
	cryptotest.Must(s.db.Exec("UPDATE petrel_outbox SET due_at = 0"))
}

// failCharge is failEachTable for the back end, which must print no signature.
func (s *scenario) failCharge(cluster *apitest.Cluster) {
	cryptotest.Must(s.newCommand("charge").Output()) // It creates the table of entries.
	request := fmt.Sprintf("refused-user %s %x\n", cluster.ID, cluster.Encryptor.Encrypt(1, testnet.GeneratePayloads(1))[0][:])
	for _, event := range []string{"INSERT ON petrel_charges", "INSERT ON entries"} {
		s.injectRollback(event, func() {
			var log strings.Builder
			command := s.newCommand("charge")
			command.Stdin, command.Stderr = strings.NewReader(request), &log
			if output, err := command.Output(); err == nil || len(output) > 0 || !strings.Contains(log.String(), "injected fault") || s.countRows("petrel_charges") > 0 {
				s.Fatalf("fault at %s: output %.20q and error %v, expected a failure and no charge\n%s", event, output, err, &log)
			}
		})
	}
}

func (s *scenario) injectRollback(event string, runProgram func()) {
	name := `"` + event + `"`
	action := "SELECT RAISE(ROLLBACK, 'injected fault at " + event + "')"
	cryptotest.Must(s.db.Exec("CREATE TRIGGER " + name + " AFTER " + event + " BEGIN " + action + "; END"))
	runProgram()
	cryptotest.Must(s.db.Exec("DROP TRIGGER " + name))
}

func (s *scenario) countRows(table string) (rowCount int) {
	if err := s.db.QueryRow("SELECT count(*) FROM " + table).Scan(&rowCount); err != nil {
		s.Fatal(err)
	}
	return rowCount
}

// payUnderKills runs two workers at a time, and kills them ever later, until they have consumed and paid a round.
func (s *scenario) payUnderKills(cluster *apitest.Cluster, round uint64) {
	s.killDuringCommit()
	checkProgress := func() error {
		checkpoint, err := s.store.LoadCheckpoint(s.Context())
		if checkpoint.NetworkID != cluster.ID || checkpoint.Header == nil || checkpoint.Header.Round < round {
			return errors.Join(err, fmt.Errorf("round %d is not consumed", round))
		}
		decidedCharges := fmt.Sprintf("petrel_charges WHERE status = 'pending' AND CAST(submission_id AS INTEGER) < %d", round)
		for _, table := range []string{"petrel_staged_inputs WHERE is_committed", decidedCharges, "petrel_outbox_ranges WHERE is_committed", "petrel_outbox"} {
			if s.countRows(table) > 0 {
				return fmt.Errorf("rows remain in %s", table)
			}
		}
		return nil
	}
	maxDelay := float64(20 * time.Millisecond)
	clustertest.WaitUntil(s.T, 0, func() error {
		for _, worker := range []*clustertest.Process{s.startProgram("pay"), s.startProgram("pay")} {
			killTime := time.Now().Add(time.Duration(s.random.Float64() * maxDelay))
			worker.WaitUntil("the time of the kill", func() bool { return time.Now().After(killTime) || worker.HasExited() || checkProgress() == nil })
			s.killProgram(worker)
		}
		maxDelay *= *killDelayFactor
		return checkProgress()
	})
}

// sendWithdrawals charges a fifth of all withdrawals, and submits and returns four fifths of those.
func (s *scenario) sendWithdrawals(cluster *apitest.Cluster, label uint64, expectsPayment bool) []*protocol.Submission {
	payloads := testnet.GeneratePayloads(*withdrawalCount / 5)
	sentCount := len(payloads) * 4 / 5
	var requests []string
	for index, submission := range cluster.Encryptor.Encrypt(label, payloads) {
		account := fmt.Sprint("user-", len(s.expectedEntries))
		requests = append(requests, fmt.Sprintf("%s %s %x\n", account, cluster.ID, submission[:]))
		if s.expectedEntries[account] = "-1,1"; expectsPayment && index < sentCount {
			s.expectedEntries[account], s.expectedEntries[hex.EncodeToString(payloads[index][:20])] = "-1", "1"
		}
	}
	var signed []*protocol.Submission
	for _, end := range []int{len(requests) / 3, len(requests) * 2 / 3, len(requests)} {
		signed = append(signed, s.chargeUntilKill(requests[len(signed):], end-len(signed))...)
	}
	for _, result := range client.New(cluster.Network.Network, client.Options{}).SubmitAll(s.Context(), signed[:sentCount]) {
		if result.Err != nil {
			s.Fatal(result.Err)
		}
	}
	return signed[:sentCount]
}

// chargeUntilKill kills the back end after answerCount answers. It may have charged more requests by then.
func (s *scenario) chargeUntilKill(requests []string, answerCount int) (signed []*protocol.Submission) {
	var log strings.Builder
	command := s.newCommand("charge")
	command.Stdin, command.Stderr = strings.NewReader("\ufeff"+strings.Join(requests, "\n ")), &log
	answers := bufio.NewScanner(cryptotest.Must(command.StdoutPipe()))
	if err := command.Start(); err != nil {
		s.Fatal(err)
	}
	for len(signed) < answerCount && answers.Scan() {
		signed = append(signed, (*protocol.Submission)(cryptotest.Must(hex.DecodeString(answers.Text()))))
	}
	command.Process.Kill()
	if command.Wait() != nil {
		s.killCount++
	}
	if len(signed) < answerCount {
		s.Fatalf("%d answers, expected %d\n%s", len(signed), answerCount, &log)
	}
	return signed
}

func (s *scenario) checkEntries() {
	rows, countsByEntries := cryptotest.Must(s.db.Query("SELECT account, group_concat(coins ORDER BY rowid) FROM entries GROUP BY account")), map[string]int{}
	defer rows.Close()
	for rows.Next() {
		var account, entries string
		if err := rows.Scan(&account, &entries); err != nil || entries != s.expectedEntries[account] {
			s.Fatalf("account %s has the entries %q, expected %q; error %v", account, entries, s.expectedEntries[account], err)
		}
		delete(s.expectedEntries, account)
		countsByEntries[entries]++
	}
	if len(s.expectedEntries) > 0 {
		s.Errorf("%d accounts have no entries", len(s.expectedEntries))
	}
	s.Logf("%d paid, %d refunded, %d kills", countsByEntries["1"], countsByEntries["-1,1"], s.killCount)
}
