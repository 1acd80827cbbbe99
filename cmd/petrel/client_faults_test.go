package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// startProxies puts intercept in front of every operator, and returns a session that uses the proxies.
func (s *userSession) startProxies(network *protocol.Network, intercept apitest.Interceptor) (proxied *userSession, proxyURL string) {
	text := string(network.Encode())
	for _, operator := range network.Operators {
		upstream := httputil.NewSingleHostReverseProxy(cryptotest.Must(url.Parse(operator.APIURL)))
		upstream.ErrorLog = log.New(io.Discard, "", 0)
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, upstream) }))
		s.t.Cleanup(proxy.Close)
		text, proxyURL = strings.Replace(text, operator.APIURL, proxy.URL, 1), proxy.URL
	}
	return &userSession{s.t, s.writeFile(text), s.issuerKeyPath, s.statePath}, proxyURL
}

func encryptRandomPayloads(sender *client.Client, issuerKey ed25519.PrivateKey, count int) []*protocol.Submission {
	return cryptotest.Must(sender.Encrypt(sender.GetOpenRound(), testnet.GeneratePayloads(count), issuerKey))
}

// expectOutputCount waits until no submission sent so far can be published, and counts all outputs.
func expectOutputCount(t *testing.T, reader *client.Client, expectedCount int) {
	t.Helper()
	outputCount := 0
	for index := range reader.GetOpenRound() + 1 {
		outputCount += cryptotest.Must(reader.WaitForRound(t.Context(), index+1)).InputCount
	}
	if outputCount != expectedCount {
		t.Errorf("%d outputs, expected %d", outputCount, expectedCount)
	}
}

func TestOperatorsRefuseRelatedCopies(t *testing.T) {
	t.Parallel()
	cluster, s := startOperatorProcesses(t, 3, 8*time.Second)
	sender := client.New(cluster.Network, client.Options{})
	receipt := decodeJSONLines[receiptLine](t, s.runCommand("", "submit --random 1 --wait KEY STATE").expectExit(0))[0]
	transcript := t.TempDir()
	cryptotest.Must(sender.Export(t.Context(), receipt.PublishedRound, transcript, client.ExportOptions{}))
	shuffledRow := cryptotest.ConvertToRows(cryptotest.Must(os.ReadFile(filepath.Join(transcript, roundrecord.ListFile))))
	bases, otherNetwork := cryptotest.Must(roundrecord.DeriveCommittee(cluster.Network)).GetPublicKey().GetBases(), testnet.New(3)

	originals := encryptRandomPayloads(sender, cluster.IssuerKey, 2)
	// points holds the ten points of the ciphertext and then the three of the proof.
	const pointsOffset, pointsSize = 9, 13 * 32
	var related []*protocol.Submission
	for name, alter := range map[string]func(submission *protocol.Submission, points []byte){
		"re-randomized": func(_ *protocol.Submission, points []byte) {
			for i, base := range append(bases[:], prooftest.EncryptionGenerator) {
				cryptotest.AddToPoint(points[32*i:], base)
			}
		},
		"scaled": func(_ *protocol.Submission, points []byte) {
			for i, point := range cryptotest.Must(batch.DecodePoints(points)) {
				cryptotest.AddToPoint(points[32*i:], point)
			}
		},
		"spliced": func(_ *protocol.Submission, points []byte) { copy(points[160:], originals[1].Ciphertext()[160:]) },
		"columns reordered": func(_ *protocol.Submission, points []byte) {
			copy(points[32:], slices.Concat(points[64:96], points[32:64]))
		},
		"lifted from a shuffle": func(_ *protocol.Submission, points []byte) { copy(points, shuffledRow) },
		"same ID, other proof":  func(_ *protocol.Submission, points []byte) { copy(points[pointsSize-32:], points) },
		"relabelled": func(submission *protocol.Submission, _ []byte) {
			other := cryptotest.Must(sender.Encrypt(submission.Label()+1, testnet.GeneratePayloads(1), nil))[0]
			copy(submission[pointsOffset:], other[pointsOffset:])
		},
		"from another network": func(submission *protocol.Submission, _ []byte) {
			*submission = *otherNetwork.GenerateSubmissions(submission.Label(), 1)[0]
		},
	} {
		submission := new(*originals[0])
		alter(submission, submission[pointsOffset:][:pointsSize])
		submission.Authorize(cluster.Network.ID, cluster.IssuerKey)
		if _, err := sender.Submit(t.Context(), submission); client.GetProblemCode(err) != wire.CodeInvalidSubmission {
			t.Errorf("%s: error %v, expected %s", name, err, wire.CodeInvalidSubmission)
		}
		related = append(related, submission)
	}

	// The invalid copies came first. Now they race with exact copies at every entry.
	var requests sync.WaitGroup
	for _, operator := range cluster.Network.Operators {
		for _, submission := range slices.Concat(related, slices.Repeat(originals[:1], 8)) {
			requests.Go(func() {
				if _, err := sender.GetOperator(operator.Index).Submit(t.Context(), submission); (err == nil) != (submission == originals[0]) {
					t.Errorf("operator %d returned error %v, expected a receipt only for the original", operator.Index, err)
				}
			})
		}
	}
	requests.Wait()
	expectOutputCount(t, sender, 2)
}

