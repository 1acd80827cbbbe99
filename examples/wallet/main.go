// Wallet is an example of the programs that a wallet needs to use Petrel:
//
//	wallet keygen     writes one token key for each denomination
//	wallet withdraw   on a user's device: encrypts a recipient and submits it
//	wallet backend    debits the user and authorizes, without seeing the recipient
//	wallet payout     credits each published recipient exactly once
//
// The back end cannot read a payload, so it cannot check an amount in it. With
// -token-keys, a blindly issued token in the payload proves the amount. Without,
// every withdrawal is worth one coin. docs/integration.md walks through the code.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log"
	"os"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

var (
	networkPath   = flag.String("network", "", "trusted network `file` (default $PETREL_NETWORK)")
	dataDirectory = flag.String("data", "", "`directory` of this program's database, or of keygen's files (required)")
	tokenKeysPath = flag.String("token-keys", "", "`file` from keygen: the public keys for withdraw, and otherwise the private keys")
	listenAddress = flag.String("listen", "", "backend, payout: listen `address` (default 127.0.0.1:7080 and 127.0.0.1:7081)")

	backendURL   = flag.String("backend", "http://127.0.0.1:7080", "withdraw: `URL` of the back end")
	loginToken   = flag.String("token", "", "withdraw: the account's secret login token")
	withdrawalID = flag.String("id", "", "withdraw: local name of the withdrawal; the same name resumes it")
	recipient    = flag.String("to", "", "withdraw: a fresh recipient, 1 to 64 lower-case letters, digits and hyphens")
	amount       = flag.Int("amount", 1, "withdraw: the number of coins, which must be a denomination")

	issuerKeyPath = flag.String("issuer-key", "", "backend: issuer key `file` (default $PETREL_ISSUER_KEY)")
	depositsPath  = flag.String("deposits", "", "backend: JSON `file` with the coins deposited for each login token")
	payoutURL     = flag.String("payout", "http://127.0.0.1:7081", "backend: `URL` of the payout worker, on a trusted network")
)

var commands = map[string]func(context.Context, *client.Client, *database) error{
	"withdraw": runWithdrawal,
	"backend":  runBackend,
	"payout":   runPayout,
}

// addedIssuers holds the values of -trusted-issuer.
var addedIssuers []protocol.PublicKey

func main() {
	flag.Func("trusted-issuer", "payout: the public `key` of an issuer of yours that the network file lacks (repeatable)", func(text string) error {
		addedIssuers = append(addedIssuers, protocol.PublicKey{})
		return addedIssuers[len(addedIssuers)-1].UnmarshalText([]byte(text))
	})
	flag.CommandLine.Parse(os.Args[min(2, len(os.Args)):])
	if *dataDirectory == "" || (commands[os.Args[1]] == nil && os.Args[1] != "keygen") {
		log.Print("usage: wallet keygen|withdraw|backend|payout -data DIRECTORY [flags]")
		flag.PrintDefaults()
		os.Exit(2)
	}
	if err := runCommand(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(name string) error {
	if name == "keygen" {
		return generateTokenKeys(*dataDirectory)
	}
	network, err := protocol.LoadNetwork(cmp.Or(*networkPath, os.Getenv("PETREL_NETWORK")))
	if err != nil {
		return err
	}
	db, err := openDatabase(*dataDirectory)
	if err != nil {
		return err
	}
	// A worker that lost its -token-keys would pay every token as one unclaimed coin.
	usesTokens := *tokenKeysPath != ""
	err = db.runTransaction(func(tx *transaction) error {
		if !tx.readValue("uses-tokens", &usesTokens) && name != "withdraw" && len(tx.listSuffixes("")) > 0 {
			return errors.New("the database is from release 0.1.0, which kept no round records; pass a new -data directory")
		} else if usesTokens != (*tokenKeysPath != "") {
			return errors.New("-token-keys must be given in every run with one -data directory, or in none")
		}
		tx.writeValue("uses-tokens", usesTokens)
		return nil
	})
	if err != nil {
		return err
	}
	options := client.Options{OnRetry: func(err error) { log.Print(err) }}
	if !usesTokens { // Every output is then worth a coin, so every issuer can mint coins.
		if network.OpenAdmission {
			return errors.New("a network with open admission needs -token-keys")
		}
		options.TrustedIssuers = append(addedIssuers, network.Issuers...)
	}
	return commands[name](context.Background(), client.New(network, options), db)
}
