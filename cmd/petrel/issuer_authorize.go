package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
)

func newIssuerAuthorizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "authorize [SUBMISSIONS]",
		Short: "Check and sign submissions without seeing their payloads",
		Long: `Reads one base64 submission a line, checks its proof and label, and prints it
signed. The label must be the open round or an adjacent one. If any check fails,
nothing is printed.

The key must be an issuer. To learn of issuers and encryption keys, the command
asks the operators for amendments. Without an answer it goes by the network file.`,
		Args: cobra.MaximumNArgs(1),
	}
	newClient, loadIssuerKey := addIssuerClientFlags(command), addIssuerKeyFlag(command)
	round := addRoundFlag(command, "round", "expect the label `R` instead of the open round")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		issuer, networkErr := newClient()
		issuerKey, keyErr := loadIssuerKey(true)
		if err := cmp.Or(networkErr, keyErr); err != nil {
			return err
		}
		input := selectInput(command, arguments)
		submissions, lineNumbers, err := input.readSubmissions()
		if err != nil {
			return err
		}
		err = issuer.Authorize(cmp.Or(*round, issuer.GetOpenRound()), submissions, issuerKey)
		if refused, isRefused := errors.AsType[*client.SubmissionError](err); isRefused {
			err = fmt.Errorf("%s: line %d: %w", input, lineNumbers[refused.Index], refused.Err)
			if errors.Is(err, client.ErrWrongLabel) {
				return fmt.Errorf("%w; pass --round to authorize another round", err)
			}
		}
		if err != nil {
			return err
		}
		return printSubmissions(command, submissions)
	}
	return command
}
