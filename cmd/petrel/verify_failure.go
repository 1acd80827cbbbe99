package main

import (
	"errors"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/internal/platform/secret"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// failureLine is the last line of "verify --json" after a failure.
type failureLine struct {
	IsValid bool         `json:"valid"`
	Class   verify.Class `json:"class"`
	verify.Location
	Message string                  `json:"message"`
	Headers []protocol.SignedHeader `json:"headers,omitempty"` // The evidence of a fork.
}

// classesByError names the failures that package verify does not report.
var classesByError = map[error]verify.Class{
	audit.ErrWrongRound:         "wrong_round",
	transcript.ErrBadHeaderFile: verify.ClassHeader,
	audit.ErrStaleMirror:        "stale_mirror",
	audit.ErrPruned:             "pruned",
	errInvalidReceipt:           "invalid_receipt",
	audit.ErrReceiptBroken:      "receipt_broken",
	audit.ErrReceiptUndecided:   "receipt_undecided",
}

// printFlagFailure gives "verify --json" its last line after an error in the flags, which can precede --json.
func printFlagFailure(command *cobra.Command, arguments []string, err error) {
	if command.CommandPath() == "petrel verify" && slices.Contains(arguments, "--json") {
		printJSON(command, failureLine{Class: "usage", Message: err.Error()}) // The exit code reports a failure anyway.
	}
}

func describeFailure(command *cobra.Command, err error) failureLine {
	inputs := os.Environ()
	command.Flags().Visit(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			inputs = append(inputs, list.GetSlice()...)
		}
		inputs = append(inputs, flag.Value.String())
	})
	line := failureLine{Class: "unavailable", Message: secret.Redact(err.Error(), inputs...)}
	if getExitCode(err) == exitUsage {
		line.Class = "usage"
	}
	for cause, class := range classesByError {
		if errors.Is(err, cause) {
			line.Class = class
		}
	}
	if failure, isFailure := errors.AsType[*verify.Failure](err); isFailure {
		line.Class, line.Location = failure.Class, failure.Location
	} else if fork, isFork := errors.AsType[*client.ForkError](err); isFork {
		line.Class, line.Round, line.Headers = verify.ClassFork, fork.Second.Round, []protocol.SignedHeader{fork.First, fork.Second}
	}
	return line
}
