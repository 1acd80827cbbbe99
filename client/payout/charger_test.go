package payout_test

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

var errInsufficientFunds = errors.New("insufficient funds")

func TestCharger(t *testing.T) {
	t.Parallel()
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){
		"OwnResults":      testEachChargeHasItsOwnResult,
		"Contention":      testContendingChargesDebitOnce,
		"CancelledCaller": testCancelledCallerAffectsNoOther,
		"UnusualText":     testUnusualTextIsStoredExactly,
		"Purge":           testPurge,
		"UnknownAccount":  testRefusalOfUnknownAccountFailsTheCharge,
	})
}

// generateCharges returns charges of distinct accounts, for submissions that do not exist.
func (l *testLedger) generateCharges(label uint64, count int) []payout.Charge {
	charges := make([]payout.Charge, count)
	for index := range charges {
		charges[index] = payout.Charge{NetworkID: l.cluster.ID, SubmissionID: protocol.SubmissionID{Label: label}, Account: rand.Text()}
		rand.Read(charges[index].SubmissionID.Hash[:])
	}
	return charges
}

// recordDebits refuses a charge whose Details is errInsufficientFunds, and fails for any other error there.
func recordDebits(_ context.Context, tx *sql.Tx, charges []payout.Charge) (map[string]error, error) {
	refusals, accounts := map[string]error{}, map[string]bool{}
	for _, charge := range charges {
		if accounts[charge.Account] {
			panic("a group has two charges of one account")
		}
		accounts[charge.Account] = true
		if failure, _ := charge.Details.(error); failure == errInsufficientFunds {
			refusals[charge.Account] = failure
		} else if err := errors.Join(addEntry(tx, "debit", charge.SubmissionID), failure); err != nil {
			return nil, err
		}
	}
	return refusals, nil
}

// addAll makes all calls at once, in turn through each of chargers.
func addAll(ctx context.Context, charges []payout.Charge, chargers ...*sqlstore.Charger) []error {
	results := make([]error, len(charges))
	var calls sync.WaitGroup
	for index, charge := range charges {
		calls.Go(func() { results[index] = chargers[index%len(chargers)].AddCharge(ctx, charge) })
	}
	calls.Wait()
	return results
}

func (l *testLedger) addChargesConcurrently(charges []payout.Charge) {
	l.t.Helper()
	for batch := range slices.Chunk(charges, 2500) { // The race detector limits the number of goroutines.
		expectError(l.t, errors.Join(addAll(l.t.Context(), batch, l.NewCharger(recordDebits))...), nil)
	}
}

func (l *testLedger) chargeConcurrently(submissions []*protocol.Submission) {
	l.t.Helper()
	charges := l.generateCharges(0, len(submissions))
	for index, submission := range submissions {
		charges[index].SubmissionID = submission.ID(l.cluster.ID)
	}
	l.addChargesConcurrently(charges)
}

func testEachChargeHasItsOwnResult(t *testing.T, l *testLedger) {
	earlier := append(l.generateCharges(1, 2), l.generateCharges(3, 3)...)
	earlier[0].WithdrawalKey, earlier[2].WithdrawalKey = "order", "order"
	l.addChargesConcurrently(earlier)
	l.cluster.PublishRound()
	l.cluster.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)

	charges := l.generateCharges(3, 300)
	for index := range charges {
		charges[index].WithdrawalKey = "order"
	}
	charges[200].Account = earlier[0].Account // It takes over the key of an expired charge.
	charges[201], charges[202] = earlier[3], earlier[1]
	charges[203].SubmissionID = earlier[4].SubmissionID
	charges[204].Account = earlier[2].Account
	charges[205].SubmissionID.Label = 1
	charges[206].Details, charges[207].Details = errInsufficientFunds, errConnectionLost
	expected := map[int]error{202: sqlstore.ErrExpired, 203: sqlstore.ErrOtherAccount, 204: sqlstore.ErrRepeatedWithdrawal,
		205: sqlstore.ErrExpired, 206: errInsufficientFunds, 207: errConnectionLost}
	var transactionCount atomic.Int64
	results := addAll(t.Context(), charges, l.NewCharger(func(ctx context.Context, tx *sql.Tx, charges []payout.Charge) (map[string]error, error) {
		transactionCount.Add(1)
		return recordDebits(ctx, tx, charges)
	}))
	for index, err := range results {
		if !errors.Is(err, expected[index]) {
			t.Errorf("charge %d: error %v, expected %v", index, err, expected[index])
		}
	}
	if count := transactionCount.Load(); count > 150 {
		t.Errorf("%d transactions for %d concurrent charges, expected at most half as many", count, len(charges))
	}
	const newCount = 300 - 7
	l.expectEntries(5+newCount, 0, 2)
	l.expectRowCount("petrel_charges", 5+newCount)
	l.expectRowCount("petrel_withdrawals", 1+newCount)
}

