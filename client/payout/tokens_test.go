package payout_test

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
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

func TestTokens(t *testing.T) {
	runOnEachDatabase(t, map[string]func(*testing.T, *testLedger){
		"EachTokenIsPaidOnce":       testEachTokenIsPaidOnce,
		"PurchaseIsDebitedOnce":     testPurchaseIsDebitedOnce,
		"KeysChangeAndRetire":       testKeysChangeAndRetire,
		"StolenKeysSuspendPayments": testStolenKeysSuspendPayments,
		"FalseExpiryIsNotFollowed":  testFalseExpiryIsNotFollowed,
		"ProvedExpiryIsFollowed":    testProvedExpiryIsFollowed,
		"RefusedTokenStaysUnspent":  testRefusedTokenStaysUnspent,
	})
}

var errNoFunds = errors.New("insufficient funds")

// tokenWallet is one process of a wallet with tokens. Its entries are "ACCOUNT AMOUNT" and "RECIPIENT AMOUNT".
type tokenWallet struct {
	*testLedger
	*sqlstore.TokenBackend
	keys   *token.PrivateKeys
	petrel *client.Client
}

// addEpoch returns a copy of keys, which may be nil, with an epoch that started age ago.
func addEpoch(keys *token.PrivateKeys, age time.Duration) *token.PrivateKeys {
	result := &token.PrivateKeys{}
	if keys != nil {
		result = cryptotest.Must(token.ParsePrivateKeys(keys.EncodePrivateKeys()))
	}
	cryptotest.Must(0, result.AddEpoch(time.Now().Add(-age), []uint32{1, 10, 100}))
	return result
}

func (l *testLedger) openTokenWallet(keys *token.PrivateKeys) *tokenWallet {
	l.outbox = l.openOutbox()
	petrel := client.New(l.cluster.Network.Network, client.Options{})
	l.t.Cleanup(petrel.Close)
	debit := func(_ context.Context, tx *sql.Tx, account string, amount int64) error {
		if account == "empty" {
			return errNoFunds
		}
		return addEntry(tx, "debit", fmt.Sprint(account, " ", amount))
	}
	store := cryptotest.Must(sqlstore.OpenTokenStore(l.t.Context(), l.outbox, keys))
	return &tokenWallet{l, store.NewBackend(petrel, l.cluster.IssuerKey, debit), keys, petrel}
}

type memoryStorage struct{ attempts sync.Map }

func (s *memoryStorage) LoadAttempt(_ context.Context, key string) (token.Attempt, error) {
	value, _ := s.attempts.Load(key)
	attempt, _ := value.(token.Attempt)
	return attempt, nil
}

func (s *memoryStorage) SaveAttempt(_ context.Context, key string, attempt token.Attempt) error {
	s.attempts.Store(key, attempt)
	return nil
}

func copyThroughJSON[T any](value T) (result T) {
	cryptotest.Must(0, json.Unmarshal(cryptotest.Must(json.Marshal(value)), &result))
	return result
}

func (w *tokenWallet) newDevice(account string) *token.Device {
	return &token.Device{Client: w.petrel, Keys: &w.keys.PublicKeys, Seed: token.Seed{1}, Storage: &memoryStorage{},
		PollInterval: 20 * time.Millisecond,
		CallBackend: func(ctx context.Context, request token.Request) (token.Response, error) {
			response, err := w.HandleRequest(ctx, account, copyThroughJSON(request))
			return copyThroughJSON(response), err
		}}
}

func listRecipients(names ...string) (recipients []token.Recipient) {
	for _, name := range names {
		recipients = append(recipients, cryptotest.Must(token.NewRecipient([]byte(name))))
	}
	return recipients
}

func (w *tokenWallet) buyToken(recipient string, amount uint64) token.PurchasedToken {
	return cryptotest.Must(w.newDevice("alice").BuyTokens(w.t.Context(), "1", amount, listRecipients(recipient)))[0]
}

