package main

import (
	"strings"
	"testing"
)

func TestVerifyUsesItsWorkers(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 5))
	cluster.PublishRound()
	secretPath := s.writeFile("\ufeff" + strings.Repeat("Ab", 32) + "\r\n")
	worker := startProcess(t, "verify-worker", "--listen", "127.0.0.1:0", "--worker-secret", secretPath)
	command := "verify --round 1 --workers " + worker.WaitForMatch(`127\.0\.0\.1:\d+`)

	s.runCommand("", command+" --worker-secret", secretPath).expectExit(0, "Round 1 verified")
	worker.WaitForOutput(`"checked a range" round=1 row_count=5`)
	s.runCommand("", command+" --worker-secret", s.writeFile(strings.Repeat("0", 64))).
		expectExit(0, "Round 1 verified", "another secret")
	s.runCommand("", command).expectExit(exitUsage, "worker-secret")
	s.runCommand("", command+" --worker-secret", s.writeFile("password")).expectExit(exitUsage, "openssl rand -hex 32")
	s.runCommand("", command+",host --worker-secret", secretPath).expectExit(exitUsage, "expected HOST:PORT")
}
