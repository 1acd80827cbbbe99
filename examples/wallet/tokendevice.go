package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/protocol"
)

const attemptKeyPrefix = "attempt/"

// LoadAttempt implements token.Storage.
func (d *database) LoadAttempt(ctx context.Context, key string) (saved token.Attempt, err error) {
	err = d.updateRecords(ctx, func(tx *transaction) error {
		tx.readValue(attemptKeyPrefix+key, &saved)
		return nil
	})
	return saved, err
}

// SaveAttempt implements token.Storage.
func (d *database) SaveAttempt(ctx context.Context, key string, saved token.Attempt) error {
	return d.updateRecords(ctx, func(tx *transaction) error {
		tx.writeValue(attemptKeyPrefix+key, saved)
		return nil
	})
}

// newTokenDevice takes the keys that an app has built in. It never takes them from the back end.
func (d device) newTokenDevice(pinnedKeys *token.PublicKeys, seed token.Seed) *token.Device {
	return &token.Device{
		Client: d.petrel, Keys: pinnedKeys, Seed: seed, Storage: d.db, PollInterval: pollInterval,
		CallBackend: func(ctx context.Context, request token.Request) (response token.Response, err error) {
			err = d.backend.postJSON(ctx, "/tokens", request, &response)
			return response, err
		},
		OnReceipt: func(receipt *protocol.Receipt) { fmt.Fprintln(d.progress, "receipt for", receipt.SubmissionID) },
		OnRetry:   func(err error) { fmt.Fprintln(d.progress, err) },

		AllowRepeatedRecipient: *allowsRepeatedRecipient,
		AllowSecondPublication: *allowsSecondPublication,
	}
}

func (d device) openTokenDevice(ctx context.Context) (*token.Device, error) {
	pinnedKeys, keysErr := readSecretFile("-token-keys", *tokenKeysPath, token.ParsePublicKeys)
	seed, seedErr := readSecretFile("-seed, which -token-keys requires", *seedPath, parseSeed)
	return d.newTokenDevice(pinnedKeys, seed), cmp.Or(keysErr, seedErr, d.db.updateRecords(ctx, migrateDevice))
}

func parseSeed(text []byte) (token.Seed, error) {
	var value protocol.Hash
	if text, _, err := transform.Bytes(
		unicode.BOMOverride(transform.Nop),
		text,
	); err != nil ||
		value.UnmarshalText(text) != nil {
		return token.Seed{}, errors.New("expected a file with 64 hexadecimal digits")
	}
	return token.Seed(value), nil
}

func (d device) withdrawTokens(ctx context.Context) error {
	tokenDevice, err := d.openTokenDevice(ctx)
	if err != nil {
		return err
	}
	var recipients []token.Recipient
	for name := range strings.SplitSeq(*recipient, ",") {
		payment, err := newInstruction(name)
		if err != nil {
			return err
		}
		recipients = append(recipients, payment.Recipient)
	}
	if _, err := tokenDevice.Keys.SplitAmount(*amount); err != nil {
		return err
	}
	// Package token would take another amount for a new withdrawal.
	err = d.db.updateRecords(ctx, func(tx *transaction) error {
		key, savedAmount := fmt.Sprintf("amount/%s/%s", *recipient, *withdrawalID), *amount
		if tx.readValue(key, &savedAmount); savedAmount != *amount {
			return fmt.Errorf("amount %d, but this withdrawal was started with %d", *amount, savedAmount)
		}
		tx.writeValue(key, *amount)
		return nil
	})
	if err != nil {
		return err
	}
	publications, err := tokenDevice.Withdraw(ctx, *withdrawalID, *amount, recipients)
	return printPublications(publications, err)
}

// runRecovery finishes the withdrawals that a lost device has paid for. It needs only the seed and the login.
func runRecovery(ctx context.Context, petrel *client.Client, db *database) error {
	tokenDevice, err := newDevice(petrel, db).openTokenDevice(ctx)
	if err != nil {
		return err
	}
	tokens, seedErr := tokenDevice.RecoverTokens(ctx)
	if errors.Is(seedErr, token.ErrOtherSeed) {
		seedErr = errors.New("a withdrawal of this account was made with another -seed")
	} else if seedErr != nil {
		return seedErr
	}
	fmt.Println(len(tokens), "unfinished withdrawals")
	publications, err := tokenDevice.SpendTokens(ctx, tokens)
	return errors.Join(printPublications(publications, err), seedErr)
}

func printPublications(publications []token.Publication, err error) error {
	if errors.Is(err, token.ErrRepeatedRecipient) {
		return fmt.Errorf("%w; list them in -to, or pass -allow-repeated-recipient", err)
	} else if errors.Is(err, token.ErrUnpaidOutput) {
		return fmt.Errorf("%w; to accept that, pass -allow-second-publication", err)
	} else if err != nil {
		return printOutcome(0, err)
	}
	for _, publication := range publications {
		fmt.Println("published in round", publication.Round)
	}
	return nil
}
