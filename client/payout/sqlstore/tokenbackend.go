package sqlstore

import (
	"cmp"
	"context"
	"crypto"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// ErrNoPurchase means that the account has no such purchase in an epoch that is still valid.
var ErrNoPurchase = errors.New("no token was issued for this request")

// tokenKeyPrefix and a blinded element make the withdrawal key of a purchase. So the purchase has one
// pending or published submission, and nobody fills a round for free.
const tokenKeyPrefix = "token/"

// selectValidPurchases follows a list of columns. It also excludes RetireEpoch until the transaction ends.
const selectValidPurchases = ` FROM petrel_token_purchases AS purchase
	JOIN petrel_token_epochs AS epochs ON epochs.epoch = purchase.epoch AND is_retired = 0 `

// joinLastCharge follows selectValidPurchases.
const joinLastCharge = `LEFT JOIN petrel_withdrawals AS holder
	ON holder.account = purchase.account AND withdrawal_key = '` + tokenKeyPrefix + `' || blinded
	LEFT JOIN petrel_charges AS charge ON charge.submission_id = holder.submission_id `

// TokenDebitFunc takes amount from account. It must act only through tx. Its error refuses the purchase.
type TokenDebitFunc func(ctx context.Context, tx *sql.Tx, account string, amount int64) error

// TokenBackend answers the requests of a token.Device. It is safe for concurrent use.
type TokenBackend struct {
	*TokenStore
	petrel    *client.Client
	issuerKey crypto.Signer
	debit     TokenDebitFunc
	charger   *Charger
}

// NewBackend returns a back end that signs with issuerKey for the network of petrel and its successors.
func (t *TokenStore) NewBackend(petrel *client.Client, issuerKey crypto.Signer, debit TokenDebitFunc) *TokenBackend {
	return &TokenBackend{t, petrel, issuerKey, debit, t.store.NewCharger(t.checkPurchasesExist)}
}

// HandleRequest answers a device, which the caller has authenticated as the owner of account.
// It releases a token or a signature only once the debit or the charge is durable.
func (b *TokenBackend) HandleRequest(
	ctx context.Context, account string, request token.Request,
) (response token.Response, err error) {
	if !utf8.ValidString(account) {
		return response, errInvalidAccount
	}
	switch request.Operation {
	case token.OperationPurchase:
		response.Evaluations, err = b.sellTokens(ctx, account, request)
	case token.OperationAuthorize:
		response, err = b.authorizeAttempt(ctx, account, request)
	case token.OperationOutcome:
		err = b.store.runLocked(ctx, "", func(tx *sql.Tx) error {
			err := tx.QueryRowContext(ctx, "SELECT coalesce(status, $3), coalesce(round, 0)"+selectValidPurchases+
				joinLastCharge+"WHERE blinded = $1 AND purchase.account = $2",
				request.Blinded.String(), account, string(wire.StatusUnknown)).Scan(&response.Status, &response.Round)
			if errors.Is(err, sql.ErrNoRows) {
				return ErrNoPurchase
			}
			return err
		})
	case token.OperationBackups:
		err = b.store.runLocked(ctx, "", func(tx *sql.Tx) (err error) {
			response.Backups, err = queryRows(ctx, tx, scanBytes, "SELECT backup"+selectValidPurchases+joinLastCharge+
				"WHERE purchase.account = $1 AND coalesce(status, '') <> 'published'", account)
			return err
		})
	default:
		err = fmt.Errorf("the operation %.20q is unknown", request.Operation)
	}
	if err != nil {
		return token.Response{}, err
	}
	return response, nil
}

func scanBytes(rows *sql.Rows) (value protocol.HexBytes, err error) {
	err = rows.Scan((*[]byte)(&value))
	return value, err
}

// storedPurchase is a row of petrel_token_purchases.
type storedPurchase struct {
	token.Purchase
	account string
	epoch   uint32
}

// readPurchases returns the valid purchases of the encoded list blindedElements, by that element.
func (t *TokenStore) readPurchases(
	ctx context.Context,
	tx *sql.Tx,
	blindedElements string,
) (map[string]storedPurchase, error) {
	purchases := map[string]storedPurchase{}
	_, err := queryRows(ctx, tx, func(rows *sql.Rows) (blinded string, err error) {
		var row storedPurchase
		err = rows.Scan(&blinded, &row.account, &row.epoch, &row.Amount, (*[]byte)(&row.Backup))
		err = cmp.Or(err, row.Blinded.UnmarshalText([]byte(blinded)))
		purchases[blinded] = row
		return blinded, err
	}, "SELECT blinded, account, purchase.epoch, amount, backup"+selectValidPurchases+"WHERE blinded "+t.store.dialect.isListed,
		blindedElements)
	return purchases, err
}

// sellTokens evaluates a repeated purchase only with the epoch and the amount of its debit. Any other key would make a
// new coin.
func (b *TokenBackend) sellTokens(
	ctx context.Context,
	account string,
	request token.Request,
) ([]token.Evaluation, error) {
	if err := b.keys.CheckPurchases(request.Purchases); err != nil {
		return nil, err
	}
	var stored map[string]storedPurchase
	err := b.store.RunTransaction(ctx, func(tx *sql.Tx) (err error) {
		stored, err = b.recordPurchases(ctx, tx, account, request)
		return err
	})
	evaluations := make([]token.Evaluation, len(request.Purchases))
	for index := 0; index < len(evaluations) && err == nil; index++ {
		row := stored[request.Purchases[index].Blinded.String()]
		evaluations[index], err = b.keys.EvaluatePurchase(row.epoch, row.Purchase)
	}
	return evaluations, err
}

// recordPurchases debits the new purchases of request, and returns the rows of all.
func (b *TokenBackend) recordPurchases(
	ctx context.Context, tx *sql.Tx, account string, request token.Request,
) (map[string]storedPurchase, error) {
	dialect := b.store.dialect
	epoch, saleErr := b.keys.FindEpochOnSale(request.EpochID, time.Now())
	// All transactions insert in one order, so that their waits form no cycle.
	purchases := slices.SortedFunc(slices.Values(request.Purchases), func(a, b token.Purchase) int {
		return slices.Compare(a.Blinded[:], b.Blinded[:])
	})
	rows := encodeList(purchases, func(purchase token.Purchase) []string {
		return []string{purchase.Blinded.String(), fmt.Sprint(purchase.Amount), hex.EncodeToString(purchase.Backup)}
	})
	inserted, err := queryRows(ctx, tx, scanText, "INSERT INTO petrel_token_purchases SELECT value->>0, $2, $3, "+
		"CAST(value->>1 AS BIGINT), "+dialect.formatBytesColumn(2)+" FROM "+dialect.listedRows+
		" WHERE true ON CONFLICT DO NOTHING RETURNING blinded", rows, account, epoch.Number)
	if err != nil {
		return nil, err
	} else if len(inserted) == 0 {
		err = executeUnlessEmpty(ctx, tx, cmp.Or(dialect.rewriteCharge, dialect.forceSync))
	} else if err = saleErr; err == nil {
		err = b.registerEpoch(ctx, tx, epoch)
	}
	if err != nil {
		return nil, err
	}
	stored, err := b.readPurchases(
		ctx,
		tx,
		encodeList(purchases, func(p token.Purchase) string { return p.Blinded.String() }),
	)
	if err != nil {
		return nil, err
	}
	var amount int64
	for _, purchase := range purchases {
		switch row, isValid := stored[purchase.Blinded.String()]; {
		case !isValid:
			return nil, ErrEpochRetired
		case row.account != account: // The worker would pay only one of the two equal tokens.
			return nil, fmt.Errorf("%w, which has bought a token with the same seed, name and recipient", ErrOtherAccount)
		case row.Amount != purchase.Amount:
			return nil, fmt.Errorf("amount %d, but this token was bought for %d", purchase.Amount, row.Amount)
		case slices.Contains(inserted, purchase.Blinded.String()):
			amount += int64(purchase.Amount)
		}
	}
	if amount == 0 {
		return stored, nil
	} else if err := b.debit(ctx, tx, account, amount); err != nil {
		return nil, err
	}
	return stored, addToTotals(ctx, tx, "sold", map[uint32]int64{epoch.Number: amount})
}

// registerEpoch records the keys of a sale. From then on, no worker pays without them.
func (b *TokenBackend) registerEpoch(ctx context.Context, tx *sql.Tx, epoch token.Epoch) error {
	const query = "SELECT id FROM petrel_token_epochs WHERE epoch = $1"
	ids, err := queryRows(ctx, tx, scanText, query, epoch.Number)
	if err == nil && len(ids) == 0 {
		_, err = tx.ExecContext(ctx, "INSERT INTO petrel_token_epochs VALUES ($1, $2, 0) ON CONFLICT DO NOTHING",
			epoch.Number, epoch.ID.String())
		if err == nil {
			ids, err = queryRows(ctx, tx, scanText, query, epoch.Number)
		}
	}
	if err == nil && !slices.Contains(ids, epoch.ID.String()) {
		return fmt.Errorf("%w: the store has sold epoch %d under other keys, or these keys under another number",
			token.ErrEpochNotOnSale, epoch.Number)
	}
	return err
}

// authorizeAttempt returns a refusal as a value if the device should go on asking for the outcome.
func (b *TokenBackend) authorizeAttempt(
	ctx context.Context,
	account string,
	request token.Request,
) (token.Response, error) {
	networkID := request.Attempt.NetworkID
	submission, err := protocol.ParseSubmission(slices.Clone(request.Attempt.Submission))
	if err != nil {
		return token.Response{}, err
	}
	network, err := b.petrel.FindNetwork(ctx, networkID)
	if err == nil {
		err = network.Authorize(network.GetOpenRound(), []*protocol.Submission{submission}, b.issuerKey)
	}
	if err == nil {
		err = b.charger.AddCharge(ctx, payout.Charge{NetworkID: networkID, SubmissionID: submission.ID(networkID),
			Account: account, WithdrawalKey: tokenKeyPrefix + request.Blinded.String(), Details: request.Blinded.String()})
	}
	for _, refusal := range []error{client.ErrNoSuccessor, client.ErrWrongLabel, ErrRepeatedWithdrawal, ErrExpired, ErrPurged} {
		if errors.Is(err, refusal) {
			return token.Response{Refusal: err.Error()}, nil
		}
	}
	return token.Response{Submission: submission[:]}, err
}

// checkPurchasesExist is the DebitFunc of submissions, which the purchase has paid for.
func (t *TokenStore) checkPurchasesExist(
	ctx context.Context,
	tx *sql.Tx,
	charges []payout.Charge,
) (map[string]error, error) {
	stored, err := t.readPurchases(
		ctx,
		tx,
		encodeList(charges, func(charge payout.Charge) string { return charge.Details.(string) }),
	)
	refusals := map[string]error{}
	for _, charge := range charges {
		if row, isValid := stored[charge.Details.(string)]; !isValid || row.account != charge.Account {
			refusals[charge.Account] = ErrNoPurchase
		}
	}
	return refusals, err
}
