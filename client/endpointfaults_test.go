package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"reflect"
	"regexp"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

var hexValuePattern, yearPattern = regexp.MustCompile(`"[0-9a-f]{64}`), regexp.MustCompile(`"20(\d\d-\d\d-)`)

// alterAnswer changes the first digit of every hash and signature, the year of every time, and the last bit of a binary file.
func alterAnswer(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
	apitest.RewriteBody(request.URL.Path, func(body []byte) []byte {
		if !bytes.HasPrefix(body, []byte(`{"`)) {
			return flipLastBit(body)
		}
		return hexValuePattern.ReplaceAllFunc(yearPattern.ReplaceAll(body, []byte(`"21$1`)), func(value []byte) []byte {
			digit := byte('0')
			if value[1] == digit {
				digit = '1'
			}
			return append([]byte{'"', digit}, value[2:]...)
		})
	})(writer, request, honest)
}

func answerWithProblem(code wire.Code) apitest.Interceptor {
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { writeProblem(writer, code) }
}

func trickleAnswer(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
	for chunk := make([]byte, 500); getError(trickleReader{request.Context()}.Read(chunk)) == nil; http.NewResponseController(writer).Flush() {
		writer.Write(chunk)
	}
}

func TestEveryRequestWithstandsEveryFaultOfAMinority(t *testing.T) {
	t.Parallel()
	foreign := apitest.Start(t, 5)
	publishSubmissions(foreign, 1, 2)
	foreign.PublishRound()
	proxy := httputil.NewSingleHostReverseProxy(requireValue(url.Parse(foreign.Servers[0].URL)))
	proxy.ErrorLog = log.New(io.Discard, "", 0) // It would log each cancelled request.
	forwardToForeign := func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		proxy.ServeHTTP(writer, request)
	}
	oversizedBody := bytes.Repeat([]byte(" "), 17<<20)
	answerWithBody := func(body []byte) apitest.Interceptor {
		return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { writer.Write(body) }
	}
	for name, fault := range map[string]struct {
		intercept apitest.Interceptor
		// isDetectable says that every request fails soon if all operators have the fault.
		isDetectable bool
	}{
		"refused connections":       {apitest.DropConnection, true},
		"switched off":              {apitest.HoldRequest, false},
		"trickle":                   {trickleAnswer, false},
		"oversized bodies":          {answerWithBody(oversizedBody), false},
		"documents of another type": {answerWithBody([]byte("[null]")), true},
		"altered answers":           {alterAnswer, true},
		"another network":           {forwardToForeign, true},
		"not_found":                 {answerWithProblem(wire.CodeNotFound), false},
		"pruned":                    {answerWithProblem(wire.CodePruned), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sendAll, clusters := prepareAllRequests(t)
			expected := sendAll()
			for _, cluster := range clusters {
				cluster.SetFaults(apitest.Faults{Intercept: fault.intercept}, 1, 2)
			}
			for request, actual := range sendAll() {
				if expected[request].err != nil || !reflect.DeepEqual(actual, expected[request]) {
					t.Errorf("%s beside two faulty operators: %v and error %v, expected %v and error %v", request, actual.value, actual.err, expected[request].value, expected[request].err)
				}
			}
			if !fault.isDetectable {
				return
			}
			for _, cluster := range clusters {
				cluster.SetFaults(apitest.Faults{Intercept: fault.intercept})
			}
			for request, actual := range sendAll() {
				// No proof exists for an ID that is pending in the successor, so a false claim of that status cannot be detected.
				if (actual.err == nil && request != "Lookup in the predecessor") || errors.Is(actual.err, errRequestHangs) {
					t.Errorf("%s with only faulty operators: %+v, expected an error", request, actual)
				}
			}
		})
	}
}

var errRequestHangs = errors.New("the request has not ended")

type requestResult struct {
	value any
	err   error
}

// prepareAllRequests starts a network that has ended and its successor. sendAll sends each kind of request with a new client.
func prepareAllRequests(t *testing.T) (sendAll func() map[string]requestResult, clusters []*apitest.Cluster) {
	cluster := apitest.Start(t, 5)
	id := addSubmission(cluster, 1)
	header := cluster.PublishRound(protocol.Amendment{MaxRoundSize: 1000}).Header.Header
	successor := cluster.StartSuccessor(t)
	submissions := successor.GenerateSubmissions(1, 3)
	getRoundHash := func(round *wire.Round, err error) (any, error) {
		if err != nil {
			return nil, err
		}
		return round.HeaderHash, nil
	}
	lookUp := func(id protocol.SubmissionID) func(context.Context, *client.Client) (any, error) {
		return func(ctx context.Context, c *client.Client) (any, error) {
			result, err := c.Lookup(ctx, id)
			return result.Status, err
		}
	}
	requests := map[*apitest.Cluster]map[string]func(context.Context, *client.Client) (any, error){
		successor: {
			"Submit": func(ctx context.Context, c *client.Client) (any, error) {
				return nil, getError(c.Submit(ctx, submissions[0]))
			},
			"SubmitAll": func(ctx context.Context, c *client.Client) (any, error) {
				return nil, c.SubmitAll(ctx, submissions[1:])[1].Err
			},
			"Lookup in the predecessor": lookUp(id),
		},
		cluster: {
			"GetRound":       func(ctx context.Context, c *client.Client) (any, error) { return getRoundHash(c.GetRound(ctx, 1)) },
			"GetLatestRound": func(ctx context.Context, c *client.Client) (any, error) { return getRoundHash(c.GetLatestRound(ctx)) },
			"GetOutputs":     func(ctx context.Context, c *client.Client) (any, error) { return c.GetOutputs(ctx, header) },
			"GetInputIDs":    func(ctx context.Context, c *client.Client) (any, error) { return c.GetInputIDs(ctx, header) },
			"Lookup":         lookUp(id),
			"LookupInNetwork of another ID": func(ctx context.Context, c *client.Client) (any, error) {
				results, err := c.LookupInNetwork(ctx, []protocol.SubmissionID{{Label: 1}}, false)
				return len(results) == 1 && results[0].Status == wire.StatusExpired, err
			},
			"CompareRound": func(ctx context.Context, c *client.Client) (any, error) {
				round, _, err := c.CompareRound(ctx, 1)
				return getRoundHash(round, err)
			},
			"FindOpenNetwork": func(ctx context.Context, c *client.Client) (any, error) {
				open, err := c.FindOpenNetwork(ctx)
				if err != nil {
					return nil, err
				}
				return []any{open.Network().Fingerprint(), open.GetOpenRound()}, nil
			},
			"VerifyRound": func(ctx context.Context, c *client.Client) (any, error) {
				transcript, err := c.Transcripts().VerifyRound(ctx, header, client.ExportOptions{})
				if err != nil {
					return nil, err
				}
				defer transcript.Close()
				return fs.ReadFile(transcript, protocol.OutputsFile)
			},
		},
	}
	return func() map[string]requestResult {
		ctx, cancel := context.WithTimeoutCause(t.Context(), 2*time.Minute, errRequestHangs)
		defer cancel()
		var running sync.WaitGroup
		var mutex sync.Mutex
		results := map[string]requestResult{}
		for target, targetRequests := range requests {
			for name, sendRequest := range targetRequests {
				running.Go(func() {
					value, err := sendRequest(ctx, newClient(t, target, client.Options{RetryTimeout: time.Millisecond}))
					mutex.Lock()
					defer mutex.Unlock()
					results[name] = requestResult{value, errors.Join(err, context.Cause(ctx))}
				})
			}
		}
		running.Wait()
		return results
	}, []*apitest.Cluster{cluster, successor}
}