// publishTokens publishes a round as another issuer could, without any charge.
func (w *tokenWallet) publishTokens(label uint64, tokens ...token.Token) {
	var payloads []protocol.Payload
	for _, t := range tokens {
		payloads = append(payloads, t.EncodePayload())
	}
	submissions := w.cluster.Encryptor.Encrypt(label, payloads)
	expectError(w.t, protocol.AuthorizeSubmissions(w.cluster.ID, submissions, w.cluster.IssuerKey), nil)
	w.cluster.AddSubmissions(submissions)
	w.cluster.PublishRound()
}

func recordTokenPayments(_ context.Context, tx *sql.Tx, batch sqlstore.TokenPayments) (err error) {
	for _, payment := range batch.Payments {
		err = errors.Join(
			err,
			addEntry(tx, "payment", fmt.Sprintf("%s %d", payment.Recipient.TrimPadding(), payment.Amount)),
		)
	}
	return err
}

func (w *tokenWallet) settleRounds(pay sqlstore.TokenPayFunc) error {
	options := payout.Options{UsesTokens: true, StopAtLatest: true}
	if err := payout.Run(w.t.Context(), w.cluster.Network.Network, w.outbox, options); err != nil {
		return err
	}
	return w.outbox.PayDue(w.t.Context(), w.WrapPayFunc(pay))
}

func (w *tokenWallet) countRows(table string) (count int) {
	expectError(w.t, w.db.QueryRow("SELECT count(*) FROM "+table).Scan(&count), nil)
	return count
}

// expectBooks takes the totals as "SOLD/PAID" for each epoch, the latest first.
func (w *tokenWallet) expectBooks(totals []string, debits []string, payments ...string) {
	w.t.Helper()
	actual, expected := map[string][]string{}, map[string][]string{"totals": totals, "debit": debits, "payment": payments}
	rows := cryptotest.Must(w.db.Query("SELECT kind, subject FROM entries"))
	for rows.Next() {
		var kind, subject string
		expectError(w.t, rows.Scan(&kind, &subject), nil)
		actual[kind] = append(actual[kind], subject)
		slices.Sort(actual[kind])
	}
	for _, epoch := range cryptotest.Must(w.ListTotals(w.t.Context())) {
		actual["totals"] = append(actual["totals"], fmt.Sprint(epoch.SoldAmount, "/", epoch.PaidAmount))
	}
	maps.DeleteFunc(expected, func(_ string, values []string) bool { return len(values) == 0 })
	if !maps.EqualFunc(actual, expected, slices.Equal) {
		w.t.Errorf("books %q, expected %q", actual, expected)
	}
}

// startSpending returns once each token has a receipt. Its result waits for the device.
func (w *tokenWallet) startSpending(device *token.Device, tokens ...token.PurchasedToken) (waitForDevice func() error) {
	receipts, result := make(chan struct{}, 100), make(chan error, 1)
	device.OnReceipt = func(*protocol.Receipt) { receipts <- struct{}{} }
	go func() {
		_, err := device.SpendTokens(w.t.Context(), tokens)
		result <- err
	}()
	for range tokens {
		select {
		case <-receipts:
		case err := <-result:
			w.t.Fatalf("the device has ended before its receipts: %v", err)
		}
	}
	return func() error { return <-result }
}

