package faulttest

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/protocol"
)

var (
	allOperators = testnet.ListOperators(OperatorCount)
	httpClient   = &http.Client{Timeout: clustertest.Timeout, Transport: &http.Transport{DisableKeepAlives: true}}
)

func TestMain(m *testing.M) {
	if directory := os.Getenv(skewedDirectoryVariable); directory != "" {
		runSkewedOperator(directory)
		return
	}
	clustertest.RunTests(m)
}

// newParallelCluster makes t parallel and returns a cluster with no operator running.
func newParallelCluster(t *testing.T) *Cluster {
	t.Parallel()
	return NewCluster(t, clustertest.NewParameters())
}

// newSmallCluster is newParallelCluster with three operators.
func newSmallCluster(t *testing.T) *Cluster {
	t.Parallel()
	return newClusterOfSize(t, 3, clustertest.NewParameters())
}

// startUnderLoad starts all operators and the default load.
func (c *Cluster) startUnderLoad() *clustertest.Load {
	c.T.Helper()
	c.StartOperators(allOperators...)
	return c.StartLoad(clustertest.NewWorkload())
}

func listOthers(operators ...int) []int {
	return slices.DeleteFunc(slices.Clone(allOperators), func(operator int) bool { return slices.Contains(operators, operator) })
}

func (c *Cluster) getDataPath(operator int, names ...string) string {
	return filepath.Join(c.GetOperatorDirectory(operator), operatordir.DataName, filepath.Join(names...))
}

// sleepUntilCutoff returns at the cutoff of round plus offset.
func (c *Cluster) sleepUntilCutoff(round uint64, offset time.Duration) {
	time.Sleep(time.Until(c.Network.Cutoff(round).Add(offset)))
}

// waitForMatchingRound returns the first round from the open one on that operator
// serves and isMatch accepts.
func (c *Cluster) waitForMatchingRound(operator int, isMatch func(*wire.Round) bool) (round *wire.Round) {
	c.T.Helper()
	number := c.Client.GetOpenRound()
	c.WaitUntil(func() error {
		if round = c.WaitForRound(operator, number); isMatch(round) {
			return nil
		}
		number++
		return fmt.Errorf("no match: round %d has %d inputs and shufflers %v", round.Round, round.InputCount, round.Shufflers)
	})
	return round
}

// waitForMixedRound waits for a round that closes after the call and that operator decrypts.
func (c *Cluster) waitForMixedRound(operator int) *wire.Round {
	c.T.Helper()
	return c.waitForMatchingRound(operator, func(round *wire.Round) bool { return len(round.Shufflers) > 0 })
}

// waitForFullCascade waits for a round that closes after the call and that every operator shuffles.
func (c *Cluster) waitForFullCascade() *wire.Round {
	c.T.Helper()
	return c.waitForMatchingRound(1, func(round *wire.Round) bool { return len(round.Shufflers) == OperatorCount })
}

func (c *Cluster) checkShufflers(round *wire.Round, expected []int) {
	c.T.Helper()
	if !slices.Equal(slices.Sorted(slices.Values(round.Shufflers)), expected) {
		c.T.Errorf("round %d has shufflers %v, expected %v", round.Round, round.Shufflers, expected)
	}
}

func (c *Cluster) waitForState(expected wire.State, operators ...int) {
	c.T.Helper()
	for _, operator := range operators {
		c.WaitUntil(func() error {
			status, err := c.Client.GetOperator(operator).GetStatus(c.T.Context())
			if err == nil && status.State != expected {
				err = fmt.Errorf("operator %d is %s, expected %s", operator, status.State, expected)
			}
			return err
		})
	}
}

// trackedSubmission is a submission that a test sends itself, and its record for Load.Finish.
type trackedSubmission struct {
	*protocol.Submission
	record loadgen.SubmissionRecord
}

func (c *Cluster) encryptSubmission(label uint64) trackedSubmission {
	return c.encryptSubmissions(label, 1)[0]
}

func (c *Cluster) encryptSubmissions(label uint64, count int) (tracked []trackedSubmission) {
	payloads := testnet.GeneratePayloads(count)
	submissions, err := c.Client.Encrypt(label, payloads, c.IssuerKey)
	c.RequireSuccess(err)
	for i, submission := range submissions {
		tracked = append(tracked, trackedSubmission{submission, loadgen.SubmissionRecord{
			ID: submission.ID(c.Network.ID), PayloadHash: sha256.Sum256(payloads[i][:]), Outcome: loadgen.OutcomeReceipt,
		}})
	}
	return tracked
}

