package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// paidRound is the worker's record of a round that it has consumed. The records
// are numbered from 0, across networks.
type paidRound struct {
	Header    protocol.SignedHeader
	IsLast    bool // The network publishes no later round.
	PaidCount int
	PaidCoins int
	// The outputs that were not paid, by the fault of their token.
	ForgedCount, RepeatedCount int
}

func formatRoundKey(index int) string { return fmt.Sprint("round/", index) }

type payoutWorker struct {
	db     *database
	tokens tokenAuthority
}

// runPayout pays every round, and serves its records to the back end.
func runPayout(ctx context.Context, petrel *client.Client, db *database) error {
	tokens, err := loadTokenAuthority()
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("POST /round", newJSONHandler(func(_ context.Context, _ string, index int) (record *paidRound, err error) {
		err = db.readValue(formatRoundKey(index), &record)
		return record, err
	}))
	return serveDuring("127.0.0.1:7081", mux, func() error { return payoutWorker{db, tokens}.followRounds(ctx, petrel) })
}

// followRounds waits out operator failures, and returns a *client.ForkError if the network forks.
func (w payoutWorker) followRounds(ctx context.Context, petrel *client.Client) error {
	cursor := client.OutputID{NetworkID: petrel.Network().ID, Round: 1}
	if err := w.db.readValue("cursor", &cursor); err != nil {
		return err
	}
	err := petrel.RetryDuringOutage(ctx, func() error {
		current, err := petrel.FindNetwork(ctx, cursor.NetworkID)
		petrel = cmp.Or(current, petrel)
		return err
	})
	if err != nil {
		return err
	}
	return petrel.FollowRounds(ctx, cursor.Round, func(source *client.Client, round *wire.Round) error {
		return source.RetryDuringOutage(ctx, func() error {
			outputs, err := source.GetVerifiedOutputs(ctx, round.Header)
			if err != nil {
				return err
			}
			return w.payRound(source.Configuration(), round.SignedHeader, outputs)
		})
	})
}

// payRound commits the payments, the round's record and the cursor in one
// transaction, so that after a crash at any instant all are on disk or none is.
func (w payoutWorker) payRound(configuration *protocol.Configuration, header protocol.SignedHeader, outputs []client.Output) error {
	var report []byte
	amounts := w.computeAmounts(outputs)
	err := w.db.runTransaction(func(tx *transaction) error {
		record, index := paidRound{Header: header}, tx.addToCounter("round-count", 1)-1
		record.IsLast = configuration.Settings(header.Round).IsAfterFinalRound(header.Round)
		// The client checks the chain within one run. This extends the check across restarts.
		if previous := (paidRound{}); header.Round > 1 && tx.readValue(formatRoundKey(index-1), &previous) {
			if err := client.CheckHeaderLink(previous.Header, header); err != nil {
				return err
			} else if previous.IsLast { // The later labels are already refunded.
				return &client.ForkError{First: previous.Header, Second: header}
			}
		}
		for i, output := range outputs {
			payment := decodePayload(output.Payload)
			switch {
			case amounts[i] == 0:
				record.ForgedCount++
			case w.tokens != nil && tx.addToCounter(fmt.Sprintf("spent-token/%x", payment.Token), 1) > 1:
				record.RepeatedCount++
			default:
				tx.addToCounter("balance/"+payment.getRecipient(), amounts[i])
				record.PaidCount, record.PaidCoins = record.PaidCount+1, record.PaidCoins+amounts[i]
				report = fmt.Appendf(report, "paid output %d:%d\n", output.Round, output.Index)
			}
		}
		tx.writeValue(formatRoundKey(index), record)
		tx.writeValue("cursor", client.OutputID{NetworkID: header.NetworkID, Round: header.Round + 1})
		return nil
	})
	if err == nil {
		_, err = os.Stdout.Write(report)
	}
	return err
}

// computeAmounts returns the value of each output, which is 0 if its token is invalid.
func (w payoutWorker) computeAmounts(outputs []client.Output) []int {
	if w.tokens == nil {
		return slices.Repeat([]int{1}, len(outputs))
	}
	amounts, workerCount := make([]int, len(outputs)), runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			for i := first; i < len(outputs); i += workerCount {
				if payment := decodePayload(outputs[i].Payload); w.tokens.isTokenValid(payment) {
					amounts[i] = int(payment.Amount)
				}
			}
		})
	}
	workers.Wait()
	return amounts
}
