//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/protocol"
)

// chargeResult covers the check of the proof, the signature, the debit and the durable commit.
type chargeResult struct {
	ChargesPerSecond float64 `json:"charges_per_second"`
	MedianSeconds    float64 `json:"charge_median_seconds"`
	P99Seconds       float64 `json:"charge_p99_seconds"`
}

func (r chargeResult) String() string {
	return fmt.Sprintf(
		"%.0f charges a second; median %.1f ms, p99 %.1f ms",
		r.ChargesPerSecond,
		1e3*r.MedianSeconds,
		1e3*r.P99Seconds,
	)
}

// timeBackend signs submissions in place, and charges each to an account of its own, with a withdrawal key.
// With --rate, a latency counts from the request's scheduled time.
func (b *bench) timeBackend(ctx context.Context, petrel *client.Client, database string,
	submissions []*protocol.Submission) (result chargeResult, err error) {
	if err := b.createDatabase(ctx, database, "template1"); err != nil {
		return result, err
	}
	if *separateCoreCount > 0 {
		if err := b.separateCores(*separateCoreCount); err != nil {
			return result, err
		}
	}
	db, err := openDatabase(b.formatDelayedURL(database))
	if err != nil {
		return result, err
	}
	defer db.Close()
	if _, err := db.ExecContext(ctx, fmt.Sprintf(walletSchema, len(submissions))); err != nil {
		return result, err
	}
	if *requestRate > 0 {
		if err := b.preallocateWAL(ctx, len(submissions)); err != nil {
			return result, err
		}
	}
	if *backendName == typescriptName {
		return b.timeTypeScriptBackend(ctx, database, submissions)
	}
	store, err := sqlstore.OpenOutbox(ctx, db, sqlstore.PostgreSQL)
	if err != nil {
		return result, err
	}
	charger, networkID := store.NewCharger(debitAccounts), petrel.Network().ID
	handleRequest := func(ctx context.Context, index int) error {
		submission := submissions[index]
		if err := petrel.Authorize(
			petrel.GetOpenRound(),
			[]*protocol.Submission{submission},
			b.cluster.IssuerKey,
		); err != nil {
			return err
		}
		return charger.AddCharge(ctx, payout.Charge{NetworkID: networkID, SubmissionID: submission.ID(networkID),
			Account: formatAccount(index + 1), WithdrawalKey: fmt.Sprint("order-", index)})
	}
	latencies, start := make([]float64, len(submissions)), time.Now()
	var requestCount atomic.Int64
	callers, ctx := errgroup.WithContext(ctx)
	for range *callerCount {
		callers.Go(func() (err error) {
			for err == nil {
				index := requestCount.Add(1) - 1
				if index >= int64(len(submissions)) {
					break
				}
				requestStart := time.Now()
				if *requestRate > 0 {
					requestStart = start.Add(time.Duration(index) * time.Second / time.Duration(*requestRate))
					time.Sleep(time.Until(requestStart))
				}
				err = handleRequest(ctx, int(index))
				latencies[index] = time.Since(requestStart).Seconds()
			}
			return err
		})
	}
	err = callers.Wait()
	rate := float64(len(submissions)) / time.Since(start).Seconds()
	slices.Sort(latencies)
	return chargeResult{rate, latencies[len(latencies)/2], latencies[len(latencies)*99/100]}, err
}

// timeTypeScriptBackend exchanges the submissions through a file, which the program overwrites with the signed ones.
func (b *bench) timeTypeScriptBackend(ctx context.Context, database string,
	submissions []*protocol.Submission) (result chargeResult, err error) {
	path, encoded := filepath.Join(filepath.Dir(b.executablePath), "submissions.bin"), []byte{}
	for _, submission := range submissions {
		encoded = append(encoded, submission[:]...)
	}
	if err := os.WriteFile(path, encoded, 0o600); err != nil {
		return result, err
	}
	defer os.Remove(path)
	command := b.newProgramCommand(ctx, database,
		"node", "sdk/typescript/bench/wallet-backend.js", path, fmt.Sprint(*callerCount), fmt.Sprint(*requestRate),
		fmt.Sprint(*processCount))
	command.Stdout = nil
	output, err := command.Output()
	if err != nil {
		return result, err
	} else if encoded, err = os.ReadFile(path); err != nil {
		return result, err
	}
	for index, submission := range submissions {
		copy(submission[:], encoded[index*protocol.SubmissionSize:])
	}
	err = json.Unmarshal(output, &result)
	return result, err
}
