//go:build linux

// Walletbench measures a wallet's back end and payout worker, as the integration guide shows them, against a local
// network of real operators and a PostgreSQL server with synchronous commits. Run it from the repository's root:
//
//	GOEXPERIMENT=simd go run ./tools/walletbench --rows 60000 --database-delay 1.4ms --json
//
// It authorizes and charges the rows, and has the network publish them as one round. Then it times, in turn, a process
// that only downloads and verifies that round, and each worker on its own copy of the charged database.
// All programs share this machine's cores. With --network, it times a published round of a running network instead.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"petrel.example/petrel/verify"
)

var (
	rowCount      = pflag.Int("rows", 60_000, "the number of withdrawals")
	databaseDelay = pflag.Duration("database-delay", 0, "the round trip to add between the wallet and PostgreSQL")
	printsJSON    = pflag.Bool("json", false, "print the report as JSON")
	workerNames   = pflag.StringSlice(
		"worker",
		[]string{"go"},
		"the workers to time: go, callback (one statement for each output), "+
			"typescript, or the path of a program that takes PETREL_NETWORK and DATABASE_URL",
	)
	usesTokens = pflag.Bool("tokens", false,
		"make each payload a token, and also time the workers go and typescript with a token store")
	spentTokenCount = pflag.Int("spent-tokens", 0, "with --tokens, the number of tokens that earlier rounds have spent")
	backendName     = pflag.String("backend", "go", "the back end to time: go or typescript")
	processCount    = pflag.Int("backend-processes", 1, "the number of processes of the TypeScript back end")
	repeatCount     = pflag.Int("repeat", 1, "the number of runs of the verification and each worker; 0 times only the back end")
	callerCount     = pflag.Int("callers", 4000, "the most requests that the back end has open")
	requestRate     = pflag.Int(
		"rate",
		0,
		"requests a second to the back end (default: each caller sends when it is answered)",
	)
	separateCoreCount = pflag.Int("separate-cores", 0, "give the back end and PostgreSQL `N` cores of their own each, "+
		"from the charges on; needs all of a machine with 2N+5 cores")
	operatorCount = pflag.Int("operators", 9, "the number of operators")
	roundDuration = pflag.Duration(
		"round-duration",
		0,
		"the time for charging and submitting (default: by rows and cores)",
	)
	keptDirectory = pflag.String("directory", "", "keep the network and the database in this `directory`, "+
		"which any user must be able to reach; a later run with it times the same round, and --rows new charges")
	networkPath   = pflag.String("network", "", "settle --round of the running network in this `file`, and time no back end")
	roundNumber   = pflag.Uint64("round", 1, "the round to settle, with --network")
	verifyWorkers = pflag.StringSlice("verify-workers", nil,
		"the `addresses` of \"petrel verify-worker\" processes, for the verification and the Go workers")
	workerSecretPath = pflag.String("worker-secret", "", "the `file` with the secret of --verify-workers")
	childRole        = pflag.String("child", "", "the role of a child process")
)

// report has the medians of the first worker's runs at its top level.
type report struct {
	RowCount                 int     `json:"row_count"`
	Kernel                   string  `json:"kernel"`
	DatabaseRoundTripSeconds float64 `json:"database_round_trip_seconds"`
	chargeResult
	VerifySeconds float64     `json:"verify_seconds"`
	SettleSeconds float64     `json:"settle_seconds"`
	PaidCount     int         `json:"paid_count"`
	Runs          []runResult `json:"runs"`
}

func main() {
	pflag.CommandLine.MarkHidden("child")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var err error
	switch {
	case *childRole == proxyRole:
		err = runDelayProxy(pflag.Arg(0), *databaseDelay)
	case *childRole != "":
		err = runChild(ctx, *childRole)
	case *backendName != "go" && *backendName != typescriptName:
		err = fmt.Errorf("--backend is %q, expected go or typescript", *backendName)
	case *usesTokens && *networkPath != "":
		err = errors.New("--tokens needs a round of its own, and no --network")
	case *roundNumber != 1 && *networkPath == "":
		err = errors.New("--round needs --network")
	case pflag.NArg() > 0 || len(*workerNames) == 0 || min(*rowCount, *callerCount, *processCount) < 1 ||
		*databaseDelay < 0 || *repeatCount < 0:
		err = errors.New("expected no argument, a --worker, positive values of --rows, --callers " +
			"and --backend-processes, and no negative --repeat or --database-delay")
	default:
		err = runBenchmark(ctx)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	directory := *keptDirectory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "petrel-walletbench-"); err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	}
	b, err := openBench(ctx, directory)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, b.stopServers()) }()
	result := report{Kernel: verify.GetKernelName()}
	if result.DatabaseRoundTripSeconds, err = b.measureRoundTrip(ctx); err != nil {
		return err
	} else if *networkPath != "" {
		result.RowCount, err = b.chargeExternalRound(ctx)
	} else {
		result.chargeResult, result.RowCount, err = b.publishRound(ctx)
	}
	if err == nil && *usesTokens {
		*workerNames, err = addTokenWorkers(*workerNames), b.recordTokenSales(ctx)
	}
	if err != nil {
		return err
	}
	for range *repeatCount {
		for _, name := range append([]string{verifierName}, *workerNames...) {
			run, err := b.timeProgram(ctx, name, result.RowCount)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			log.Print(run)
			result.Runs = append(result.Runs, run)
		}
	}
	if *repeatCount > 0 {
		median := findMedianRun(result.Runs, (*workerNames)[0])
		result.VerifySeconds = findMedianRun(result.Runs, verifierName).Seconds
		result.SettleSeconds, result.PaidCount = median.Seconds, median.PaidCount
	}
	return printReport(result)
}

func printReport(r report) error {
	if *printsJSON {
		return json.NewEncoder(os.Stdout).Encode(r)
	} else if len(r.Runs) == 0 {
		return nil // The log has the back end's result.
	}
	_, err := fmt.Printf(
		"%d rows, %s kernel, database round trip %v\n%v\n"+
			"verification alone %.2f s; settlement %.2f s (%.2f times); %d paid\n",
		r.RowCount,
		r.Kernel,
		time.Duration(r.DatabaseRoundTripSeconds*1e6)*time.Microsecond,
		r.chargeResult,
		r.VerifySeconds,
		r.SettleSeconds,
		r.SettleSeconds/r.VerifySeconds,
		r.PaidCount,
	)
	return err
}
