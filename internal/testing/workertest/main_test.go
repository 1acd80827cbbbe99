// Package workertest runs networks whose operators are pools of real worker processes.
package workertest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// runProgram returns the standard output, followed by the standard error if expectedCode is not 0.
func runProgram(t *testing.T, expectedCode int, program string, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
		t.Fatal(err)
	}
	if code := command.ProcessState.ExitCode(); code != expectedCode {
		t.Fatalf("%s %q: exit code %d, expected %d\n%s%s", program, arguments, code, expectedCode, output, &stderr)
	}
	if expectedCode != 0 {
		return string(output) + stderr.String()
	}
	return string(output)
}

func runPetrel(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	return runProgram(t, expectedCode, clustertest.GetExecutable(t), arguments...)
}

func requireMatch(t *testing.T, text, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(text) {
		t.Fatalf("no match of %q in:\n%s", pattern, text)
	}
}

func createPayloads(count int) []protocol.Payload {
	payloads := make([]protocol.Payload, count)
	for index := range payloads {
		rand.Read(payloads[index][:])
	}
	return payloads
}

// startProcesses starts all operators and workers, and waits until they are ready.
func startProcesses(c *clustertest.Cluster) {
	c.T.Helper()
	var operators []int
	for _, operator := range c.Network.Operators {
		operators = append(operators, operator.Index)
	}
	c.StartWorkers(c.ListWorkers()...)
	c.StartOperators(operators...)
	c.WaitForWorkers(c.ListWorkers()...)
}

// waitForStates waits until the status of operator lists workers with exactly the expected states.
func waitForStates(c *clustertest.Cluster, operator int, expected ...wire.WorkerState) {
	c.T.Helper()
	c.WaitUntil(func() error {
		var states []wire.WorkerState
		for _, worker := range c.GetStatus(operator).Workers {
			states = append(states, worker.State)
		}
		if fmt.Sprint(states) != fmt.Sprint(expected) {
			return fmt.Errorf("worker states %v, expected %v", states, expected)
		}
		return nil
	})
}

func fetchMetrics(c *clustertest.Cluster, index int) string {
	c.T.Helper()
	return string(fetchAdminPage(c, localcluster.ProcessID{Operator: index}, "/metrics"))
}

func getAdminURL(c *clustertest.Cluster, id localcluster.ProcessID) string {
	c.T.Helper()
	if id.Worker > 0 {
		directory, err := operatordir.OpenWorker(c.GetDirectory(id))
		c.RequireSuccess(err)
		return "http://" + directory.Config.AdminListen
	}
	directory, err := operatordir.Open(c.GetDirectory(id))
	c.RequireSuccess(err)
	url, err := operator.GetAdminURL(directory)
	c.RequireSuccess(err)
	return url
}

func fetchAdminPage(c *clustertest.Cluster, id localcluster.ProcessID, path string) []byte {
	c.T.Helper()
	response, err := http.Get(getAdminURL(c, id) + path)
	c.RequireSuccess(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	c.RequireSuccess(err)
	return body
}

// listSamples returns the value of each series of the metric name.
func listSamples(metrics, name string) (values []float64) {
	for _, match := range regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\S+)$`).FindAllStringSubmatch(metrics, -1) {
		value, _ := strconv.ParseFloat(match[1], 64)
		values = append(values, value)
	}
	return values
}
