package main

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

const (
	pollInterval   = 500 * time.Millisecond
	resendInterval = 5 * time.Second
)

// attempt is one encryption of a withdrawal, and all that the back end sees of it.
type attempt struct {
	NetworkID     protocol.Hash `json:"network_id"`
	Submission    []byte        `json:"submission"`
	WithdrawalKey string        `json:"withdrawal_key,omitempty"`
}

// parseSubmission also returns the client of the submission's network, which may
// be a successor of the network of petrel.
func (a attempt) parseSubmission(ctx context.Context, petrel *client.Client) (*client.Client, *protocol.Submission, error) {
	submission, err := protocol.ParseSubmission(a.Submission)
	if err != nil {
		return nil, nil, err
	}
	petrel, err = petrel.FindNetwork(ctx, a.NetworkID)
	return petrel, submission, err
}

// withdrawal is what the device saves before each step that another party can see.
type withdrawal struct {
	attempt
	Instruction  instruction `json:"instruction"`
	AttemptCount int         `json:"attempt_count"`
	key          string
}

// formatWithdrawalKey returns the database key of a withdrawal.
func formatWithdrawalKey(name, recipient string) string {
	hash, _ := hkdf.Key(sha256.New, make([]byte, 32), nil, "wallet/v1/serial/"+recipient+"/"+name, 32) // The length is valid.
	return fmt.Sprintf("withdrawal/%x", hash)
}

// device withdraws single coins. tokendevice.go has the same for tokens.
type device struct {
	petrel          *client.Client
	db              *database
	backend         service
	maxAttemptCount int
	progress        io.Writer
	// withdrawalKey lets the back end recognize a withdrawal that this device has forgotten.
	withdrawalKey string
}

func newDevice(petrel *client.Client, db *database) device {
	return device{petrel, db, service{url: *backendURL, login: *loginToken}, *maxAttemptCount, os.Stdout, ""}
}

func runWithdrawal(ctx context.Context, petrel *client.Client, db *database) error {
	d := newDevice(petrel, db)
	if *withdrawalID == "" {
		return errors.New("the flag -id is required")
	} else if *tokenKeysPath != "" {
		return d.withdrawTokens(ctx)
	} else if *amount != 1 {
		return fmt.Errorf("amount %d, expected 1 without -token-keys", *amount)
	} else if _, err := newInstruction(*recipient); err != nil {
		return err
	}
	d.withdrawalKey = fmt.Sprintf("%x", sha256.Sum256([]byte(*withdrawalID)))
	return printOutcome(d.withdrawCoin(ctx, *withdrawalID, *recipient))
}

func printOutcome(round uint64, err error) error {
	if errors.Is(err, sqlstore.ErrRepeatedWithdrawal) || errors.Is(err, sqlstore.ErrOtherAccount) {
		return fmt.Errorf("an account has already been charged for a withdrawal with this -id, and a new one needs another -id: %w", err)
	} else if err != nil {
		return fmt.Errorf("the withdrawal is unfinished, and the same command resumes it: %w", err)
	} else if round == 0 {
		_, err = fmt.Println("expired; the account is not charged")
	} else {
		_, err = fmt.Println("published in round", round)
	}
	return err
}

// withdrawCoin returns the round that published the withdrawal. It encrypts the payload
// anew each time that the payout loop reports an expiry. It gives up after maxAttemptCount
// of those, and returns 0. After an error it is safe to call it again.
func (d device) withdrawCoin(ctx context.Context, name, recipient string) (uint64, error) {
	saved, err := d.loadWithdrawal(ctx, name, recipient)
	if err == nil && saved.AttemptCount == 0 {
		err = d.startAttempt(ctx, &saved)
	}
	for ; err == nil; err = d.startAttempt(ctx, &saved) {
		round, err := d.completeAttempt(ctx, saved.attempt)
		if err != nil || round != 0 || saved.AttemptCount >= d.maxAttemptCount {
			return round, err
		}
		fmt.Fprintln(d.progress, "expired; submitting again")
		time.Sleep(pollInterval) // In an abandoned network that still runs, each attempt expires at once.
	}
	return 0, err
}

