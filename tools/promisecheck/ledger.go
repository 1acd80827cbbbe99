package main

// This file runs examples/ledger, or a program with its interface, and checks its table of entries against the record.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	payoutWorkerCount = 2
	// maxWorkerLifetimeRounds bounds the random time after which a payout worker is killed and restarted.
	maxWorkerLifetimeRounds = 3
	recipientSize           = 20
)

// ledgerEntry is a debit if coins is -1, and a payment or a refund if it is 1.
type ledgerEntry struct {
	account string
	coins   int
}

func (s *submission) getAccount() string { return fmt.Sprintf("user-%d-%d", s.id.getLabel(), s.index) }

// compareLedger describes each entry whose count differs from what the record requires: one debit for each signed
// submission, one payment for each published one, and one refund for each other debit. It needs all rounds' contents.
func (r *record) compareLedger(counts map[ledgerEntry]int) (differences []string) {
	expectedCounts := map[ledgerEntry]int{}
	for _, s := range r.submissions {
		debit := ledgerEntry{s.getAccount(), -1}
		if !s.isSigned && counts[debit] == 0 { // The back end can be killed between the charge and its answer.
			continue
		}
		expectedCounts[debit] = 1
		if r.findRound(s.id) == 0 {
			expectedCounts[ledgerEntry{s.getAccount(), 1}] = 1
		} else {
			expectedCounts[ledgerEntry{hex.EncodeToString(s.recipient[:]), 1}]++
		}
	}
	allCounts := maps.Clone(expectedCounts)
	maps.Copy(allCounts, counts)
	for entry := range allCounts {
		if counts[entry] != expectedCounts[entry] {
			differences = append(differences, fmt.Sprintf("account %s has %d entries of %+d, expected %d", entry.account, counts[entry], entry.coins, expectedCounts[entry]))
		}
	}
	slices.Sort(differences)
	return differences
}

func (r *recorder) getLedgerPath(name string) string {
	return filepath.Join(filepath.Dir(r.networkPath), name)
}

func (r *recorder) queryLedger(statement string) ([]byte, error) {
	output, err := exec.Command("sqlite3", "-batch", "-init", os.DevNull, "-cmd", ".timeout 60000", r.getLedgerPath("ledger.db"), statement).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("sqlite3: %w: %s", err, output)
	}
	return output, nil
}

