package main

import (
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
)

const accessToken = "EXAMPLETOKEN"

func startMirrorServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// limitRate refuses the requests above 50 a second with status and a Retry-After header.
func limitRate(files http.Handler, status int, getRetryAfter func() string) http.HandlerFunc {
	limiter := rate.NewLimiter(50, 12)
	return func(writer http.ResponseWriter, request *http.Request) {
		if limiter.Allow() {
			files.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Retry-After", getRetryAfter())
		writer.WriteHeader(status)
	}
}

// alternateReplicas is a round-robin load balancer.
func alternateReplicas(replicas ...http.Handler) http.HandlerFunc {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request) {
		replicas[int(requestCount.Add(1))%len(replicas)].ServeHTTP(writer, request)
	}
}

func TestMirrorsAreReadAsTheyBehave(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 3))
	round, directory, otherDirectory := cluster.PublishRound(), t.TempDir(), t.TempDir()
	s.runCommand("", "mirror --to 1 --out", directory).expectExit(0)
	otherRound := round.Clone()
	otherRound.RunCascade(testnet.ListOperators(3))
	otherRound.Header.Signatures = cluster.SignAs([]int{2, 3}, otherRound.Header.Statement())
	os.CopyFS(wire.FormatRoundLocation(otherDirectory, 1), otherRound.Publish())
	pruneRoundsBefore(cluster, 2)
	files := http.FileServer(http.Dir(directory))
	storageURL := startMirrorServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Referer() != "" {
			t.Errorf("the redirect passed on %s", request.Referer())
		}
		files.ServeHTTP(writer, request)
	})
	for name, handler := range map[string]http.HandlerFunc{
		"429 with seconds": limitRate(files, 429, func() string { return "1" }),
		"503 with a date": limitRate(files, 503, func() string {
			return time.Now().Add(time.Second).UTC().Format(http.TimeFormat)
		}),
		"503 alone": limitRate(files, 503, func() string { return "" }),
		"redirect": func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, storageURL+request.URL.Path, http.StatusTemporaryRedirect)
		},
		"compression without ranges or lengths": func(writer http.ResponseWriter, request *http.Request) {
			content, _ := os.ReadFile(directory + request.URL.Path)
			writer.Header().Set("Content-Encoding", "gzip")
			writer.(http.Flusher).Flush()
			compressor := gzip.NewWriter(writer)
			compressor.Write(content)
			compressor.Close()
		},
		"two transcripts": alternateReplicas(files, http.FileServer(http.Dir(otherDirectory))),
		"lagging replica": alternateReplicas(files, http.NotFoundHandler()),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			url := startMirrorServer(t, func(writer http.ResponseWriter, request *http.Request) {
				_, password, _ := request.BasicAuth()
				if password != accessToken || request.URL.RawQuery != "sig="+accessToken {
					t.Errorf("the request for %s lacks its credentials", request.URL)
				}
				handler(writer, request)
			})
			url = strings.Replace(url, "://", "://user:"+accessToken+"@", 1) + "/?sig=" + accessToken
			s := &userSession{t: t, networkPath: s.networkPath}
			s.runCommand("", "verify --round 1 --mirror", url).expectExit(0, "Round 1 verified")
			source := client.New(cluster.Network.Network, client.Options{Mirror: url})
			defer source.Close()
			if outputs, err := source.GetVerifiedOutputs(t.Context(), round.Header.Header); len(outputs) != 3 {
				t.Errorf("%d outputs with error %v, expected 3", len(outputs), err)
			}
			if err := source.CheckMirroredRound(t.Context(), 1); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestMirrorMayAnswer403ForAMissingFile(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.StartSuccessor(t)
	directory := t.TempDir()
	s.runCommand("", "mirror --to 5 --out", directory).expectExit(0)
	url := startMirrorServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, err := os.Stat(directory + request.URL.Path); err != nil {
			writer.WriteHeader(http.StatusForbidden)
		} else {
			http.ServeFile(writer, request, directory+request.URL.Path)
		}
	})
	s.runCommand("", "verify --from 1 --mirror", url).expectExit(0, "Round 5 verified")
	for _, flags := range []string{"--round 6", "--round 6 --json"} {
		result := s.runCommand("", "verify "+flags+" --mirror", url+"?sig="+accessToken)
		if result.expectExit(exitFailure, "HTTP 403"); strings.Contains(fmt.Sprint(result), accessToken) {
			t.Errorf("the output has the access token: %v", result)
		}
	}
}

func TestUnusableMirrorURLIsNotTakenForADirectory(t *testing.T) {
	t.Parallel()
	_, s := startMockNetwork(t)
	for _, url := range []string{"objects://127.0.0.1/main", "https:/mirror", "http://user:a/b@127.0.0.1", "s3:bucket"} {
		s.runCommand("", "verify --round 1 --mirror", url).expectExit(exitUsage, "expected")
		s.runCommand("", "mirror --to 1 --out", url).expectExit(exitUsage, "expected")
	}
	s.runCommand("", "mirror --to 1 --out", "http://127.0.0.1/main").expectExit(exitUsage, "expected a directory")
}