// loadWithdrawal returns the saved withdrawal, or else a new one.
func (d device) loadWithdrawal(ctx context.Context, name, recipient string) (withdrawal, error) {
	payment, err := newInstruction(recipient)
	saved := withdrawal{Instruction: payment, key: formatWithdrawalKey(name, recipient)}
	if err == nil {
		err = d.db.updateRecords(ctx, func(tx *transaction) error {
			tx.readValue(saved.key, &saved)
			return nil
		})
	}
	return saved, err
}

// startAttempt replaces the submission of saved, which must be absent or expired.
func (d device) startAttempt(ctx context.Context, saved *withdrawal) error {
	payment := saved.Instruction
	petrel, err := d.petrel.FindOpenNetwork(ctx)
	if err != nil {
		return err
	}
	submissions, err := petrel.Encrypt(petrel.GetOpenRound(), []protocol.Payload{payment.encodePayload()}, nil)
	if err != nil {
		return err
	}
	saved.NetworkID, saved.Submission, saved.WithdrawalKey = petrel.Network().ID, submissions[0][:], d.withdrawalKey
	saved.AttemptCount++
	return d.db.updateRecords(ctx, func(tx *transaction) error {
		if stored := (withdrawal{key: saved.key}); tx.readValue(saved.key, &stored) && stored.AttemptCount >= saved.AttemptCount {
			*saved = stored // Another process was first. A second submission would be a second withdrawal.
		}
		tx.writeValue(saved.key, saved)
		return nil
	})
}

// completeAttempt sends the submission until it has a receipt, and waits for the payout
// loop's verdict. It returns the round that published the submission, or 0 if it has expired.
func (d device) completeAttempt(ctx context.Context, saved attempt) (uint64, error) {
	signed, authorizeErr := d.obtainAuthorization(ctx, saved)
	sendContext, stopSending := context.WithCancel(ctx)
	defer stopSending()
	if authorizeErr == nil {
		go d.sendUntilReceipt(sendContext, signed)
	} else if errors.Is(authorizeErr, sqlstore.ErrOtherAccount) || errors.Is(authorizeErr, sqlstore.ErrRepeatedWithdrawal) {
		return 0, authorizeErr
	}
	for ; ; time.Sleep(pollInterval) {
		var outcome sqlstore.Outcome
		switch err := d.backend.postJSON(ctx, "/outcome", saved, &outcome); {
		case err != nil:
			return 0, err
		case outcome.Status == wire.StatusPublished || outcome.Status == wire.StatusExpired:
			return outcome.Round, nil
		case authorizeErr != nil && (outcome.Status != wire.StatusPending || !errors.Is(authorizeErr, errRefused)):
			return 0, authorizeErr // With a pending outcome, an earlier run was charged, and the label is now too old.
		}
	}
}

// obtainAuthorization returns unsigned with the issuer's signature.
func (d device) obtainAuthorization(ctx context.Context, unsigned attempt) (signed attempt, err error) {
	signed.NetworkID = unsigned.NetworkID
	if err := d.backend.postJSON(ctx, "/authorize", unsigned, &signed.Submission); err != nil {
		return signed, err
	}
	submission, err := protocol.ParseSubmission(signed.Submission)
	if err == nil && submission.ID(signed.NetworkID) != (*protocol.Submission)(unsigned.Submission).ID(signed.NetworkID) {
		err = errors.New("the back end returned another submission")
	}
	return signed, err
}

// sendUntilReceipt only reports its errors. They prove nothing, because any request may have arrived.
func (d device) sendUntilReceipt(ctx context.Context, signed attempt) {
	for err := d.sendAttempt(ctx, signed); err != nil && ctx.Err() == nil; err = d.sendAttempt(ctx, signed) {
		if fmt.Fprintln(d.progress, "no receipt:", err); client.GetProblemCode(err) == wire.CodeExpired {
			return
		}
		time.Sleep(resendInterval)
	}
}

func (d device) sendAttempt(ctx context.Context, signed attempt) error {
	petrel, submission, err := signed.parseSubmission(ctx, d.petrel)
	if err != nil {
		return err
	}
	receipt, err := petrel.Submit(ctx, submission)
	if err == nil {
		fmt.Fprintln(d.progress, "receipt for", receipt.SubmissionID)
	}
	return err
}
