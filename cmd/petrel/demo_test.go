package main

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/tool/demo"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

// loadDemoNetwork returns the network of a demo that is past key generation.
func (p *backgroundProcess) loadDemoNetwork() *protocol.Network {
	p.T.Helper()
	paths, _ := filepath.Glob(filepath.Join(p.temporaryDirectory, "*", "network.json"))
	if len(paths) != 1 {
		p.T.Fatalf("network files %v, expected one", paths)
	}
	network, err := protocol.LoadNetwork(paths[0])
	if err != nil {
		p.T.Fatal(err)
	}
	return network
}

// countListeningOperators returns the number of peer ports of network that are bound.
func countListeningOperators(network *protocol.Network) (count int) {
	for _, operator := range network.Operators {
		if listener, err := net.Listen("tcp", operator.PeerAddress); err != nil {
			count++
		} else {
			listener.Close()
		}
	}
	return count
}

func (p *backgroundProcess) expectDemoCleanup(network *protocol.Network) {
	p.T.Helper()
	entries, _ := os.ReadDir(p.temporaryDirectory)
	if count := countListeningOperators(network); count > 0 || len(entries) > 0 {
		p.T.Errorf("%d operators and the files %v remain", count, entries)
	}
}

func TestTwoDemosRunAtOnce(t *testing.T) {
	kept := startProcess(t, "demo", "--submissions", "1", "--keep")
	output, _ := runProcess(t, 0, "demo", "--submissions", "31", "--json")
	var report demo.Report
	if err := json.Unmarshal([]byte(output), &report); err != nil {
		t.Fatal(err)
	}
	if report.SubmissionCount != 31 || report.OutputCount != 31 || report.ShuffleCount != 9 || report.Kernel != group.GetKernelName() ||
		report.CutoffToPublishSeconds <= 0 || report.VerifySeconds <= 0 || report.MaxOperatorRSSBytes < 1<<20 {
		t.Errorf("report %s", output)
	}

	kept.WaitForOutput("Ctrl-C stops the cluster")
	for _, stage := range []string{"cutoff:", "agreed on the input set", "operator 9 shuffled", "decryption may start", "decrypted the last list", "through 9 shuffles"} {
		kept.WaitForOutput(stage)
	}
	network := kept.loadDemoNetwork()
	if count := countListeningOperators(network); count != 9 {
		t.Errorf("%d operators are running with --keep, expected 9", count)
	}
	syscall.Kill(kept.GetPID(), syscall.SIGINT)
	kept.WaitForExit(0)
	kept.expectDemoCleanup(network)
}

func TestDemoRunsPools(t *testing.T) {
	sample.SkipUnlessSelected(t)
	runProcess(t, 2, "demo", "--workers", "1,65")
	output, _ := runProcess(t, 0, "demo", "--submissions", "31", "--workers", "2,0,1", "--json")
	var report demo.Report
	if err := json.Unmarshal([]byte(output), &report); err != nil {
		t.Fatal(err)
	}
	if report.OutputCount != 31 || report.ShuffleCount != 9 || report.WorkerCount != 9 || report.MaxWorkerRSSBytes < 1<<20 {
		t.Errorf("report %s", output)
	}
}

func TestInterruptedDemoLeavesNothing(t *testing.T) {
	process := startProcess(t, "demo", "--submissions", "10")
	process.WaitForOutput("the operators are running")
	network := process.loadDemoNetwork()
	syscall.Kill(-process.GetPID(), syscall.SIGINT) // A terminal signals the whole process group.
	process.WaitForExit(exitFailure)
	process.WaitForOutput("petrel: interrupted")
	process.expectDemoCleanup(network)
}

func TestKilledDemoLeavesNothing(t *testing.T) {
	process := startProcess(t, "demo", "--submissions", "10")
	process.WaitForOutput("the operators are running")
	network := process.loadDemoNetwork()
	syscall.Kill(-process.GetPID(), syscall.SIGKILL)
	process.WaitUntil("the removal of the directory", func() bool {
		entries, err := os.ReadDir(process.temporaryDirectory)
		return err == nil && len(entries) == 0 && countListeningOperators(network) == 0
	})
}

func TestOperatorsExitWhenClusterUpIsKilled(t *testing.T) {
	basePort, reservation, err := localcluster.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	directory := t.TempDir()
	networkPath, _ := runProcess(t, 0, "cluster", "init", "--dir", directory, "--operators", "3", "--base-port", strconv.Itoa(basePort))
	expectProcessFailure(t, exitFailure, "already holds a network", "cluster", "init", "--dir", directory)
	network, err := protocol.LoadNetwork(networkPath)
	if err != nil {
		t.Fatal(err)
	}
	process := startProcess(t, "cluster", "up", "--dir", directory)
	process.WaitForOutput("All operators are ready")
	expectProcessFailure(t, exitFailure, "already running", "cluster", "up", "--dir", directory)
	rows := regexp.MustCompile(`http://\S+ +(\d+)`).FindAllStringSubmatch(process.ReadLog(), -1)
	for offset, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		pid, _ := strconv.Atoi(rows[offset][1])
		syscall.Kill(pid, signal)
	}
	process.WaitForOutput("Operator 2 has exited")
	if count := countListeningOperators(network); count != 2 {
		t.Errorf("%d operators remain after one was killed, expected 2", count)
	}
	process.Kill()
	process.WaitUntil("the paused and the running operator to exit", func() bool { return countListeningOperators(network) == 0 })
}