// recordReceipts returns a request in which each of submissions got a receipt.
func recordReceipts(submissions ...trackedSubmission) (request loadgen.RequestRecord) {
	for _, submission := range submissions {
		request.Submissions = append(request.Submissions, submission.record)
	}
	return request
}

// obtainReceipt sends new submissions to operator until one gets a receipt in the
// first half of its round.
func (c *Cluster) obtainReceipt(operator int) (submission trackedSubmission) {
	c.T.Helper()
	c.WaitUntil(func() error {
		halfRound := c.Network.RoundDuration / 2
		label := c.Network.OpenRound(time.Now().Add(halfRound))
		submission = c.encryptSubmission(label)
		_, err := c.Client.GetOperator(operator).Submit(c.T.Context(), submission.Submission)
		if err == nil && time.Until(c.Network.Cutoff(label)) < halfRound {
			err = fmt.Errorf("the receipt with label %d is late", label)
		}
		return err
	})
	return submission
}

// response is a completely read HTTP response.
type response struct {
	*http.Response
	body []byte
	code wire.Code // Empty unless body is a problem document.
}

func (c *Cluster) readResponse(raw *http.Response, err error) response {
	c.T.Helper()
	c.RequireSuccess(err)
	defer raw.Body.Close()
	body, err := io.ReadAll(raw.Body)
	c.RequireSuccess(err)
	var problem wire.Problem
	if raw.StatusCode != http.StatusOK {
		c.RequireSuccess(json.Unmarshal(body, &problem))
	}
	return response{raw, body, problem.Code}
}

func (c *Cluster) getPath(operator int, pathFormat string, arguments ...any) response {
	c.T.Helper()
	return c.readResponse(httpClient.Get(c.FormatURL(operator, pathFormat, arguments...)))
}

func (c *Cluster) postSubmission(operator int, submission trackedSubmission) response {
	c.T.Helper()
	return c.readResponse(httpClient.Post(c.FormatURL(operator, "/v1/submissions"), "application/octet-stream", bytes.NewReader(submission.Submission[:])))
}

// postNewSubmission posts submissions with the open label until one arrives before it expires.
func (c *Cluster) postNewSubmission(operator int) (answer response) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if answer = c.postSubmission(operator, c.encryptSubmission(c.Client.GetOpenRound())); answer.code == wire.CodeExpired {
			return fmt.Errorf("operator %d answers %s", operator, answer.body)
		}
		return nil
	})
	return answer
}

// checkRefusal also checks that Retry-After is present exactly if code is retryable.
func (c *Cluster) checkRefusal(actual response, status int, code wire.Code) {
	c.T.Helper()
	retrySeconds, _ := strconv.Atoi(actual.Header.Get("Retry-After"))
	if actual.StatusCode != status || actual.code != code || (retrySeconds > 0) != code.IsRetryable() {
		c.T.Errorf("%s: status %d, code %q and Retry-After %d, expected %d and %q", actual.Request.URL, actual.StatusCode, actual.code, retrySeconds, status, code)
	}
}

// checkNoQuorum waits until operators have no quorum, and checks that they refuse a submission.
func (c *Cluster) checkNoQuorum(operators ...int) {
	c.T.Helper()
	c.waitForState(wire.StateNoQuorum, operators...)
	for _, operator := range operators {
		c.checkRefusal(c.postNewSubmission(operator), http.StatusServiceUnavailable, wire.CodeNoQuorum)
	}
}

// readMetrics returns the samples of operator by name and labels.
func (c *Cluster) readMetrics(operator int) map[string]float64 {
	samples := map[string]float64{}
	for line := range strings.Lines(string(c.getAdminPath(operator, "/metrics"))) {
		if fields := strings.Fields(line); len(fields) == 2 {
			samples[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
		}
	}
	return samples
}

func (c *Cluster) getAdminPath(operator int, path string) []byte {
	directory, err := operatordir.Open(c.GetOperatorDirectory(operator))
	c.RequireSuccess(err)
	return c.readResponse(httpClient.Get("http://" + directory.Config.AdminListen + path)).body
}