func TestKilledSubmitPublishesOnceOnOperators(t *testing.T) {
	t.Parallel()
	cluster, s := startOperatorProcesses(t, 3, 8*time.Second)
	var hasReceipts atomic.Bool
	lossy, _ := s.startProxies(cluster.Network, func(writer http.ResponseWriter, request *http.Request, operator http.Handler) {
		if request.Method != http.MethodPost {
			operator.ServeHTTP(writer, request)
			return
		}
		request.Header.Del("Accept-Encoding")
		reply := httptest.NewRecorder()
		if operator.ServeHTTP(reply, request); strings.Contains(reply.Body.String(), `"receipt"`) {
			hasReceipts.Store(true)
		}
		<-request.Context().Done()
	})
	payloads := generatePayloadLines(3)
	process := startProcess(t, lossy.listArguments("submit KEY STATE", s.writeFile(payloads))...)
	process.WaitUntil("a lost reply", hasReceipts.Load)
	process.Kill()
	s.runCommand(payloads, "submit KEY STATE").expectExit(0, "Resumed")
	expectOutputCount(t, client.New(cluster.Network, client.Options{}), 3)
}

func TestClientRefusesWhatAProxyAlters(t *testing.T) {
	t.Parallel()
	cluster, s := startOperatorProcesses(t, 3, 8*time.Second)
	receipt := s.runCommand("", "submit --random 1 --wait KEY STATE").expectExit(0)
	submit, outputs := "submit --random 1 --again KEY STATE", fmt.Sprint("outputs --round ", decodeJSONLines[receiptLine](t, receipt)[0].PublishedRound)
	for _, test := range []struct {
		commandLine, expectedText string
		intercept                 apitest.Interceptor
	}{
		{submit, "for another submission", apitest.RewriteBody("/v1/submissions/batch", func([]byte) []byte {
			return fmt.Appendf(nil, `{"results":[{"receipt":%s}]}`, receipt)
		})},
		{outputs, "does not match its hash in the manifest", apitest.RewriteBody("/v1/rounds/*/transcript/"+protocol.OutputsFile, func(body []byte) []byte {
			return bytes.Repeat([]byte{1}, len(body))
		})},
		{outputs + " --signatures-only", "does not match the Merkle root", apitest.RewriteBody("/v1/rounds/*/outputs", func(body []byte) []byte {
			return bytes.Repeat([]byte{1}, len(body))
		})},
		{submit, "redirects are not followed", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			http.Redirect(writer, request, cluster.Network.Operators[0].APIURL+request.URL.Path, http.StatusTemporaryRedirect)
		}},
		{submit, "HTML page", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { io.WriteString(writer, "<html>") }},
	} {
		proxied, _ := s.startProxies(cluster.Network, test.intercept)
		proxied.runCommand("", test.commandLine).expectExit(exitFailure, test.expectedText)
	}
	_, proxyURL := s.startProxies(cluster.Network, apitest.RewriteBody("/v1/network", func([]byte) []byte { return testnet.New(3).Encode() }))
	if _, err := client.FetchNetwork(t.Context(), proxyURL+"/v1/network", cluster.Network.ID); !errors.Is(err, protocol.ErrWrongNetwork) {
		t.Errorf("error %v for a false network file, expected %v", err, protocol.ErrWrongNetwork)
	}
}

// The flood and the valid submissions come from one address, as behind a proxy, and go to one entry.
func TestFloodedOperatorServesValidSubmissions(t *testing.T) {
	t.Parallel()
	const validCount = 10
	cluster, _ := startOperatorProcesses(t, 3, 8*time.Second)
	sender := client.New(cluster.Network, client.Options{})
	entry := sender.GetOperator(1)
	ctx, stopFlood := context.WithCancel(t.Context())
	var started, flooders sync.WaitGroup
	for index, original := range encryptRandomPayloads(sender, cluster.IssuerKey, 4) {
		started.Add(1)
		markStarted, isInvalid := sync.OnceFunc(started.Done), index > 0
		flooders.Go(func() {
			for ; ctx.Err() == nil; markStarted() {
				flood := slices.Repeat([]*protocol.Submission{original}, wire.MaxBatchCount)
				for i := range flood {
					if isInvalid { // New bytes in the signature defeat the cache of verdicts.
						flood[i] = new(*original)
						rand.Read(flood[i][protocol.SubmissionSize-32:][:16])
					}
				}
				entry.SubmitBatch(ctx, flood)
			}
		})
	}
	started.Wait()
	for range validCount {
		if _, err := entry.Submit(t.Context(), encryptRandomPayloads(sender, cluster.IssuerKey, 1)[0]); err != nil {
			t.Errorf("a valid submission failed during the flood: %v", err)
		}
	}
	stopFlood()
	flooders.Wait()
	expectOutputCount(t, sender, validCount+1)
}
