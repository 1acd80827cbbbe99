package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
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
	TokenRequest  tokenRequest  `json:"token_request,omitzero"`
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
	// KeySuffix separates a recovered withdrawal from one with the same -id and -to, but another amount.
	KeySuffix string `json:"key_suffix,omitempty"`
}

func (w withdrawal) formatKey() string {
	return fmt.Sprintf("withdrawal/%x%s", w.Instruction.Serial, w.KeySuffix)
}

type device struct {
	petrel          *client.Client
	db              *database
	backend         service
	pinnedKeys      tokenKeys // An app has the public keys built in. It never takes them from the back end.
	seed            seed      // Zero without tokens.
	maxAttemptCount int
	progress        io.Writer
	// withdrawalKey lets the back end recognize a withdrawal without a token that this device has forgotten.
	withdrawalKey string
	isRecovering  bool
}

func openDevice(petrel *client.Client, db *database) (d device, err error) {
	d = device{petrel: petrel, db: db, backend: service{url: *backendURL, login: *loginToken}, maxAttemptCount: *maxAttemptCount, progress: os.Stdout}
	if d.pinnedKeys, err = loadTokenKeys(publicKeyKind); d.pinnedKeys != nil {
		d.seed, err = loadSeed()
	}
	return d, err
}

func runWithdrawal(ctx context.Context, petrel *client.Client, db *database) error {
	d, err := openDevice(petrel, db)
	if err != nil {
		return err
	} else if *withdrawalID == "" {
		return errors.New("the flag -id is required")
	} else if d.pinnedKeys == nil {
		d.withdrawalKey = fmt.Sprintf("%x", sha256.Sum256([]byte(*withdrawalID)))
	}
	payment, err := d.createInstruction(*withdrawalID, *recipient, *amount)
	if err != nil {
		return err
	}
	return printOutcome(d.withdrawCoins(ctx, payment))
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

// createInstruction returns the same result, which has no token yet, on every device with the same seed.
func (d device) createInstruction(name, recipient string, amount int) (instruction, error) {
	if d.pinnedKeys == nil && amount != 1 {
		return instruction{}, fmt.Errorf("amount %d, expected 1 without -token-keys", amount)
	} else if d.pinnedKeys != nil && d.pinnedKeys[amount] == nil {
		return instruction{}, fmt.Errorf("amount %d, expected one of the denominations %v", amount, slices.Sorted(maps.Keys(d.pinnedKeys)))
	}
	payment, err := newInstruction(recipient)
	payment.Amount, payment.Serial = uint32(amount), d.seed.deriveSerial(name, recipient)
	return payment, err
}

// withdrawCoins returns the round that published the withdrawal. It encrypts the payload
// anew each time that the payout loop reports an expiry. Without tokens it gives up after
// maxAttemptCount of those, and returns 0. After an error it is safe to call it again.
func (d device) withdrawCoins(ctx context.Context, payment instruction) (uint64, error) {
	saved, err := d.prepareOnce(ctx, payment)
	if err == nil && saved.AttemptCount == 0 {
		err = d.startAttempt(ctx, &saved)
	}
	for ; err == nil; err = d.startAttempt(ctx, &saved) {
		round, err := d.completeAttempt(ctx, saved.attempt)
		if err != nil || round != 0 || (d.pinnedKeys == nil && saved.AttemptCount >= d.maxAttemptCount) {
			return round, err
		}
		fmt.Fprintln(d.progress, "expired; submitting again")
		time.Sleep(pollInterval) // In an abandoned network that still runs, each attempt expires at once.
	}
	return 0, err
}

// prepareOnce returns the saved withdrawal, or else a new one with its token.
func (d device) prepareOnce(ctx context.Context, payment instruction) (withdrawal, error) {
	saved := withdrawal{Instruction: payment}
	err := d.db.updateRecords(ctx, func(tx *transaction) error {
		if tx.readValue(saved.formatKey(), &saved) && saved.Instruction.Amount != payment.Amount {
			if !d.isRecovering {
				return fmt.Errorf("amount %d, but this withdrawal was started with %d", payment.Amount, saved.Instruction.Amount)
			}
			saved = withdrawal{Instruction: payment, KeySuffix: fmt.Sprint("/", payment.Amount)} // Its token is paid for.
			tx.readValue(saved.formatKey(), &saved)
		}
		tx.writeValue(saved.formatKey(), saved)
		return nil
	})
	if err != nil || d.pinnedKeys == nil || saved.AttemptCount > 0 {
		return saved, err
	}
	token, err := d.pinnedKeys.obtainToken(int(payment.Amount), payment.encodeTokenInput(), d.seed.deriveBlind(payment), func(request tokenRequest) (response tokenResponse, err error) {
		saved.TokenRequest, err = request, d.backend.postJSON(ctx, "/token", tokenOrder{request, d.seed.encryptBackup(payment), d.pinnedKeys[request.Amount]}, &response)
		return response, err
	})
	copy(saved.Instruction.Token[:], token)
	return saved, err
}

// startAttempt replaces the submission of saved, which must be absent or expired.
func (d device) startAttempt(ctx context.Context, saved *withdrawal) error {
	payment := saved.Instruction
	if d.pinnedKeys == nil { // Without a seed, anybody could guess the name behind the serial number.
		payment = instruction{Recipient: payment.Recipient}
	}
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
		if stored := (withdrawal{}); tx.readValue(saved.formatKey(), &stored) && stored.AttemptCount >= saved.AttemptCount {
			*saved = stored // Another process was first. A second submission would be a second withdrawal.
		}
		tx.writeValue(saved.formatKey(), saved)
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
	} else if errors.Is(authorizeErr, sqlstore.ErrOtherAccount) || (errors.Is(authorizeErr, sqlstore.ErrRepeatedWithdrawal) && d.pinnedKeys == nil) {
		return 0, authorizeErr
	}
	for ; ; time.Sleep(pollInterval) {
		var outcome sqlstore.Outcome
		switch err := d.backend.postJSON(ctx, "/outcome", saved, &outcome); {
		case err != nil:
			return 0, err
		case outcome.Status == wire.StatusPublished || outcome.Status == wire.StatusExpired:
			return outcome.Round, nil
		case outcome.Status == wire.StatusUnknown && errors.Is(authorizeErr, sqlstore.ErrRepeatedWithdrawal):
			return d.completeAttempt(ctx, saved) // The lost device's submission has expired since the refusal.
		case authorizeErr != nil && (outcome.Status != wire.StatusPending || !errors.Is(authorizeErr, errRefused)):
			return 0, authorizeErr // A refusal with a pending outcome means that a lost device has submitted the token.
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