func (r *recorder) createLedger() (err error) {
	if r.ledgerPath, err = filepath.Abs(r.ledgerPath); err != nil {
		return err
	}
	if r.ledgerLog, err = os.OpenFile(r.getLedgerPath("ledger.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	// The statement fails for the database of an earlier run.
	_, err = r.queryLedger("PRAGMA journal_mode = WAL; CREATE TABLE entries (account TEXT, coins INTEGER)")
	return err
}

func (r *recorder) readLedger() (counts map[ledgerEntry]int, err error) {
	output, err := r.queryLedger("SELECT account || ' ' || coins FROM entries")
	counts = map[ledgerEntry]int{}
	for line := range strings.Lines(string(output)) {
		var entry ledgerEntry
		if _, err := fmt.Sscan(line, &entry.account, &entry.coins); err != nil {
			return nil, fmt.Errorf("ledger entry %q: %w", line, err)
		}
		counts[entry]++
	}
	return counts, err
}

// newLedgerCommand prepares a process that is killed when ctx ends.
func (r *recorder) newLedgerCommand(ctx context.Context, name string) *exec.Cmd {
	command := exec.CommandContext(ctx, r.ledgerPath, name)
	command.Dir, command.Env, command.Stderr = r.getLedgerPath("."), r.getEnvironment(), r.ledgerLog
	return command
}

// runPayoutWorker kills and restarts a worker until ctx ends. No fault that a promise covers may end a worker.
func (r *recorder) runPayoutWorker(ctx context.Context) {
	for ctx.Err() == nil {
		lifetime, cancel := context.WithTimeout(ctx, rand.N(maxWorkerLifetimeRounds*r.network.getRoundDuration()))
		if err := r.newLedgerCommand(lifetime, "pay").Run(); lifetime.Err() == nil {
			r.reportViolation("payout", "a payout worker exited by itself at %s (%v); see ledger.log", time.Now().UTC().Format(time.TimeOnly), err)
		}
		<-lifetime.Done()
		cancel()
		r.runLocked(func() { r.workerKillCount++ })
	}
}

// chargeSubmissions replaces bodies by their signed forms, and returns how many it has signed before the label's cutoff.
// It kills the first back end at a random answer, and the next one repeats that request. One that reaches no
// operator fails if it lacks the key of the label, and is started again.
func (r *recorder) chargeSubmissions(submissions []*submission, bodies [][]byte) (signedCount int) {
	label := submissions[0].id.getLabel()
	ctx, cancel := context.WithDeadline(context.Background(), r.network.getCutoff(label))
	defer cancel()
	for killIndex := rand.N(len(bodies)); signedCount < len(bodies) && ctx.Err() == nil; killIndex = len(bodies) {
		var requests []byte
		for index := signedCount; index < len(bodies); index++ {
			requests = fmt.Appendf(requests, "%s %x %x\n", submissions[index].getAccount(), r.network.ID, bodies[index])
		}
		command := r.newLedgerCommand(ctx, "charge")
		command.Stdin = bytes.NewReader(requests)
		output, err := command.StdoutPipe()
		if err == nil {
			err = command.Start()
		}
		if err != nil {
			r.reportViolation("payout", "the back end does not start: %v", err)
			break
		}
		for lines := bufio.NewScanner(output); lines.Scan() && signedCount < killIndex; signedCount++ {
			body, err := hex.DecodeString(lines.Text())
			if err != nil || len(body) != submissionSize {
				break
			}
			bodies[signedCount] = body
			r.runLocked(func() { submissions[signedCount].isSigned = true })
		}
		_ = command.Process.Kill() // It may have exited.
		if err := command.Wait(); command.ProcessState.ExitCode() > 0 {
			fmt.Fprintf(r.output, "NOTE the back end failed for label %d (%v); see ledger.log\n", label, err)
			time.Sleep(pollInterval)
		}
	}
	if signedCount < len(bodies) {
		fmt.Fprintf(r.output, "NOTE the back end signed %d of %d submissions before the cutoff of label %d\n", signedCount, len(bodies), label)
	}
	return signedCount
}

// waitForSettlement returns once the ledger has matched the record, and the workers have had a round to repeat an entry.
func (r *recorder) waitForSettlement() {
	for isSettled := false; !isSettled; time.Sleep(r.network.getRoundDuration()) {
		counts, err := r.readLedger()
		r.runLocked(func() { isSettled = err == nil && len(r.compareLedger(counts)) == 0 })
	}
}

// checkLedger runs at the end, after the workers have stopped.
func (r *recorder) checkLedger() error {
	if slices.ContainsFunc(r.rounds[r.firstLabel:], func(round roundRecord) bool { return round.content == nil }) {
		fmt.Fprintln(r.output, "NOTE the ledger is not checked, because the record lacks a round")
		return nil
	}
	counts, err := r.readLedger()
	if err != nil {
		return err
	}
	for _, difference := range r.compareLedger(counts) {
		r.addViolation("payout", "%s", difference)
	}
	var debitCount, refundCount, paymentCount int
	for entry, count := range counts {
		switch {
		case entry.coins < 0:
			debitCount += count
		case strings.HasPrefix(entry.account, "user-"):
			refundCount += count
		default:
			paymentCount += count
		}
	}
	fmt.Fprintf(r.output, "ledger: %d debits, %d payments, %d refunds, %d kills of payout workers\n", debitCount, paymentCount, refundCount, r.workerKillCount)
	return nil
}
