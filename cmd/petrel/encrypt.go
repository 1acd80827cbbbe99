package main

import (
	"cmp"
	"slices"

	"github.com/spf13/cobra"
)

func newEncryptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "encrypt [PAYLOADS]",
		Short: "Encrypt payloads offline",
		Long: `Reads one payload of 256 bytes in hexadecimal a line, and prints one base64
submission a line, in order. Without an issuer key the submissions are unsigned.
If the key is not in the network file, the operators are asked for amendments.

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
