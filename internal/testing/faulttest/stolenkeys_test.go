package faulttest

import (
	"context"
	"crypto/ed25519"
	"database/sql"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	_ "modernc.org/sqlite"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// createIssuer returns a new issuer's private key, and its public key as the commands print it.
func (c *Cluster) createIssuer() (ed25519.PrivateKey, string) {
	path := filepath.Join(c.T.TempDir(), "issuer.key")
	publicKey := strings.TrimSpace(string(c.runPetrel("issuer", "keygen", "--out", path)))
	return cryptotest.Must(keyfile.ReadSigningKey(path, keyfile.Issuer)), publicKey
}

// encryptForOpenRound returns a submission of payload that key authorizes.
func (c *Cluster) encryptForOpenRound(payload protocol.Payload, key ed25519.PrivateKey) (*protocol.Submission, error) {
	label, err := c.Client.FetchOpenRound(c.NewContext())
	if err != nil {
		return nil, err
	}
	submissions, err := c.Client.Encrypt(label, []protocol.Payload{payload}, nil)
	if err != nil {
		return nil, err
	}
	submissions[0].Authorize(c.Network.ID, key) // The client would refuse a revoked key itself.
	return submissions[0], nil
}

// publishPayload repeats a submission of payload after each expiry, and returns its round. It charges each attempt to store, if that is set.
func (c *Cluster) publishPayload(payload protocol.Payload, key ed25519.PrivateKey, store *sqlstore.Store) (round uint64) {
	c.T.Helper()
	c.WaitUntil(func() error {
		submission, err := c.encryptForOpenRound(payload, key)
		if err != nil {
			return err
		}
		ctx, id := c.NewContext(), submission.ID(c.Network.ID)
		if store != nil {
			charge := payout.Charge{NetworkID: c.Network.ID, SubmissionID: id, Account: "account"}
			c.RequireSuccess(store.AddCharge(ctx, charge, func(*sql.Tx) error { return nil }))
		}
		_, refusal := c.Client.Submit(ctx, submission)
		results, err := c.Client.WaitForPublication(ctx, []protocol.SubmissionID{id})
		if c.RequireSuccess(err); results[0].Status != wire.StatusPublished {
			return fmt.Errorf("submission %s has expired after the error %v", id, refusal)
		}
		round = results[0].Round
		return nil
	})
	return round
}

// It follows "A stolen key" of docs/keys.md. The thief has the issuer key, and controls the process of one operator.
func TestStolenIssuerAndIdentityKeysAreReplaced(t *testing.T) {
	const stolen = 3
	approvers, payloads := []int{1, 2, 4}, testnet.GeneratePayloads(3)
	earlierPayload, thiefPayload, laterPayload := payloads[0], payloads[1], payloads[2]
	c := newRotatingCluster(t, 5, 1000)
	backup := c.copyOperatorDirectory(stolen)
	c.StartOperators(1, 2, 3, 4, 5)

	db := cryptotest.Must(sql.Open("sqlite", filepath.Join(t.TempDir(), "wallet.db")))
	defer db.Close()
	var paid []protocol.Payload
	store, err := sqlstore.Open(t.Context(), db, sqlstore.SQLite, func(_ context.Context, _ *sql.Tx, settlement *payout.Settlement) error {
		for _, output := range settlement.Outputs {
			paid = append(paid, protocol.Payload(output.Payload))
		}
		return nil
	})
	c.RequireSuccess(err)
	expectPayouts := func(options payout.Options, lastRound uint64, expectedError error, expected ...protocol.Payload) {
		t.Helper()
		errLastRound := errors.New("the last round is settled")
		options.OnSettlement = func(header protocol.Header, _ uint64) error {
			if header.Round >= lastRound {
				return errLastRound
			}
			return nil
		}
		err := payout.Run(c.NewContext(), c.Network, store, options)
		if expectedError == nil {
			expectedError = errLastRound
		}
		if !errors.Is(err, expectedError) || !slices.Equal(paid, expected) {
			t.Fatalf("%d payments and the error %v, expected %d others and %v", len(paid), err, len(expected), expectedError)
		}
	}

	// The theft shows in the input of the alert PetrelDuplicateProcess, and stops the payout loop.
	c.expectRefusedDuplicate(transport.ErrDuplicateInstance, "--dir", backup)
	c.expectDuplicateMetric(stolen, 1, 2, 4, 5)
	c.publishPayload(earlierPayload, c.IssuerKey, store)
	thiefRound := c.publishPayload(thiefPayload, c.IssuerKey, nil)
	expectPayouts(payout.Options{}, thiefRound, payout.ErrUnchargedInput, earlierPayload)

	_, thiefIssuer := c.createIssuer()
	c.proposeRoster([]int{stolen}, "--add-issuer", thiefIssuer)
	newKey, newIssuer := c.createIssuer()
	oldIssuer := c.Network.Issuers[0]
	c.proposeRoster(approvers, "--add-issuer", newIssuer, "--revoke-issuer", oldIssuer.String())
	newcomer := c.startNewcomer(0)
	c.WaitUntil(func() error {
		err := c.Client.RefreshConfiguration(c.NewContext())
		if slices.Contains(c.Client.Configuration().Settings(c.Client.GetOpenRound()).Issuers, oldIssuer) {
			return fmt.Errorf("the stolen issuer key still applies (error %v)", err)
		}
		return nil
	})

	c.proposeRoster([]int{stolen}, c.formatReplacement(1, newcomer))
	c.proposeRoster(approvers, c.formatReplacement(stolen, newcomer))
	label := c.waitForNextRoster(1)
	c.waitForMembers(label, 1, 2, newcomer, 4, 5)
	c.waitForRetirement(stolen)
	c.WaitUntil(func() error {
		submission, err := c.encryptForOpenRound(thiefPayload, c.IssuerKey)
		if err != nil {
			return err
		}
		if _, err = c.Client.Submit(c.NewContext(), submission); err == nil {
			t.Fatal("the stolen issuer key has got a receipt after its revocation")
		} else if fetch.GetProblemCode(err) != wire.CodeUnauthorized {
			return err
		}
		return nil
	})
	lastRound := c.publishPayload(laterPayload, newKey, store)

	settings, newPublicKey := c.Client.Configuration().Settings(lastRound), protocol.PublicKey(newKey.Public().(ed25519.PublicKey))
	hasStolenKey := func(operator protocol.Operator) bool {
		return operator.IdentityKey == c.Network.Operators[stolen-1].IdentityKey
	}
	if slices.ContainsFunc(settings.Operators, hasStolenKey) || !slices.Equal(settings.Issuers, []protocol.PublicKey{newPublicKey}) {
		t.Errorf("round %d has the operators %v and the issuers %v, expected no key of the thief", lastRound, settings.Operators, settings.Issuers)
	}
	options := payout.Options{SkipRounds: []uint64{thiefRound}}
	expectPayouts(options, lastRound, client.ErrUntrustedIssuer, earlierPayload)
	options.Client.TrustedIssuers = []protocol.PublicKey{oldIssuer, newPublicKey}
	expectPayouts(options, lastRound, nil, earlierPayload, laterPayload)
}
