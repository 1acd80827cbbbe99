//go:build linux

package main

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/protocol"
)

// chargeExternalRound fills chargedDatabase as if the wallet had consumed the rounds before --round of --network,
// and charged each input of that round.
func (b *bench) chargeExternalRound(ctx context.Context) (inputCount int, err error) {
	network, err := protocol.LoadNetwork(*networkPath)
	if err != nil {
		return 0, err
	}
	petrel := client.New(network, client.Options{})
	defer petrel.Close()
	round, err := petrel.GetRound(ctx, *roundNumber)
	if err != nil {
		return 0, err
	} else if round.InputCount == 0 {
		return 0, fmt.Errorf("--round %d has no input", *roundNumber)
	}
	ids, err := petrel.GetInputIDs(ctx, round.Header)
	if err != nil {
		return 0, err
	} else if err := b.createDatabase(ctx, chargedDatabase, "template1"); err != nil {
		return 0, err
	}
	db, err := openDatabase(b.postgres.FormatURL(chargedDatabase))
	if err != nil {
		return 0, err
	}
	defer db.Close()
	if _, err := db.ExecContext(ctx, fmt.Sprintf(walletSchema, 0)); err != nil {
		return 0, err
	} else if err := writeCheckpoint(ctx, db, petrel, *roundNumber-1); err != nil {
		return 0, err
	}
	log.Printf("inserting %d charges", len(ids))
	return len(ids), insertCharges(ctx, db, network.ID, ids)
}

// writeCheckpoint creates a store that has consumed lastRound, which can be 0.
func writeCheckpoint(ctx context.Context, db *sql.DB, petrel *client.Client, lastRound uint64) error {
	store, err := sqlstore.OpenOutbox(ctx, db, sqlstore.PostgreSQL)
	if err != nil || lastRound == 0 {
		return err
	}
	round, err := petrel.GetRound(ctx, lastRound)
	if err != nil {
		return err
	}
	checkpoint := payout.Checkpoint{Version: 1, Sequence: lastRound, NetworkID: round.NetworkID,
		Header:   &round.SignedHeader,
		Recorded: map[protocol.Hash]payout.RecordedRounds{round.NetworkID: {First: 1, Last: lastRound}}}
	return store.Commit(ctx, func(payout.Checkpoint, []payout.Charge) (*payout.Settlement, error) {
		return &payout.Settlement{Checkpoint: checkpoint}, nil
	})
}

// insertCharges uses a random order, as a back end does.
func insertCharges(ctx context.Context, db *sql.DB, networkID protocol.Hash, ids []protocol.SubmissionID) error {
	const connectionCount, batchSize = 6, 10_000
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	insertions, ctx := errgroup.WithContext(ctx)
	insertions.SetLimit(connectionCount)
	for batch := range slices.Chunk(ids, batchSize) {
		insertions.Go(func() error {
			var texts []string
			for _, id := range batch {
				texts = append(texts, id.String())
			}
			_, err := db.ExecContext(ctx,
				"INSERT INTO petrel_charges SELECT id, $2, md5(id), 'pending', 0 FROM unnest($1::text[]) AS id",
				texts, networkID.String())
			return err
		})
	}
	return insertions.Wait()
}