// The copies of two tokens fill three ranges, which PostgreSQL pays concurrently.
func testEachTokenIsPaidOnce(t *testing.T, l *testLedger) {
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	device := w.newDevice("alice")
	tokens := cryptotest.Must(device.BuyTokens(t.Context(), "1", 111, listRecipients("a", "b", "c")))
	waitForDevice := w.startSpending(device, tokens...)
	stolen, raised := tokens[0].Token, tokens[2].Token
	stolen.Recipient, raised.Amount = listRecipients("mallory")[0], 100
	w.publishTokens(1, append(slices.Repeat([]token.Token{tokens[0].Token, tokens[1].Token}, 1010), stolen, raised)...)
	w.publishTokens(1, tokens[2].Token)
	var mutex sync.Mutex
	var invalidCount, repeatedCount int
	expectError(t, w.settleRounds(func(ctx context.Context, tx *sql.Tx, batch sqlstore.TokenPayments) error {
		mutex.Lock()
		invalidCount, repeatedCount = invalidCount+batch.InvalidCount, repeatedCount+batch.RepeatedCount
		mutex.Unlock()
		return recordTokenPayments(ctx, tx, batch)
	}), nil)
	expectError(t, waitForDevice(), nil)
	w.expectBooks([]string{"111/111"}, []string{"alice 111"}, "a 100", "b 10", "c 1")
	if chargeCount := w.countRows("petrel_charges"); invalidCount != 2 || repeatedCount != 2021 || chargeCount != 3 {
		t.Errorf(
			"%d invalid and %d repeated tokens, and %d charges, expected 2, 2021 and 3",
			invalidCount,
			repeatedCount,
			chargeCount,
		)
	}

	// The outcome survives the purge of its charge.
	w.cluster.PublishRound()
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	if count := cryptotest.Must(w.PurgeCharges(t.Context(), 0)); count != 3 {
		t.Errorf("%d charges are purged, expected 3", count)
	}
	cryptotest.Must(w.newDevice("alice").Withdraw(t.Context(), "1", 111, listRecipients("a", "b", "c")))
	if unfinished := cryptotest.Must(w.newDevice("alice").RecoverTokens(t.Context())); len(unfinished) != 0 {
		t.Errorf("%d unfinished tokens, expected none", len(unfinished))
	}
	w.expectBooks([]string{"111/111"}, []string{"alice 111"}, "a 100", "b 10", "c 1")
}

func testPurchaseIsDebitedOnce(t *testing.T, l *testLedger) {
	w, ctx := l.openTokenWallet(addEpoch(nil, time.Hour)), t.Context()
	_, err := w.newDevice("empty").BuyTokens(ctx, "1", 11, listRecipients("a", "b"))
	expectError(t, err, errNoFunds)
	var devices errgroup.Group
	for range 8 {
		devices.Go(func() error {
			_, err := w.newDevice("alice").BuyTokens(ctx, "1", 11, listRecipients("a", "b"))
			return err
		})
	}
	expectError(t, devices.Wait(), nil)
	_, err = w.newDevice("savings").BuyTokens(ctx, "1", 11, listRecipients("a", "b"))
	expectError(t, err, sqlstore.ErrOtherAccount)

	blinded := w.buyToken("a", 10).Blinded
	cheap := token.Purchase{Amount: 1, Backup: make([]byte, token.BackupSize)}
	for cheap.Blinded = (protocol.Hash{2}); w.keys.CheckPurchases([]token.Purchase{cheap}) != nil; {
		cheap.Blinded[0] += 2
	}
	for name, purchases := range map[string][]token.Purchase{
		"a higher amount for a paid request": {{Amount: 100, Blinded: blinded, Backup: cheap.Backup}},
		"two amounts for one request":        {cheap, {Amount: 100, Blinded: cheap.Blinded, Backup: cheap.Backup}},
		"no denomination":                    {{Amount: 7, Blinded: cheap.Blinded, Backup: cheap.Backup}},
		"the identity":                       {{Amount: 1, Backup: cheap.Backup}},
		"no backup":                          {{Amount: 1, Blinded: cheap.Blinded}},
		"no purchase":                        nil,
	} {
		request := token.Request{
			Operation: token.OperationPurchase,
			EpochID:   w.keys.ListEpochs()[0].ID,
			Purchases: purchases,
		}
		if response, err := w.HandleRequest(ctx, "alice", request); err == nil || response.Evaluations != nil {
			t.Errorf("%s: response %v and error %v, expected a refusal", name, response, err)
		}
	}
	w.expectBooks([]string{"11/0"}, []string{"alice 11"})

	authorize := func(account string, blinded protocol.Hash) (token.Response, error) {
		attempt := token.Attempt{
			NetworkID:  l.cluster.ID,
			Submission: l.cluster.Encryptor.Encrypt(1, make([]protocol.Payload, 1))[0][:],
		}
		return w.HandleRequest(
			ctx,
			account,
			token.Request{Operation: token.OperationAuthorize, Blinded: blinded, Attempt: attempt},
		)
	}
	for account, blinded := range map[string]protocol.Hash{"alice": cheap.Blinded, "savings": blinded} {
		if response, err := authorize(
			account,
			blinded,
		); !errors.Is(err, sqlstore.ErrNoPurchase) ||
			response.Submission != nil {
			t.Errorf("response %v and error %v without a purchase, expected ErrNoPurchase", response, err)
		}
	}
	first, second := cryptotest.Must(authorize("alice", blinded)), cryptotest.Must(authorize("alice", blinded))
	if first.Submission == nil || second.Submission != nil {
		t.Errorf("refusals %q and %q, expected one signature for a purchase", first.Refusal, second.Refusal)
	}
}

