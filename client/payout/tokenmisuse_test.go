package payout_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

// journal/reviews/tokens.md describes these attempts to create, spend twice, lose or link a token.
func TestTokenMisuse(t *testing.T) {
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){
		"ChangedPaddingAndOtherWallet":    testChangedPaddingAndOtherWallet,
		"BothBranchesOfAFork":             testTokenOnBothBranchesOfAFork,
		"ReplayDuringRetirement":          testReplayDuringRetirement,
		"InterruptedPayment":              testInterruptedTokenPayment,
		"SpendingAfterExpiry":             testSpendingAfterExpiry,
		"ConcurrentCallsShareAnAttempt":   testConcurrentCallsShareAnAttempt,
		"FinishedTokenIsNotSentAgain":     testFinishedTokenIsNotSentAgain,
		"EarlierWithdrawalsAreNotDropped": testEarlierWithdrawalsAreNotDropped,
	})
}

// The unspent token keeps the totals from hiding a second payment behind ErrEpochOverdrawn.
func testChangedPaddingAndOtherWallet(t *testing.T, l *testLedger) {
	w, otherKeys := l.openTokenWallet(addEpoch(nil, time.Hour)), addEpoch(nil, time.Hour)
	w.buyToken("unspent", 100)
	genuine, other := w.buyToken("a", 10), w.newDevice("")
	other.Keys = &otherKeys.PublicKeys
	other.CallBackend = func(_ context.Context, request token.Request) (token.Response, error) {
		evaluation, err := otherKeys.EvaluatePurchase(0, request.Purchases[0])
		return token.Response{Evaluations: []token.Evaluation{evaluation}}, err
	}
	foreign := cryptotest.Must(other.BuyTokens(t.Context(), "1", 10, listRecipients("a")))[0]
	payloads := []protocol.Payload{foreign.EncodePayload()}
	for offset := range protocol.PayloadSize {
		payloads = append(payloads, genuine.EncodePayload())
		payloads[len(payloads)-1][offset] ^= 0x80
	}
	submissions := l.cluster.Encryptor.Encrypt(1, payloads)
	expectError(t, protocol.AuthorizeSubmissions(l.cluster.ID, submissions, l.cluster.IssuerKey), nil)
	l.cluster.AddSubmissions(submissions)
	l.cluster.PublishRound()
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	w.expectBooks([]string{"110/10"}, []string{"alice 10", "alice 100"}, "a 10")
}

// A restore loses the checkpoint but not the payment, and the worker then follows the other branch.
func testTokenOnBothBranchesOfAFork(t *testing.T, l *testLedger) {
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	w.buyToken("unspent", 100)
	spent := w.buyToken("a", 10).Token
	w.publishTokens(1, spent)
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	cryptotest.Must(l.db.Exec("DELETE FROM petrel_checkpoint"))
	l.cluster = l.cluster.Fork(1, 2, 3)
	w = l.openTokenWallet(w.keys)
	w.publishTokens(1, spent, w.buyToken("b", 1).Token)
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	w.expectBooks([]string{"111/11"}, []string{"alice 1", "alice 10", "alice 100"}, "a 10", "b 1")
}

// Two workers pay replays of a spent token while a third process purges its epoch.
func testReplayDuringRetirement(t *testing.T, l *testLedger) {
	ctx, old := t.Context(), l.openTokenWallet(addEpoch(nil, 48*time.Hour))
	old.buyToken("unspent", 100)
	spent := old.buyToken("a", 10).Token
	w := l.openTokenWallet(addEpoch(old.keys, time.Hour))
	w.publishTokens(1, spent)
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	payload := spent.EncodePayload()
	replay := sqlstore.Payments{Outputs: []client.Output{{Payload: payload[:]}}}
	var processes errgroup.Group
	hasStarted := make(chan struct{}, 2)
	retirement, finishRetirement := context.WithCancel(ctx)
	for range 2 {
		pay := l.openTokenWallet(w.keys).WrapPayFunc(recordTokenPayments)
		outbox := l.outbox
		processes.Go(func() (err error) {
			hasStarted <- struct{}{}
			for isLast := false; !isLast && err == nil; time.Sleep(time.Millisecond) {
				isLast = retirement.Err() != nil
				err = outbox.RunTransaction(ctx, func(tx *sql.Tx) error { return pay(ctx, tx, replay) })
			}
			return err
		})
		<-hasStarted
	}
	expectError(t, w.RetireEpoch(ctx, 0, 100), nil)
	finishRetirement()
	expectError(t, processes.Wait(), nil)
	w.expectBooks([]string{"110/10"}, []string{"alice 10", "alice 100"}, "a 10")
}

// The worker stops after the wallet's statements, and before its commit.
func testInterruptedTokenPayment(t *testing.T, l *testLedger) {
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	w.buyToken("unspent", 100)
	w.publishTokens(1, slices.Repeat([]token.Token{w.buyToken("a", 10).Token}, 2)...)
	options := payout.Options{UsesTokens: true, StopAtLatest: true}
	expectError(t, payout.Run(t.Context(), l.cluster.Network.Network, l.outbox, options), nil)
	ctx, stopWorker := context.WithCancel(t.Context())
	if l.outbox.PayDue(ctx, w.WrapPayFunc(func(ctx context.Context, tx *sql.Tx, batch sqlstore.TokenPayments) error {
		defer stopWorker()
		return recordTokenPayments(ctx, tx, batch)
	})) == nil {
		t.Fatal("PayDue returned nil, expected the cancellation")
	}
	for w.countRows("petrel_outbox_ranges") > 0 { // The rollback of a cancelled transaction is asynchronous.
		expectError(t, l.openTokenWallet(w.keys).settleRounds(recordTokenPayments), nil)
	}
	w.expectBooks([]string{"110/10"}, []string{"alice 10", "alice 100"}, "a 10")
}

