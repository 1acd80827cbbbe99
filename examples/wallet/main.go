// Wallet is an example of the programs that a wallet needs to use Petrel:
//
//	wallet keygen     writes one token key for each denomination
//	wallet rotate     adds an epoch with new keys to those files
//	wallet retire     ends the validity of an earlier epoch's tokens, and deletes the spent ones
//	wallet withdraw   on a user's device: encrypts a recipient and submits it
//	wallet recover    on a new device: finishes the withdrawals of a lost one
//	wallet backend    debits the user and authorizes, without seeing the recipient
//	wallet payout     credits each published recipient, and refunds each expired withdrawal
//	wallet abandon    gives up the network, so that all of its pending withdrawals expire
//
// The back end cannot read a payload, so it cannot check an amount in it. With
// -token-keys, a blindly issued token in the payload proves the amount. Without,
// every withdrawal is worth one coin. docs/integration-go.md walks through the code.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/protocol"
)

var (
	networkPath   = flag.String("network", "", "trusted network `file` (default $PETREL_NETWORK)")
	dataDirectory = flag.String("data", "", "`directory` of keygen's files, of a device's database, or of the one that backend, payout and abandon share (required)")
	tokenKeysPath = flag.String("token-keys", "", "`file` from keygen: the public keys on a device, and otherwise the private keys")
	listenAddress = flag.String("listen", "127.0.0.1:7080", "backend: listen `address`")

	backendURL      = flag.String("backend", "http://127.0.0.1:7080", "withdraw, recover: `URL` of the back end")
	loginToken      = flag.String("token", "", "withdraw, recover: the account's secret login token")
	withdrawalID    = flag.String("id", "", "withdraw: name of the withdrawal within the account; the same name resumes it")
	recipient       = flag.String("to", "", "withdraw: a fresh recipient, 1 to 64 lower-case letters, digits and hyphens; with several tokens, one for each, separated by commas")
	amount          = flag.Uint64("amount", 1, "withdraw: the number of coins, which is split into tokens of 100, 10 and 1")
	seedPath        = flag.String("seed", "", "withdraw, recover: `file` with the user's secret seed of 64 hexadecimal digits; only with -token-keys")
	maxAttemptCount = flag.Int("attempts", 10, "withdraw: without -token-keys, give up after this many expiries")

	allowsRepeatedRecipient = flag.Bool("allow-repeated-recipient", false, "withdraw: pay several tokens to one recipient, although their sum can identify the account")
	allowsSecondPublication = flag.Bool("allow-second-publication", false, "withdraw, recover: submit a token again after the wallet has abandoned its round, although that links it to the account")

	epochStart         = flag.String("start", "", "rotate: the `time` from which devices use the new keys, such as 2027-03-01T00:00:00Z")
	epochNumber        = flag.Int("epoch", -1, "retire: the `number` of the epoch")
	maxForfeitedAmount = flag.Int64("forfeit", 0, "retire: the most `coins` in unspent tokens that may become worthless")

	issuerKeyPath = flag.String("issuer-key", "", "backend: issuer key `file` (default $PETREL_ISSUER_KEY)")
	depositsPath  = flag.String("deposits", "", "backend: JSON `file` with the coins deposited for each login token")

	checkpointPath = flag.String("checkpoint", "", "payout, abandon: `file` for a copy of the checkpoint, best on a disk that is not restored with -data (default checkpoint.json in -data)")
	sharesNetwork  = flag.Bool("shared", false, "payout: expect the inputs of other wallets; only with -token-keys")
	isForced       = flag.Bool("force", false, "abandon: give up the network even if it still publishes")
)

var commands = map[string]func(context.Context, *client.Client, *database) error{
	"withdraw": runWithdrawal,
	"recover":  runRecovery,
	"backend":  runBackend,
	"payout":   runPayout,
	"abandon":  runAbandonment,
	"retire":   runRetirement,
}

// keyCommands need no network.
var keyCommands = map[string]func(directory string) error{"keygen": generateTokenKeys, "rotate": rotateTokenKeys}

var clientOptions = client.Options{OnRetry: func(err error) { log.Print(err) }}

// addedIssuers holds the values of -trusted-issuer.
var addedIssuers []protocol.PublicKey

// payoutOptions holds the values of the flags that name rounds.
var payoutOptions = payout.Options{Client: clientOptions}

// maxRoundRangeLength bounds the memory that one FIRST-LAST range takes.
const maxRoundRangeLength = 1_000_000

func defineRoundsFlag(rounds *[]uint64, name, usage string) {
	flag.Func(name, "payout: "+usage+" (NUMBER or FIRST-LAST, repeatable)", func(text string) error {
		bounds := strings.SplitN(text, "-", 2)
		first, firstErr := strconv.ParseUint(strings.TrimSpace(bounds[0]), 10, 63)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(bounds[len(bounds)-1]), 10, 63)
		if firstErr != nil || lastErr != nil || last < first || last-first >= maxRoundRangeLength {
			return fmt.Errorf("expected a round number, or an ascending range of at most %d rounds such as 18-25", maxRoundRangeLength)
		}
		for round := first; round <= last; round++ {
			*rounds = append(*rounds, round)
		}
		return nil
	})
}

func main() {
	defineRoundsFlag(&payoutOptions.SkipRounds, "skip-rounds", "pay nothing of these `rounds` if none of their inputs has a charge")
	defineRoundsFlag(&payoutOptions.PayUnchargedRounds, "pay-uncharged-rounds", "pay these `rounds` even if inputs have no charge")
	defineRoundsFlag(&payoutOptions.PayPrunedRounds, "pay-pruned-rounds", "pay these `rounds` without their proofs if their transcripts are pruned")
	flag.Func("trusted-issuer", "payout: the public `key` of an issuer of yours that the network file lacks (repeatable)", func(text string) error {
		addedIssuers = append(addedIssuers, protocol.PublicKey{})
		return addedIssuers[len(addedIssuers)-1].UnmarshalText([]byte(text))
	})
	flag.CommandLine.Parse(os.Args[min(2, len(os.Args)):])
	if *dataDirectory == "" || flag.NArg() > 0 || (commands[os.Args[1]] == nil && keyCommands[os.Args[1]] == nil) {
		log.Print("usage: wallet keygen|rotate|retire|withdraw|recover|backend|payout|abandon -data DIRECTORY [flags]")
		flag.PrintDefaults()
		os.Exit(2)
	}
	if err := runCommand(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(name string) error {
	if run := keyCommands[name]; run != nil {
		return run(*dataDirectory)
	}
	network, err := protocol.LoadNetwork(cmp.Or(*networkPath, os.Getenv("PETREL_NETWORK")))
	if err != nil {
		return err
	}
	ctx := context.Background()
	db, err := openDatabase(ctx, *dataDirectory)
	if err != nil {
		return err
	}
	// A worker that lost its -token-keys would pay every token as one unclaimed coin.
	usesTokens := *tokenKeysPath != ""
	err = db.updateRecords(ctx, func(tx *transaction) error {
		if tx.readValue("uses-tokens", &usesTokens); usesTokens != (*tokenKeysPath != "") {
			return errors.New("-token-keys must be given in every run with one -data directory, or in none")
		}
		tx.writeValue("uses-tokens", usesTokens)
		return nil
	})
	if err != nil {
		return err
	}
	return commands[name](ctx, client.New(network, clientOptions), db)
}
