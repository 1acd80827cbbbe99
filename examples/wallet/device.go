package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// attempt is one encryption of a withdrawal, and all that the back end sees of it.
type attempt struct {
	NetworkID    protocol.Hash `json:"network_id"`
	Submission   []byte        `json:"submission"` // Unsigned.
	TokenRequest tokenRequest  `json:"token_request,omitzero"`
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
	Instruction instruction `json:"instruction"`
	Blind       []byte      `json:"blind"` // It links the token to its charge, and is dropped once the token is in Instruction.
}

type device struct {
	petrel     *client.Client
	db         *database
	backend    service
	pinnedKeys tokenKeys // An app has the public keys built in. It never takes them from the back end.
	progress   io.Writer
}

func runWithdrawal(ctx context.Context, petrel *client.Client, db *database) error {
	pinnedKeys, err := loadTokenKeys(publicKeyKind)
	if err != nil {
		return err
	} else if *withdrawalID == "" {
		return errors.New("the flag -id is required")
	}
	round, err := device{petrel, db, service{url: *backendURL, login: *loginToken}, pinnedKeys, os.Stdout}.withdrawCoins(ctx, *withdrawalID, *recipient, *amount)
	if err != nil {
		return err
	} else if round == 0 {
		_, err = fmt.Println("expired; the account is not charged")
	} else {
		_, err = fmt.Println("published in round", round)
	}
	return err
}

// withdrawCoins returns the round that published the withdrawal, or 0 if it was
// refunded. After an error it is safe to call it again.
func (d device) withdrawCoins(ctx context.Context, name, recipient string, amount int) (uint64, error) {
	key := "withdrawal/" + recipient + "/" + name
	saved, err := d.prepareOnce(ctx, key, recipient, amount)
	if err != nil {
		return 0, err
	}
	for {
		if err := d.encryptOnce(ctx, key, &saved); err != nil {
			return 0, err
		}
		round, err := d.completeAttempt(ctx, saved.attempt)
		if err != nil {
			return 0, fmt.Errorf("the outcome is unknown, so run the same command again: %w", err)
		} else if round != 0 || d.pinnedKeys == nil {
			return round, nil
		}
		saved.Submission = nil // It expired. The token keeps its value, so the same payload is encrypted anew.
	}
}

// prepareOnce returns the saved withdrawal with its token, and creates what is missing.
func (d device) prepareOnce(ctx context.Context, key, recipient string, amount int) (saved withdrawal, err error) {
	if saved.Instruction, err = newInstruction(recipient); err != nil {
		return saved, err
	}
	switch {
	case d.pinnedKeys[amount] != nil:
		saved.Instruction.Amount, saved.Blind = uint32(amount), drawBlind()
		rand.Read(saved.Instruction.Serial[:])
	case d.pinnedKeys != nil:
		return saved, fmt.Errorf("amount %d, expected one of the denominations %v", amount, slices.Sorted(maps.Keys(d.pinnedKeys)))
	case amount != 1:
		return saved, fmt.Errorf("amount %d, expected 1 without -token-keys", amount)
	}
	err = d.db.runTransaction(func(tx *transaction) error {
		if expected := saved.Instruction.Amount; tx.readValue(key, &saved) && saved.Instruction.Amount != expected {
			return fmt.Errorf("amount %d, but this withdrawal was started with %d", amount, saved.Instruction.Amount)
		}
		tx.writeValue(key, saved)
		return nil
	})
	if err != nil || saved.Blind == nil {
		return saved, err
	}
	token, err := d.pinnedKeys.obtainToken(amount, saved.Instruction.encodeTokenInput(), saved.Blind, func(request tokenRequest) (response tokenResponse, err error) {
		saved.TokenRequest, err = request, d.backend.postJSON(ctx, "/token", request, &response)
		return response, err
	})
	if err != nil {
		return saved, err
	}
	saved.Instruction.Token, saved.Blind = [64]byte(token), nil
	return saved, d.db.writeValue(key, saved)
}

// encryptOnce saves a submission unless there is one. Without tokens, a second
// encryption would be a second withdrawal.
func (d device) encryptOnce(ctx context.Context, key string, saved *withdrawal) error {
	if saved.Submission != nil {
		return nil
	}
	petrel, err := d.petrel.FindOpenNetwork(ctx)
	if err != nil {
		return err
	}
	submissions, err := petrel.Encrypt(petrel.GetOpenRound(), []protocol.Payload{saved.Instruction.encodePayload()}, nil)
	if err != nil {
		return err
	}
	saved.NetworkID, saved.Submission = petrel.Network().ID, submissions[0][:]
	return d.db.writeValue(key, saved)
}

// completeAttempt returns the round that published the submission, or 0 once it
// has expired and the back end has settled that.
func (d device) completeAttempt(ctx context.Context, saved attempt) (uint64, error) {
	petrel, submission, err := saved.parseSubmission(ctx, d.petrel)
	if err != nil {
		return 0, err
	}
	ids := []protocol.SubmissionID{submission.ID(saved.NetworkID)}

	sendErr := d.sendAttempt(ctx, petrel, saved, ids[0])
	getOutcomes := petrel.WaitForPublication
	if sendErr != nil {
		// An error proves nothing: this request or an earlier one may have arrived.
		getOutcomes = petrel.LookupAll
	}
	lookups, err := getOutcomes(ctx, ids)
	if err != nil || lookups[0].Status == wire.StatusPending {
		return 0, errors.Join(sendErr, err)
	} else if lookups[0].Status == wire.StatusPublished {
		return lookups[0].Round, nil
	}
	return 0, d.waitForSettlement(ctx, saved)
}

func (d device) sendAttempt(ctx context.Context, petrel *client.Client, saved attempt, id protocol.SubmissionID) error {
	var signed []byte
	if err := d.backend.postJSON(ctx, "/authorize", saved, &signed); err != nil {
		return err
	}
	submission, err := protocol.ParseSubmission(signed)
	if err != nil {
		return err
	} else if submission.ID(saved.NetworkID) != id {
		return errors.New("the back end returned another submission")
	}
	if _, err := petrel.Submit(ctx, submission); err != nil {
		return err
	}
	_, err = fmt.Fprintln(d.progress, "receipt for", id)
	return err
}

func (d device) waitForSettlement(ctx context.Context, expired attempt) error {
	for ; ; time.Sleep(pollInterval) {
		var status wire.SubmissionStatus
		if err := d.backend.postJSON(ctx, "/status", expired, &status); err != nil {
			return err
		} else if status == wire.StatusPublished {
			return errors.New("the operators proved an expiry, but the payout worker consumed the submission: the network has forked")
		} else if status != wire.StatusPending {
			return nil
		}
	}
}