// The signed submission expires, and another issuer then publishes its token.
func testSpendingAfterExpiry(t *testing.T, l *testLedger) {
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	purchased := w.buyToken("a", 10)
	submission := l.cluster.Encryptor.Encrypt(1, []protocol.Payload{purchased.EncodePayload()})[0]
	cryptotest.Must(w.HandleRequest(t.Context(), "alice", token.Request{Operation: token.OperationAuthorize,
		Blinded: purchased.Blinded, Attempt: token.Attempt{NetworkID: l.cluster.ID, Submission: submission[:]}}))
	l.cluster.PublishThrough(2)
	w.publishTokens(3, purchased.Token)
	expectError(t, w.settleRounds(func(ctx context.Context, tx *sql.Tx, batch sqlstore.TokenPayments) (err error) {
		if batch.ExpiredCount > 0 {
			err = addEntry(tx, "payment", fmt.Sprint(batch.ExpiredCount, " expired"))
		}
		return errors.Join(err, recordTokenPayments(ctx, tx, batch))
	}), nil)
	w.expectBooks([]string{"10/10"}, []string{"alice 10"}, "1 expired", "a 10")
}

// A back end that receives two ciphertexts of one token can sign both, and recognizes the repeated output.
func testConcurrentCallsShareAnAttempt(t *testing.T, l *testLedger) {
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	device, purchased := w.newDevice("alice"), w.buyToken("a", 1)
	var mutex sync.Mutex
	submissions, requestCount := map[string]bool{}, 0
	device.CallBackend = func(_ context.Context, request token.Request) (token.Response, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.Operation == token.OperationAuthorize {
			submissions[string(request.Attempt.Submission)] = true
			return token.Response{Refusal: "later"}, nil
		} else if requestCount++; requestCount < 5 {
			return token.Response{Status: wire.StatusPending}, nil
		} else if requestCount < 12 {
			return token.Response{Status: wire.StatusUnknown}, nil
		}
		return token.Response{Status: wire.StatusPublished}, nil
	}
	var calls sync.WaitGroup
	for range 2 {
		calls.Go(func() { device.SpendTokens(t.Context(), []token.PurchasedToken{purchased}) })
	}
	if calls.Wait(); len(submissions) != 1 {
		t.Errorf("the back end received %d ciphertexts of one token, expected 1", len(submissions))
	}
}

// The device keeps its storage, and an update of the app replaces its network file.
func testFinishedTokenIsNotSentAgain(t *testing.T, l *testLedger) {
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	device, purchased := w.newDevice("alice"), w.buyToken("a", 1)
	backups := cryptotest.Must(device.CallBackend(t.Context(), token.Request{Operation: token.OperationBackups}))
	waitForDevice := w.startSpending(device, purchased)
	l.cluster.PublishRound()
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	expectError(t, waitForDevice(), nil)

	device.Client = client.New(apitest.Start(t, 3).Network.Network, client.Options{})
	defer device.Client.Close()
	callBackend := device.CallBackend
	device.CallBackend = func(ctx context.Context, request token.Request) (token.Response, error) {
		switch request.Operation {
		case token.OperationBackups:
			return backups, nil
		case token.OperationOutcome:
			return token.Response{Status: wire.StatusUnknown}, nil
		case token.OperationAuthorize:
			t.Error("the device has encrypted a token that it knew to be published")
			return token.Response{}, errNoFunds
		}
		return callBackend(ctx, request)
	}
	_, err := device.SpendTokens(t.Context(), cryptotest.Must(device.RecoverTokens(t.Context())))
	expectError(t, err, token.ErrUnpaidOutput)
}

// A wallet with one denomination starts to use tokens. WrapPayFunc would drop its earlier payments and refunds.
func testEarlierWithdrawalsAreNotDropped(t *testing.T, l *testLedger) {
	l.outbox = l.openOutbox()
	keys, options := addEpoch(nil, time.Hour), payout.Options{StopAtLatest: true}
	expectOpenError := func(expected error) {
		t.Helper()
		_, err := sqlstore.OpenTokenStore(t.Context(), l.outbox, keys)
		expectError(t, err, expected)
	}
	for _, label := range []uint64{1, 2} { // A payment, and then a refund.
		if submissions := l.chargeSubmissions(l.cluster, label, 1); label == 1 {
			l.cluster.AddSubmissions(submissions)
		}
		expectOpenError(sqlstore.ErrUnfinishedWithdrawals)
		l.cluster.PublishThrough(2*label - 1)
		expectError(t, payout.Run(t.Context(), l.cluster.Network.Network, l.outbox, options), nil)
		expectOpenError(sqlstore.ErrUnfinishedWithdrawals)
		expectError(t, l.outbox.PayDue(t.Context(), recordPayments), nil)
		expectOpenError(nil)
	}
	l.expectEntries(2, 1, 1)
}
