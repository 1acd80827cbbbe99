package main

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/spf13/cobra"

	"petrel.example/petrel/protocol"
)

func newEncryptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "encrypt [PAYLOADS]",
		Short: "Encrypt payloads offline",
		Long: `Reads one payload of 256 bytes in hexadecimal a line, and prints one base64
submission a line, in order. Without an issuer key the submissions are unsigned.
If the key is not in the network file, the operators are asked for amendments.
In a network that rotates its key, pass a recent /v1/amendments as --amendments.

Each run makes new submissions. To retry, send the saved ones again.`,
		Args: cobra.MaximumNArgs(1),
	}
	newClient, loadIssuerKey := addIssuerClientFlags(command), addIssuerKeyFlag(command)
	round := addRoundFlag(command, "round", "label the submissions with round `R` (default the open round by the local clock)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		encryptor, networkErr := newClient()
		issuerKey, keyErr := loadIssuerKey(false)
		if err := cmp.Or(networkErr, keyErr); err != nil {
			return err
		}
		payloads, _, err := selectInput(command, arguments).readPayloads()
		if err != nil {
			return err
		}
		label := cmp.Or(*round, encryptor.GetOpenRound())
		if !command.Flags().Changed("amendments") && !isAddedIssuer(encryptor.Network(), issuerKey) {
			// A request for the key would show the operators who encrypts, and when.
			encryptor = newOfflineClient(encryptor.Network())
		} else if encryptor.IsKeyOverdue(label) {
			encryptor.RefreshConfiguration(command.Context()) // After a failure, the key stays overdue.
		}
		if encryptor.IsKeyOverdue(label) {
			return newUsageError("the encryption key of round %d is unknown, because the network rotates its key: "+
				"save an operator's /v1/amendments, and pass the file as --amendments", label)
		}
		const chunkSize = 32768 // Bounds the submissions in memory.
		for chunk := range slices.Chunk(payloads, chunkSize) {
			submissions, err := encryptor.Encrypt(label, chunk, issuerKey)
			if err := cmp.Or(err, command.Context().Err()); err != nil {
				return err
			}
			if err := printSubmissions(command, submissions); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}

// isAddedIssuer reports whether issuerKey is present and needs an amendment to be an issuer of network.
func isAddedIssuer(network *protocol.Network, issuerKey ed25519.PrivateKey) bool {
	return issuerKey != nil &&
		!slices.Contains(network.Issuers, protocol.PublicKey(issuerKey.Public().(ed25519.PublicKey)))
}