// Two processes get each request twice, and requests that share an account, a withdrawal key or a submission.
func testContendingChargesDebitOnce(t *testing.T, l *testLedger) {
	sharedAccounts, sharedKeys, sharedIDs := l.generateCharges(1, 40), l.generateCharges(1, 40), l.generateCharges(1, 40)
	for index := range 40 {
		sharedAccounts[index].Account = fmt.Sprint("account-", index%4)
		sharedKeys[index].Account, sharedKeys[index].WithdrawalKey = fmt.Sprint("keyed-", index%5), "order"
		sharedIDs[index].SubmissionID = sharedIDs[index%7].SubmissionID
	}
	charges := slices.Concat(sharedAccounts, sharedKeys, sharedIDs)
	reversed := slices.Clone(charges)
	slices.Reverse(reversed)
	successCount := 0
	for _, err := range addAll(t.Context(), append(charges, reversed...), l.NewCharger(recordDebits), l.openOutbox().NewCharger(recordDebits)) {
		if err == nil {
			successCount++
		} else if !errors.Is(err, sqlstore.ErrRepeatedWithdrawal) {
			expectError(t, err, sqlstore.ErrOtherAccount)
		}
	}
	if l.expectEntries(40+5+7, 0, 0); successCount != 2*(40+5+7) {
		t.Errorf("%d calls succeeded, expected two for each debit", successCount)
	}
}

// No result precedes the commit, and the caller that leaves during the debit can repeat its request.
func testCancelledCallerAffectsNoOther(t *testing.T, l *testLedger) {
	charges := l.generateCharges(1, 2)
	ctx, cancel := context.WithCancel(t.Context())
	hasLeft := make(chan struct{})
	charger := l.NewCharger(func(ctx context.Context, tx *sql.Tx, charges []payout.Charge) (map[string]error, error) {
		cancel()
		<-hasLeft
		return recordDebits(ctx, tx, charges)
	})
	expectError(t, charger.AddCharge(ctx, charges[0]), context.Canceled)
	close(hasLeft)
	expectError(t, errors.Join(addAll(t.Context(), charges, charger)...), nil)
	l.expectEntries(2, 0, 0)
}

