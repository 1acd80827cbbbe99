package token

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/voprf"
	"petrel.example/petrel/protocol"
)

// ErrWrongKey means that the back end has not used the key that the device chose. It could recognize such a token.
var ErrWrongKey = errors.New("the back end did not use the pinned key")

// Device withdraws for one account. The first five fields are required. It is safe for concurrent use.
type Device struct {
	Client *client.Client
	Keys   *PublicKeys
	Seed   Seed
	// CallBackend passes request to sqlstore.TokenBackend.HandleRequest, over the wallet's authenticated connection.
	CallBackend func(ctx context.Context, request Request) (Response, error)
	Storage     Storage

	// AllowRepeatedRecipient turns off ErrRepeatedRecipient. The tokens then go to the recipients in turn.
	AllowRepeatedRecipient bool
	// AllowSecondPublication submits a token again as soon as the back end reports an expiry. It turns off
	// ErrUnpaidOutput.
	AllowSecondPublication bool
	// PollInterval is the time between two requests for an outcome. The default is ten seconds.
	PollInterval time.Duration
	// OnReceipt and OnRetry, if set, report progress. They are called concurrently.
	OnReceipt func(*protocol.Receipt)
	OnRetry   func(error)

	tokenLocks sync.Map // For each token that a call is spending, a channel that is closed at its end.
}

// Storage keeps the last attempt of each token across restarts. Its loss delays a withdrawal, but loses no coins.
// Only one Device may use an account's entries at a time.
type Storage interface {
	// LoadAttempt returns the zero value for a key that was never saved.
	LoadAttempt(ctx context.Context, key string) (Attempt, error)
	SaveAttempt(ctx context.Context, key string, attempt Attempt) error
}

// PurchasedToken is a token that the account has paid for. It is secret until its publication.
type PurchasedToken struct {
	Token
	// Blinded is the name of the purchase at the back end.
	Blinded protocol.Hash
}

// Publication is the result for one token. Round is 0 if the back end has purged that record.
type Publication struct {
	Recipient Recipient
	Amount    uint32
	Round     uint64
}

// Withdraw buys the tokens of Keys.SplitAmount, and returns once the payout worker has settled all of them.
// The first token goes to the first of recipients, and so on. Each recipient should be a fresh address.
//
// After any error, a call with the same seed, name, amount and recipients resumes the withdrawal, also on another
// device. A new withdrawal needs a new name, because equal names, recipients and denominations make the same token.
// A token is never refunded: it is encrypted again after each expiry.
func (d *Device) Withdraw(
	ctx context.Context,
	name string,
	amount uint64,
	recipients []Recipient,
) ([]Publication, error) {
	tokens, err := d.BuyTokens(ctx, name, amount, recipients)
	if err != nil {
		return nil, err
	}
	return d.SpendTokens(ctx, tokens)
}

// BuyTokens is the first half of Withdraw.
func (d *Device) BuyTokens(
	ctx context.Context,
	name string,
	amount uint64,
	recipients []Recipient,
) ([]PurchasedToken, error) {
	tokens, err := d.planTokens(name, amount, recipients)
	if err != nil {
		return nil, err
	}
	return d.obtainTokens(ctx, tokens)
}

// RecoverTokens returns the account's tokens that no round has published, for SpendTokens. It needs only the seed.
// With ErrOtherSeed, it still returns the tokens of its own seed.
func (d *Device) RecoverTokens(ctx context.Context) (purchased []PurchasedToken, err error) {
	response, err := d.CallBackend(ctx, Request{Operation: OperationBackups})
	if err != nil {
		return nil, err
	}
	var tokens []Token
	var seedErr error
	for _, backup := range response.Backups {
		if planned, _, err := d.Seed.decryptBackup(backup); err != nil {
			seedErr = err
		} else if !slices.Contains(tokens, planned) { // A second submission would mark the token.
			tokens = append(tokens, planned)
		}
	}
	for part := range slices.Chunk(tokens, MaxTokenCount) {
		obtained, err := d.obtainTokens(ctx, part)
		if err != nil {
			return nil, err
		}
		purchased = append(purchased, obtained...)
	}
	return purchased, seedErr
}

// SpendTokens is the second half of Withdraw. It works on all tokens at once, and an error of one stops no other.
func (d *Device) SpendTokens(ctx context.Context, tokens []PurchasedToken) ([]Publication, error) {
	publications, errs := make([]Publication, len(tokens)), make([]error, len(tokens))
	var spenders sync.WaitGroup
	for index, purchased := range tokens {
		publications[index] = Publication{Recipient: purchased.Recipient, Amount: purchased.Amount}
		spenders.Go(func() { publications[index].Round, errs[index] = d.spendToken(ctx, purchased) })
	}
	spenders.Wait()
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return publications, nil
}

// obtainTokens chooses the epoch by the device's own clock. A back end that could choose it could single out a user.
func (d *Device) obtainTokens(ctx context.Context, tokens []Token) ([]PurchasedToken, error) {
	if d.Seed == (Seed{}) {
		return nil, errors.New("the seed is all zeros, expected 32 random bytes")
	}
	epoch, blindings := d.Keys.GetCurrentEpoch(time.Now()), make([]voprf.Request, len(tokens))
	request := Request{Operation: OperationPurchase, EpochID: epoch.ID}
	for index, planned := range tokens {
		var err error
		if blindings[index], err = d.Seed.blindToken(planned); err != nil {
			return nil, err
		}
		backup := d.Seed.encryptBackup(planned, epoch.Number)
		request.Purchases = append(request.Purchases, Purchase{planned.Amount, blindings[index].Blinded, backup})
	}
	response, err := d.CallBackend(ctx, request)
	if err != nil {
		return nil, err
	} else if len(response.Evaluations) != len(tokens) {
		return nil, fmt.Errorf("the back end returned %d evaluations, expected %d", len(response.Evaluations), len(tokens))
	}
	purchased := make([]PurchasedToken, len(tokens))
	for index, evaluation := range response.Evaluations {
		purchased[index] = PurchasedToken{tokens[index], blindings[index].Blinded}
		if purchased[index].Authenticator, err = d.unblindToken(tokens[index], blindings[index], evaluation); err != nil {
			return nil, err
		}
	}
	return purchased, nil
}

// unblindToken accepts an earlier epoch only from a backup that this seed has made for the same token.
func (d *Device) unblindToken(planned Token, blinding voprf.Request, evaluation Evaluation) (voprf.Output, error) {
	stored, epochNumber, err := d.Seed.decryptBackup(evaluation.Backup)
	if err != nil || stored != planned {
		return voprf.Output{}, fmt.Errorf("%w: it returned the backup of another token", ErrWrongKey)
	}
	epoch, isFound := d.Keys.FindEpoch(epochNumber)
	if !isFound {
		return voprf.Output{}, fmt.Errorf("the token was bought in epoch %d, which the device's keys lack", epochNumber)
	}
	output, err := blinding.FinalizeOutput(epoch.publicKeys[planned.Amount], evaluation.Evaluated, evaluation.Proof)
	if err != nil {
		return output, fmt.Errorf("%w of denomination %d in epoch %d: %w", ErrWrongKey, planned.Amount, epochNumber, err)
	}
	return output, nil
}
