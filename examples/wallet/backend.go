package main

import (
	"cmp"
	"context"
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

type backend struct {
	petrel    *client.Client
	db        *database
	issuerKey crypto.Signer // A production back end keeps it in an HSM or KMS.
	tokens    tokenAuthority
	deposits  map[string]int // Coins by login token. A real wallet has its own accounts.
}

// charge records that an account paid for a token or, without tokens, for a submission ID.
type charge struct {
	AccountKey string // The database key of the account's number of spent coins.
	Amount     int
	// The latest submission that was authorized for this charge, and its status by the paid rounds.
	SubmissionID protocol.SubmissionID `json:",omitzero"`
	Status       wire.SubmissionStatus
}

func runBackend(ctx context.Context, petrel *client.Client, db *database) error {
	issuerKey, keyErr := client.LoadIssuerKey(cmp.Or(*issuerKeyPath, os.Getenv("PETREL_ISSUER_KEY")))
	tokens, tokenErr := loadTokenAuthority()
	b := &backend{petrel: petrel, db: db, issuerKey: issuerKey, tokens: tokens}
	if err := errors.Join(keyErr, tokenErr, readJSONFile("-deposits", *depositsPath, &b.deposits)); err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("POST /token", newJSONHandler(b.issueToken))
	mux.Handle("POST /authorize", newJSONHandler(b.authorizeSubmission))
	mux.Handle("POST /status", newJSONHandler(b.getStatus))
	return serveDuring("127.0.0.1:7080", mux, func() error { return b.followPayoutWorker(ctx, service{url: *payoutURL}) })
}

// updateCharge calls update in a transaction with the charge under chargeKey. Its
// Amount is 0 if it does not exist.
func (b *backend) updateCharge(login, chargeKey string, update func(*transaction, *charge) error) error {
	if _, isKnown := b.deposits[login]; !isKnown {
		return errors.New("unknown login token")
	}
	return b.db.runTransaction(func(tx *transaction) error {
		current := charge{AccountKey: formatAccountKey(login)}
		if tx.readValue(chargeKey, &current); current.AccountKey != formatAccountKey(login) {
			return errors.New("the charge belongs to another account")
		}
		err := update(tx, &current)
		if current.Amount != 0 {
			tx.writeValue(chargeKey, current)
		}
		return err
	})
}

func formatAccountKey(login string) string {
	return fmt.Sprintf("spent/%x", sha256.Sum256([]byte(login)))
}

// debitOnce does nothing for a charge that exists, so that a device can repeat any request.
func (b *backend) debitOnce(tx *transaction, login string, current *charge, amount int) error {
	if current.Amount != 0 {
		return nil
	} else if tx.addToCounter(current.AccountKey, amount) > b.deposits[login] {
		return errors.New("insufficient funds")
	}
	current.Amount = amount
	tx.addToCounter(chargedCoinsKey, amount)
	return nil
}

// issueToken releases the token only after the charge is on disk.
func (b *backend) issueToken(_ context.Context, login string, request tokenRequest) (tokenResponse, error) {
	response, err := b.tokens.evaluateRequest(request)
	if err != nil {
		return tokenResponse{}, err
	}
	return response, b.updateCharge(login, request.formatChargeKey(), func(tx *transaction, current *charge) error {
		return b.debitOnce(tx, login, current, request.Amount)
	})
}

// authorizeSubmission releases the signature only after the charge is on disk. A
// charge has one live submission at a time, so that nobody fills a round for free.
func (b *backend) authorizeSubmission(ctx context.Context, login string, request attempt) ([]byte, error) {
	petrel, submission, err := request.parseSubmission(ctx, b.petrel)
	if err != nil {
		return nil, err
	}
	if err := petrel.Authorize(petrel.GetOpenRound(), []*protocol.Submission{submission}, b.issuerKey); err != nil {
		return nil, err
	}
	id, chargeKey := submission.ID(request.NetworkID), b.selectChargeKey(request, submission)
	return submission[:], b.updateCharge(login, chargeKey, func(tx *transaction, current *charge) error {
		pendingKey := formatPendingPrefix(request.NetworkID) + id.String()
		switch {
		case current.SubmissionID == id:
			return nil
		case b.tokens != nil && current.Amount == 0:
			return errors.New("no token was issued for this request")
		case current.Status == wire.StatusPending || current.Status == wire.StatusPublished:
			return fmt.Errorf("the token's previous submission is %s, expected expired", current.Status)
		case tx.readValue(pendingKey, new(string)):
			return errors.New("the submission belongs to another charge")
		}
		current.SubmissionID, current.Status = id, wire.StatusPending
		tx.writeValue(pendingKey, chargeKey)
		return b.debitOnce(tx, login, current, 1)
	})
}

func (b *backend) selectChargeKey(request attempt, submission *protocol.Submission) string {
	if b.tokens != nil {
		return request.TokenRequest.formatChargeKey()
	}
	return "charge/" + submission.ID(request.NetworkID).String()
}

// getStatus returns the status of the charge's latest submission, or "" if none was authorized.
func (b *backend) getStatus(_ context.Context, login string, request attempt) (status wire.SubmissionStatus, err error) {
	submission, err := protocol.ParseSubmission(request.Submission)
	if err != nil {
		return "", err
	}
	err = b.updateCharge(login, b.selectChargeKey(request, submission), func(_ *transaction, current *charge) error {
		status = current.Status
		return nil
	})
	return status, err
}
