package main

import (
	"context"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestLedgerNeedsOnePaymentOrOneRefund(t *testing.T) {
	getPayment := func(id submissionID) ledgerEntry {
		return ledgerEntry{hex.EncodeToString(derivePayload(id)[:recipientSize]), 1}
	}
	publishedDebit, publishedRefund := ledgerEntry{"user-1-1", -1}, ledgerEntry{"user-1-1", 1}
	expiredDebit, expiredRefund := ledgerEntry{"user-1-2", -1}, ledgerEntry{"user-1-2", 1}
	type counts = map[ledgerEntry]int
	for _, test := range []struct {
		name            string
		isUnsigned      bool // Of expiredID.
		changes         counts
		differenceCount int
	}{
		{"valid", false, nil, 0},
		{"unpaid", false, counts{getPayment(carriedID): 0}, 1},
		{"paid twice", false, counts{getPayment(carriedID): 2}, 1},
		{"paid and refunded", false, counts{publishedRefund: 1}, 1},
		{"refunded instead of paid", false, counts{publishedRefund: 1, getPayment(carriedID): 0}, 2},
		{"not refunded", false, counts{expiredRefund: 0}, 1},
		{"refunded twice", false, counts{expiredRefund: 2}, 1},
		{"expired and paid", false, counts{getPayment(expiredID): 1}, 1},
		{"debited twice", false, counts{publishedDebit: 2}, 1},
		{"signed without a debit", false, counts{expiredDebit: 0, expiredRefund: 0}, 2},
		{"unsigned without a debit", true, counts{expiredDebit: 0, expiredRefund: 0}, 0},
		{"unsigned, debited and refunded", true, nil, 0},
		{"unsigned and only debited", true, counts{expiredRefund: 0}, 1},
		{"unsigned and only refunded", true, counts{expiredDebit: 0}, 1},
	} {
		r := newValidRecord()
		for id, s := range r.submissions {
			s.isSigned = id != expiredID || !test.isUnsigned
		}
		entryCounts := counts{{"user-1-0", -1}: 1, publishedDebit: 1, expiredDebit: 1, getPayment(firstID): 1, getPayment(carriedID): 1, expiredRefund: 1}
		for entry, count := range test.changes {
			entryCounts[entry] = count
		}
		if differences := r.compareLedger(entryCounts); len(differences) != test.differenceCount {
			t.Errorf("%s: differences are %q, expected %d", test.name, differences, test.differenceCount)
		}
	}
}

func TestEqualPayloadsNeedSeparatePayments(t *testing.T) {
	r := newValidRecord()
	r.submissions[carriedID].recipient = r.submissions[firstID].recipient
	counts := map[ledgerEntry]int{{"user-1-0", -1}: 1, {"user-1-1", -1}: 1}
	for paymentCount := 1; paymentCount <= 3; paymentCount++ {
		counts[ledgerEntry{hex.EncodeToString(r.submissions[firstID].recipient[:]), 1}] = paymentCount
		if differences := r.compareLedger(counts); (len(differences) == 0) != (paymentCount == 2) {
			t.Errorf("%d payments for two equal payloads: differences are %q", paymentCount, differences)
		}
	}
}

func TestPayoutWorkerThatExitsIsReported(t *testing.T) {
	for program, expectedCount := range map[string]int{"exit 1": 1, "exec sleep 60": 0} {
		path := filepath.Join(t.TempDir(), "ledger")
		if err := os.WriteFile(path, []byte("#!/bin/sh\n"+program), 0o700); err != nil {
			t.Fatal(err)
		}
		r := &recorder{record: newValidRecord(), options: options{ledgerPath: path}, ledgerLog: os.Stderr}
		r.network.RoundSeconds = 0.05
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		go func() {
			for isDone := false; !isDone && ctx.Err() == nil; time.Sleep(time.Millisecond) {
				r.runLocked(func() { isDone = r.workerKillCount >= 2 && len(r.violations) >= expectedCount })
			}
			cancel()
		}()
		if r.runPayoutWorker(ctx); len(r.violations) != expectedCount {
			t.Errorf("%q: violations are %v, expected %d", program, r.violations, expectedCount)
		}
	}
}