func testKeysChangeAndRetire(t *testing.T, l *testLedger) {
	ctx, old := t.Context(), l.openTokenWallet(addEpoch(nil, 48*time.Hour))
	spent, forfeited := old.buyToken("spent", 100), old.buyToken("forfeited", 1)
	w := l.openTokenWallet(addEpoch(old.keys, time.Hour))
	outdated := w.newDevice("alice")
	outdated.Keys = &old.keys.PublicKeys
	_, err := outdated.BuyTokens(ctx, "1", 10, listRecipients("late"))
	expectError(t, err, token.ErrEpochNotOnSale)
	if repeated := w.buyToken("spent", 100); repeated != spent {
		t.Error("a repeated purchase has given another token in the next epoch")
	}
	w.buyToken("new", 10)
	recovered := cryptotest.Must(w.newDevice("alice").RecoverTokens(ctx))
	recovered = slices.DeleteFunc(recovered, func(purchased token.PurchasedToken) bool { return purchased == forfeited })
	waitForDevice := w.startSpending(w.newDevice("alice"), recovered...)
	l.cluster.PublishRound()

	// A worker with the old file would take the new token for another wallet's.
	expectError(t, old.settleRounds(recordTokenPayments), sqlstore.ErrMissingTokenKeys)
	_, err = sqlstore.OpenTokenStore(ctx, l.outbox, old.keys)
	expectError(t, err, sqlstore.ErrMissingTokenKeys)
	if count := w.countRows("petrel_outbox_ranges"); count != 1 {
		t.Errorf("%d ranges in the outbox, expected the suspended one", count)
	}
	expectError(t, w.RetireEpoch(ctx, 0, 1), sqlstore.ErrTokensOutstanding)
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	expectError(t, waitForDevice(), nil)
	expectError(t, w.RetireEpoch(ctx, 0, 0), sqlstore.ErrTokensOutstanding)
	if w.RetireEpoch(ctx, 1, 1000) == nil {
		t.Error("the current epoch is retired")
	}
	for range 2 {
		expectError(t, w.RetireEpoch(ctx, 0, 1), nil)
	}
	for _, table := range []string{"petrel_spent_tokens", "petrel_withdrawals", "petrel_token_purchases WHERE backup IS NOT NULL"} {
		if count := w.countRows(table); count != 1 {
			t.Errorf("%d rows in %s, expected only that of the new epoch", count, table)
		}
	}
	w.publishTokens(2, spent.Token, forfeited.Token)
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	for _, device := range []*token.Device{w.newDevice("alice"), old.newDevice("alice")} {
		_, err = device.BuyTokens(ctx, "1", 100, listRecipients("spent"))
		expectError(t, err, sqlstore.ErrEpochRetired)
	}
	_, err = old.newDevice("alice").BuyTokens(ctx, "2", 100, listRecipients("unpayable"))
	expectError(t, err, sqlstore.ErrEpochRetired)
	w.expectBooks([]string{"10/10", "101/100"}, []string{"alice 1", "alice 10", "alice 100"}, "new 10", "spent 100")
}

