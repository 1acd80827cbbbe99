package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
)

func newOutputsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "outputs (--state DIR | --round N | --after ROUND:INDEX:HEADER_HASH)",
		Short: "Print a round's verified outputs",
		Long: `Downloads a round's transcript to $TMPDIR, checks every proof, and then prints
the outputs as JSON Lines with network_id, round, index, payload and header_hash.
It stops at a round that admits an issuer that is not trusted.

--state prints the rounds after the header that it saved in DIR, up to the latest
one, and exits with 1 if the network has forked since. Its first run starts at
round 1, or where --round or --after says. --after needs the header_hash of its
output, by which it finds a fork between two runs.

--follow continues in order across operator failures and into a successor
network, and stops on a fork.`,
		Args: cobra.NoArgs,
	}
	var options client.Options
	newClient := bindClientFlags(command, &options)
	command.Flags().BoolVar(&options.SignaturesOnly, "signatures-only", false, "trust the signatures on the header and skip the proofs; stolen identity keys could then invent outputs")
	command.Flags().StringVar(&options.Mirror, "mirror", "", "take transcripts from the mirror at this `URL` or directory if it has them")
	command.Flags().Var((*publicKeyList)(&options.TrustedIssuers), "trusted-issuer", "stop at a round that admits any other issuer (repeatable; default those of the network files)")
	command.Flags().BoolVar(&options.AllowAnyIssuer, "allow-any-issuer", false, "accept every issuer that an amendment or a successor adds; stolen identity keys could then create outputs")
	command.MarkFlagsMutuallyExclusive("allow-any-issuer", "trusted-issuer")
	command.MarkFlagsMutuallyExclusive("signatures-only", "mirror")
	command.MarkFlagsMutuallyExclusive("signatures-only", "trusted-issuer")
	round := addRoundFlag(command, "round", "print round `N`")
	shouldFollow := command.Flags().Bool("follow", false, "continue with each later round as it is published")
	command.Flags().Bool("json", false, "no effect: the output is always JSON Lines")
	var after client.Output
	command.Flags().Func("after", "start after the output `[NETWORK_ID:]ROUND:INDEX:HEADER_HASH`", func(text string) (err error) {
		after, err = parseOutputID(text)
		return err
	})
	command.Flags().BoolVar(&options.AllowMissingHeaderHash, "allow-missing-header-hash", false, "accept --after without :HEADER_HASH; a fork since that output could then print a payload twice")
	stateDirectory := command.Flags().String("state", "", "resume after the header saved in `DIR`, and save each printed round's header there")
	command.MarkFlagsOneRequired("round", "after", "state")
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, err := newClient()
		if err := cmp.Or(err, checkLocation(options.Mirror)); err != nil {
			return err
		}
		ctx, start := command.Context(), client.OutputID{NetworkID: source.Network().ID, Round: max(*round, 1)}
		if !after.NetworkID.IsZero() {
			start = after.Next()
		} else if after.Round >= start.Round {
			start.Round, start.Index = after.Round, after.Index+1
		}
		if after.Round != 0 && after.NetworkID.IsZero() && !hasOutputsState(*stateDirectory) {
			// Round numbers restart in a successor, so the wrong guess would repeat outputs.
			if err := source.RefreshConfiguration(ctx); err != nil {
				return err
			}
			if settings := source.Configuration().LatestSettings(); !settings.Successor.IsZero() && settings.IsAfterFinalRound(source.GetOpenRound()) {
				return newUsageError("--after is ambiguous, because this network has a successor: pass NETWORK_ID:ROUND:INDEX:HEADER_HASH")
			}
		}
		last := client.Output{OutputID: start}
		if last.Index--; start.Round == after.Round {
			last.HeaderHash = after.HeaderHash
		} else if !after.HeaderHash.IsZero() {
			return newUsageError("--round %d is after the round of --after, whose header would not be checked", *round)
		}
		if after.Round != 0 && after.HeaderHash.IsZero() && !options.AllowMissingHeaderHash && !hasOutputsState(*stateDirectory) {
			return newUsageError("--after: %w: append :HEADER_HASH, or pass --allow-missing-header-hash", client.ErrMissingHeaderHash)
		}
		if *stateDirectory != "" {
			err := printOutputsAfterState(command, source, *stateDirectory, last, payout.Options{Client: options, StopAtLatest: !*shouldFollow})
			if *shouldFollow && isInterrupt(ctx, err) {
				return nil
			}
			return reportFork(command, explainOutputsError(err))
		}
		printOutputs := func(outputs []client.Output) error { return printJSONLines(command, outputs) }
		if *shouldFollow {
			if err := source.FollowOutputsAfter(ctx, last, printOutputs); !isInterrupt(ctx, err) {
				return reportFork(command, explainOutputsError(err))
			}
			return nil
		}
		if source, err = source.FindNetwork(ctx, start.NetworkID); err != nil {
			return err
		}
		if options.Mirror != "" { // If the network has ended, no retry hint of a leftover server delays the mirror.
			if err := source.RefreshConfiguration(ctx); err != nil {
				return err
			}
		}
		published, _, err := source.CompareRound(ctx, start.Round)
		if err != nil {
			return reportFork(command, err)
		} else if err := last.CheckHeader(published.SignedHeader); err != nil {
			return err
		}
		if published.InputCount == 0 {
			command.PrintErrf("Round %d has no outputs.\n", published.Round)
		}
		outputs, err := source.GetVerifiedOutputs(ctx, published.Header)
		if err != nil {
			return reportFork(command, explainOutputsError(err))
		}
		return printOutputs(outputs[start.Index:])
	}
	return command
}

func explainOutputsError(err error) error {
	if client.GetProblemCode(err) == wire.CodePruned {
		return fmt.Errorf("%w; pass --mirror with a mirror that has the round, or --signatures-only to skip the proofs", err)
	} else if errors.Is(err, client.ErrUntrustedIssuer) {
		return fmt.Errorf("%w, and then pass each of your issuers as --trusted-issuer", err)
	}
	return err
}

// parseOutputID parses [NETWORK_ID:]ROUND:INDEX[:HEADER_HASH].
func parseOutputID(text string) (id client.Output, err error) {
	fields := strings.Split(text, ":")
	// An index is far shorter than a hash in hexadecimal.
	if lastField := fields[len(fields)-1]; len(fields) > 2 && len(lastField) > len(id.HeaderHash) {
		if err := id.HeaderHash.UnmarshalText([]byte(lastField)); err != nil {
			return id, err
		}
		fields = fields[:len(fields)-1]
	}
	if len(fields) == 3 {
		if err := id.NetworkID.UnmarshalText([]byte(fields[0])); err != nil {
			return id, err
		}
		fields = fields[1:]
	}
	if len(fields) != 2 {
		return id, errors.New("expected ROUND:INDEX or NETWORK_ID:ROUND:INDEX, and optionally :HEADER_HASH")
	}
	if id.Index, err = strconv.Atoi(fields[1]); err != nil || id.Index < 0 || id.Index >= math.MaxInt32 {
		return id, errors.New("expected an output index from 0")
	}
	id.Round, err = parseRound(fields[0])
	return id, err
}

// reportFork prints the two signed headers of a fork, which are the evidence of it, and returns err.
func reportFork(command *cobra.Command, err error) error {
	if fork, isFork := errors.AsType[*client.ForkError](err); isFork {
		command.PrintErrf("%s%s", fork.First.Encode(), fork.Second.Encode())
	}
	return err
}
