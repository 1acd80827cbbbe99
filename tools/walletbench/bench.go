//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/internal/tool/localpostgres"
	"petrel.example/petrel/protocol"
)

const (
	// chargedDatabase holds the state after the charges. Each run of a worker gets a copy.
	chargedDatabase = "charged"
	// The default round has startupTime, and cpuTimePerRow for each row on each core.
	startupTime, cpuTimePerRow = 15 * time.Second, 1500 * time.Microsecond
)

// postgresSettings size the server for a wallet. fsync and synchronous_commit keep their default, which is on.
var postgresSettings = []string{"shared_buffers=2GB", "min_wal_size=2GB", "max_wal_size=8GB"}

// bench holds the servers of one benchmark.
type bench struct {
	cluster        *localcluster.Cluster // Nil with --network.
	networkPath    string
	isReused       bool   // An earlier run has left the round and its charges.
	executablePath string // Of petrel.
	postgres       *localpostgres.Server
	proxy          *delayProxy
	admin          *sql.DB // It connects without the delay.
}

func openBench(ctx context.Context, directory string) (_ *bench, err error) {
	b := &bench{networkPath: *networkPath}
	defer func() {
		if err != nil {
			b.stopServers()
		}
	}()
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	postgresDirectory := filepath.Join(directory, "postgres")
	if err := errors.Join(os.MkdirAll(postgresDirectory, 0o755), os.Chmod(directory, 0o755)); err != nil {
		return nil, err
	}
	server, err := localpostgres.Start(ctx, postgresDirectory, postgresSettings...)
	if err != nil {
		return nil, err
	}
	b.postgres = server
	if b.proxy, err = startDelayProxy(server.GetSocketPath(), *databaseDelay); err != nil {
		return nil, err
	} else if b.admin, err = sql.Open("pgx", server.FormatURL("postgres")); err != nil {
		return nil, err
	} else if *networkPath != "" {
		return b, nil
	}
	return b, b.startNetwork(ctx, directory)
}

func (b *bench) startNetwork(ctx context.Context, directory string) (err error) {
	options := localcluster.Options{
		Directory:     filepath.Join(directory, "network"),
		Executable:    filepath.Join(directory, "petrel"),
		OperatorCount: *operatorCount,
		Parameters:    protocol.NewDefaultParameters(),
	}
	b.executablePath = options.Executable
	build := exec.CommandContext(ctx, "go", "build", "-o", options.Executable, "petrel.example/petrel/cmd/petrel")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	estimate := startupTime + cpuTimePerRow*time.Duration(*rowCount/runtime.GOMAXPROCS(0))
	options.Parameters.RoundDuration = cmp.Or(*roundDuration, estimate.Round(time.Second))
	options.Parameters.MinRoundSize = 1
	options.Parameters.MaxRoundSize = max(options.Parameters.MaxRoundSize, min(2**rowCount, protocol.MaxRoundSizeLimit))
	b.isReused = localcluster.IsInitialized(options.Directory)
	if b.cluster, err = localcluster.Open(ctx, options); err != nil {
		return err
	}
	b.networkPath = b.cluster.GetNetworkPath()
	return b.cluster.StartAll(ctx)
}

func (b *bench) stopServers() (err error) {
	if b.cluster != nil {
		err = b.cluster.Close()
	}
	if b.admin != nil {
		b.admin.Close()
	}
	if b.proxy != nil {
		b.proxy.stopProcess()
	}
	if b.postgres != nil {
		err = errors.Join(err, b.postgres.Stop())
	}
	return err
}

// formatDelayedURL returns the URL with which the wallet's programs reach database.
func (b *bench) formatDelayedURL(database string) string {
	return fmt.Sprintf("postgres://petrel@%s/%s?sslmode=disable", b.proxy.address, database)
}

// measureRoundTrip returns the median time of an empty statement through the proxy.
func (b *bench) measureRoundTrip(ctx context.Context) (seconds float64, err error) {
	db, err := openDatabase(b.formatDelayedURL("postgres"))
	if err != nil {
		return 0, err
	}
	defer db.Close()
	samples := make([]float64, 51)
	for index := 0; index < len(samples) && err == nil; index++ {
		start := time.Now()
		_, err = db.ExecContext(ctx, "SELECT 1")
		samples[index] = time.Since(start).Seconds()
	}
	slices.Sort(samples)
	return samples[len(samples)/2], err
}

// createDatabase replaces the database name with a copy of template.
func (b *bench) createDatabase(ctx context.Context, name, template string) error {
	for _, statement := range []string{
		"DROP DATABASE IF EXISTS " + name + " WITH (FORCE)",
		"CREATE DATABASE " + name + " TEMPLATE " + template, "CHECKPOINT",
	} {
		if _, err := b.admin.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// publishRound times the back end, and returns once every operator serves round 1.
func (b *bench) publishRound(ctx context.Context) (charges chargeResult, inputCount int, err error) {
	petrel := client.New(b.cluster.Network, client.Options{RetryTimeout: time.Hour})
	defer petrel.Close()
	payloads := make([]protocol.Payload, *rowCount)
	for index := range payloads {
		rand.Read(payloads[index][:])
	}
	if *usesTokens {
		if err := convertToTokens(ctx, payloads); err != nil {
			return charges, 0, err
		}
	}
	label, database := uint64(1), chargedDatabase
	if b.isReused {
		label, database = petrel.GetOpenRound(), "discarded"
	}
	submissions, err := petrel.Encrypt(label, payloads, nil)
	if err != nil {
		return charges, 0, err
	} else if charges, err = b.timeBackend(ctx, petrel, database, submissions); err != nil {
		return charges, 0, err
	}
	log.Print(charges)
	if *repeatCount == 0 {
		return charges, *rowCount, nil
	} else if !b.isReused {
		for _, result := range petrel.SubmitAll(ctx, submissions) {
			if result.Err != nil {
				return charges, 0, result.Err
			}
		}
		log.Printf("submitted; round 1 closes in %v", time.Until(b.cluster.Network.Cutoff(1)).Round(time.Second))
	}
	round, err := petrel.WaitForRound(ctx, 1)
	for operator := 1; operator <= b.cluster.Network.OperatorCount() && err == nil; operator++ {
		_, err = petrel.GetOperator(operator).WaitForRound(ctx, 1)
	}
	if err != nil {
		return charges, 0, err
	} else if !b.isReused && round.InputCount != *rowCount {
		return charges, 0, fmt.Errorf(
			"round 1 has %d inputs, expected --rows %d; pass a longer --round-duration, and a new --directory",
			round.InputCount,
			*rowCount,
		)
	}
	return charges, round.InputCount, nil
}