func testStolenKeysSuspendPayments(t *testing.T, l *testLedger) {
	old := l.openTokenWallet(addEpoch(nil, 48*time.Hour))
	old.buyToken("honest", 10)
	thief := old.newDevice("")
	thief.CallBackend = func(_ context.Context, request token.Request) (token.Response, error) {
		evaluation, err := old.keys.EvaluatePurchase(0, request.Purchases[0])
		return token.Response{Evaluations: []token.Evaluation{evaluation}}, err
	}
	w := l.openTokenWallet(addEpoch(old.keys, time.Hour))
	w.publishTokens(
		1,
		cryptotest.Must(thief.BuyTokens(t.Context(), "1", 100, listRecipients("thief")))[0].Token,
		w.buyToken("new", 1).Token,
	)
	expectError(t, w.settleRounds(recordTokenPayments), sqlstore.ErrEpochOverdrawn)
	expectError(t, w.RetireEpoch(t.Context(), 0, 10), nil)
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	w.expectBooks([]string{"1/1", "10/0"}, []string{"alice 1", "alice 10"}, "new 1")
}

// A back end that gets a device to submit a token twice recognizes the repeated output.
func testFalseExpiryIsNotFollowed(t *testing.T, l *testLedger) {
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	device := w.newDevice("alice")
	callBackend, submissions, polls := device.CallBackend, map[string]bool{}, make(chan struct{})
	device.CallBackend = func(ctx context.Context, request token.Request) (token.Response, error) {
		if request.Operation == token.OperationOutcome {
			select {
			case polls <- struct{}{}:
			default:
			}
			return token.Response{Status: wire.StatusExpired}, nil
		}
		submissions[string(request.Attempt.Submission)] = true
		return callBackend(ctx, request)
	}
	waitForDevice := w.startSpending(device, w.buyToken("a", 1))
	for range 3 {
		<-polls
	}
	l.cluster.PublishRound()
	if expectError(t, waitForDevice(), token.ErrUnpaidOutput); len(submissions) != 1 {
		t.Errorf("%d submissions, expected 1", len(submissions))
	}
}

// The saved attempt never got its signature, and its label is too old for one.
func testProvedExpiryIsFollowed(t *testing.T, l *testLedger) {
	l.cluster = apitest.Start(t, 3, apitest.WithOpenRound(3))
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	device, purchased := w.newDevice("alice"), w.buyToken("a", 10)
	late := l.cluster.Encryptor.Encrypt(1, []protocol.Payload{purchased.EncodePayload()})[0]
	device.Storage.SaveAttempt(
		t.Context(),
		purchased.Blinded.String(),
		token.Attempt{NetworkID: l.cluster.ID, Submission: late[:]},
	)
	publishRounds := sync.OnceFunc(func() { l.cluster.PublishThrough(2) })
	device.OnRetry = func(error) { publishRounds() }
	waitForDevice := w.startSpending(device, purchased)
	l.cluster.PublishRound()
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	expectError(t, waitForDevice(), nil)
	w.expectBooks([]string{"10/10"}, []string{"alice 10"}, "a 10")
}

func testRefusedTokenStaysUnspent(t *testing.T, l *testLedger) {
	w := l.openTokenWallet(addEpoch(nil, time.Hour))
	w.publishTokens(1, w.buyToken("a", 1).Token, w.buyToken("b", 10).Token)
	expectError(t, w.settleRounds(func(ctx context.Context, tx *sql.Tx, batch sqlstore.TokenPayments) error {
		if slices.ContainsFunc(batch.Payments, func(payment sqlstore.TokenPayment) bool { return payment.Amount == 10 }) {
			return errNoFunds
		}
		return recordTokenPayments(ctx, tx, batch)
	}), sqlstore.ErrPaymentRefused)
	w.expectBooks([]string{"11/1"}, []string{"alice 1", "alice 10"}, "a 1")
	cryptotest.Must(l.db.Exec("UPDATE petrel_outbox SET due_at = 0"))
	expectError(t, w.settleRounds(recordTokenPayments), nil)
	w.expectBooks([]string{"11/11"}, []string{"alice 1", "alice 10"}, "a 1", "b 10")
}
