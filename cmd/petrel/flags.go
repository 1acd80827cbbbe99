package main

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/protocol"
)

// addNetworkFlag adds --network and returns a function that loads the file.
func addNetworkFlag(command *cobra.Command) (loadNetwork func() (*protocol.Network, error)) {
	flag := command.Flags().String("network", "", "network `FILE` (default $PETREL_NETWORK)")
	return func() (*protocol.Network, error) {
		path := cmp.Or(*flag, os.Getenv("PETREL_NETWORK"))
		if path == "" {
			return nil, newUsageError("no network file: pass --network FILE or set PETREL_NETWORK")
		}
		network, err := protocol.LoadNetwork(path)
		return network, markUsageError(err)
	}
}

// addIssuerKeyFlag adds --issuer-key and returns a function that loads the key.
// If no file is named and isRequired is false, the key is nil.
func addIssuerKeyFlag(command *cobra.Command) (loadIssuerKey func(isRequired bool) (ed25519.PrivateKey, error)) {
	flag := command.Flags().String("issuer-key", "", "issuer's private key `FILE` (default $PETREL_ISSUER_KEY)")
	return func(isRequired bool) (ed25519.PrivateKey, error) {
		path := cmp.Or(*flag, os.Getenv("PETREL_ISSUER_KEY"))
		if path == "" && isRequired {
			return nil, newUsageError("no issuer key: pass --issuer-key FILE or set PETREL_ISSUER_KEY")
		} else if path == "" {
			return nil, nil
		}
		printWarnings(command, keyfile.ListModeWarnings(keyfile.OwnerOnly, path))
		key, err := keyfile.ReadSigningKey(path, keyfile.Issuer)
		return key, markUsageError(err)
	}
}

// addRequiredFlag adds a string flag that must be given.
func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage+" (required)")
	command.MarkFlagRequired(name)
	return value
}

// checkEmptyFlags refuses an empty path, as from an unset shell variable. It would
// select the working directory or skip a check.
func checkEmptyFlags(command *cobra.Command) error {
	for _, name := range []string{"dir", "out", "transcript", "mirror", "receipts", "evidence", "predecessor", "identity-key"} {
		if flag := command.Flag(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	return nil
}

// addPeerFlag adds --peer. Pass its entries to operatordir.Directory.GetPeerOverrides.
func addPeerFlag(command *cobra.Command) *[]string {
	return command.Flags().StringArray("peer", nil, "dial a peer at `INDEX=HOST:PORT` instead of its roster address (repeatable)")
}

// addJSONFlag adds --json.
func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print the result as JSON")
}

// printJSON writes value to standard output as one line of JSON.
func printJSON(command *cobra.Command, value any) error {
	return json.NewEncoder(command.OutOrStdout()).Encode(value)
}