// The accounts and keys pass through JSON. SQLite also takes a NUL, and keys that are not UTF-8.
func testUnusualTextIsStoredExactly(t *testing.T, l *testLedger) {
	accounts, keys := []string{"", `"o'brien\u0041"`, "żółć 😀 <&>", "007"}, []string{"007", "7", `"]`}
	if l.dialect == sqlstore.SQLite {
		accounts, keys = append(accounts, "a\x00b", "a\x00c"), append(keys, "\xfe", "\xff")
	}
	var charges []payout.Charge
	for _, account := range accounts {
		for _, key := range keys {
			charge := l.generateCharges(1, 1)[0]
			charge.Account, charge.WithdrawalKey = account, key
			charges = append(charges, charge)
		}
	}
	l.addChargesConcurrently(charges)
	for _, charge := range charges {
		expectError(t, l.db.QueryRow("SELECT 1 FROM petrel_withdrawals WHERE account = $1 AND withdrawal_key = $2", charge.Account, charge.WithdrawalKey).Scan(new(int)), nil)
	}
	outbox := l.openOutbox()
	expectError(t, payout.Abandon(t.Context(), outbox, l.cluster.ID), nil)
	expectError(t, outbox.PayDue(t.Context(), func(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
		for _, refund := range payments.Refunds {
			if !slices.ContainsFunc(charges, func(c payout.Charge) bool {
				return c.SubmissionID == refund.SubmissionID && c.Account == refund.Account
			}) {
				t.Errorf("refund to the account %q, which has no such charge", refund.Account)
			}
		}
		return recordPayments(ctx, tx, payments)
	}), nil)
	l.expectEntries(len(charges), 0, len(charges))
}

func testPurge(t *testing.T, l *testLedger) {
	c := l.cluster
	l.outbox = l.openOutbox()
	purgeCharges := func(retention time.Duration, expectedCount int) {
		t.Helper()
		if count := cryptotest.Must(l.PurgeCharges(t.Context(), retention)); count != expectedCount {
			t.Fatalf("%d charges purged with a retention of %s, expected %d", count, retention, expectedCount)
		}
	}
	submissions := c.GenerateSubmissions(1, 1)
	published, expired := newCharge(c, submissions[0]), l.generateCharges(1, payout.RangeSize+1)
	recent, later := l.generateCharges(2, 1)[0], l.generateCharges(10, 1)[0]
	published.WithdrawalKey, expired[0].WithdrawalKey = "order", "order"
	l.addChargesConcurrently(append(expired, published, recent, later))
	c.AddSubmissions(submissions)
	c.PublishRound()
	purgeCharges(0, 0)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	purgeCharges(time.Hour, 0)
	l.expectOutcome(published, sqlstore.Outcome{Status: wire.StatusPublished, Round: 1})

	// Label 1 has been decided for two hours, and label 2 only since now.
	cryptotest.Must(l.db.Exec("UPDATE petrel_decided_labels SET decided_at = decided_at - 7200000"))
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	purgeCharges(time.Hour, len(expired)+1)
	for _, charge := range []payout.Charge{expired[0], l.generateCharges(1, 1)[0], newCharge(c, submissions[0])} {
		l.expectUnknownRound(charge, sqlstore.ErrPurged)
	}
	l.expectOutcome(recent, sqlstore.Outcome{Status: wire.StatusExpired})
	l.expectOutcome(later, sqlstore.Outcome{Status: wire.StatusPending})
	repeats := l.generateCharges(4, 2)
	for index, holder := range []payout.Charge{published, expired[0]} {
		repeats[index].Account, repeats[index].WithdrawalKey = holder.Account, holder.WithdrawalKey
	}
	expectError(t, l.debitAccount(repeats[0]), sqlstore.ErrRepeatedWithdrawal)
	expectError(t, l.debitAccount(repeats[1]), nil)

	// An abandoned network is purged too, and its refunds do not need their charges.
	expectError(t, payout.Abandon(t.Context(), l.outbox, c.ID), nil)
	purgeCharges(0, 2)
	l.payDue()
	l.expectEntries(len(expired)+4, 1, len(expired)+3)
	l.expectRowCount("petrel_withdrawals", 1)
}

// The function names its refusal by a login, and not by the charge's account.
func testRefusalOfUnknownAccountFailsTheCharge(t *testing.T, l *testLedger) {
	charger := l.NewCharger(func(context.Context, *sql.Tx, []payout.Charge) (map[string]error, error) {
		return map[string]error{"login": errInsufficientFunds}, nil
	})
	for _, err := range addAll(t.Context(), l.generateCharges(1, 3), charger) {
		expectError(t, err, errInsufficientFunds)
	}
	l.expectRowCount("petrel_charges", 0)
}
