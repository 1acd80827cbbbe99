package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
)

// All operators restart together, so a refused connection would fail the first request of a new client.
func TestNewClientsOutlastTheRestartAtARosterChange(t *testing.T) {
	c := newRotatingCluster(t, 3, 1000)
	c.StartOperators(1, 2, 3)
	newcomer := c.startNewcomer(0)
	c.proposeRoster([]int{1, 2}, c.formatReplacement(3, newcomer))
	label := c.waitForNextRoster(1)
	c.sleepUntilCutoff(label-2, 0)
	c.RequireSuccess(c.Client.RefreshConfiguration(c.NewContext()))
	late := cryptotest.Must(c.Client.Encrypt(label-1, testnet.GeneratePayloads(1), c.IssuerKey))[0]
	for isRestarted := false; !isRestarted; time.Sleep(20 * time.Millisecond) {
		wallet := client.New(c.Network, client.Options{})
		latest, err := wallet.FetchLatestRound(c.NewContext())
		wallet.Close()
		c.RequireSuccess(err)
		isRestarted = latest.Number > label
	}

	// Of the last roster, only a retired operator and one that stays make a quorum.
	c.waitForRetirement(3)
	c.KillOperators(1)
	wallet := client.New(c.Network, client.Options{RetryTimeout: 5 * time.Second})
	defer wallet.Close()
	_, err := wallet.Submit(c.NewContext(), late)
	if problem, _ := errors.AsType[*wire.Problem](err); problem == nil || problem.Code != wire.CodeExpired ||
		errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a late submission has the error %v, expected %s without a timeout", err, wire.CodeExpired)
	}
}

// A newcomer to a large network needs its pool in the first round of its roster.
func TestWorkerJoinsANewcomerBeforeItsRosterStarts(t *testing.T) {
	c := newRotatingCluster(t, 3, 1000)
	c.StartOperators(1, 2, 3)
	newcomer := c.startNewcomer(1)
	fetchDocument(c, newcomer, func(wire.Amendments) bool { return true }, wire.RostersPath)
	token := c.runPetrel("operator", "add-worker", "--dir", c.GetOperatorDirectory(newcomer), "early")
	directory := filepath.Join(c.Directory, "early")
	c.runPetrel("worker", "join", "--dir", directory, "--token", strings.TrimSpace(string(token)),
		"--peer-address", fmt.Sprintf("127.0.0.1:%d", clustertest.ReservePorts(t)+1))
	clustertest.StartProcess(t, exec.Command(clustertest.GetExecutable(t), "worker", "run", "--dir", directory),
		filepath.Join(c.Directory, "logs", "early.log"))

	c.proposeRoster([]int{1, 2}, c.formatReplacement(3, newcomer))
	c.waitForMembers(c.waitForNextRoster(1), newcomer)
	fetchDocument(c, newcomer, func(status wire.Status) bool {
		isInactive := func(worker wire.WorkerStatus) bool { return worker.State != wire.WorkerActive }
		return len(status.Workers) == 2 && !slices.ContainsFunc(status.Workers, isInactive)
	}, "/v1/status")
}
