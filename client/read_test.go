package client_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

var errStopFollowing = errors.New("stop following")

func publishSubmissions(cluster *apitest.Cluster, label uint64, count int) *testnet.Transcript {
	cluster.AddSubmissions(cluster.GenerateSubmissions(label, count))
	return cluster.PublishRound()
}

func flipLastBit(body []byte) []byte {
	if len(body) > 0 {
		body[len(body)-1] ^= 1
	}
	return body
}

// callOnLongPoll returns faults that call action once, at the first long poll for path.
func callOnLongPoll(path string, action func()) apitest.Faults {
	action = sync.OnceFunc(action)
	return apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path == path && request.URL.Query().Has("wait") {
			go action()
		}
		honest.ServeHTTP(writer, request)
	}}
}

func TestFalseNetworkFileIsRefused(t *testing.T) {
	cluster := apitest.Start(t, 3)
	url := cluster.Servers[0].URL + "/v1/network"
	if network := requireValue(client.FetchNetwork(t.Context(), url, cluster.ID)); network.ID != cluster.ID {
		t.Errorf("network %s", network.ID)
	}
	impostor := testnet.New(3)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/network", func([]byte) []byte { return impostor.Encode() })})
	_, err := client.FetchNetwork(t.Context(), url, cluster.ID)
	expectError(t, err, protocol.ErrWrongNetwork, impostor.ID.String())
	relabelled := bytes.Replace(impostor.Encode(), []byte(impostor.ID.String()), []byte(cluster.ID.String()), 1)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/network", func([]byte) []byte { return relabelled })})
	_, err = client.FetchNetwork(t.Context(), url, cluster.ID)
	expectError(t, err, client.ErrInvalidResponse, "network_id")
}

func TestAlteredHeadersAndOutputsAreRefused(t *testing.T) {
	cluster := apitest.Start(t, 3)
	transcript, next := publishSubmissions(cluster, 1, 3), cluster.PublishRound()
	alterOutputs := func(alter func([]byte) []byte) apitest.Interceptor {
		return apitest.RewriteBody("/v1/rounds/1/outputs", alter)
	}
	for _, test := range []struct {
		expectedText string
		intercept    apitest.Interceptor
	}{
		{"Merkle root", alterOutputs(flipLastBit)},
		{"Merkle root", alterOutputs(func(body []byte) []byte { return body[256:] })},
		{"Merkle root", alterOutputs(func(body []byte) []byte { return slices.Concat(body[256:], body[:256]) })},
		{"exceeds 768 bytes", alterOutputs(func(body []byte) []byte { return append(body, body[:256]...) })},
		{"expected round 1", rewriteDocument("/v1/rounds/1", func(round *wire.Round) { round.SignedHeader = next.Header })},
		{"invalid signature", rewriteDocument("/v1/rounds/1", func(round *wire.Round) {
			round.OutputRoot[0] ^= 1
			round.HeaderHash = round.Hash()
		})},
	} {
		c := newClient(t, cluster, client.Options{})
		readOutputs := func() ([][]byte, error) {
			round, err := c.GetRound(t.Context(), 1)
			if err != nil {
				return nil, err
			}
			return c.GetOutputs(t.Context(), round.Header)
		}
		cluster.SetFaults(apitest.Faults{Intercept: test.intercept})
		_, err := readOutputs()
		expectError(t, err, client.ErrInvalidResponse, test.expectedText)
		cluster.SetFaults(apitest.Faults{}, 3)
		if !bytes.Equal(slices.Concat(requireValue(readOutputs())...), transcript.Files[protocol.OutputsFile]) {
			t.Error("the outputs differ from the transcript")
		}
	}
}

func TestFalseExpiryIsRefused(t *testing.T) {
	cluster := apitest.Start(t, 3)
	first := publishSubmissions(cluster, 1, 2)
	id := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 3))[0].SubmissionID
	second, third := cluster.PublishRound(), cluster.PublishRound()
	for expectedText, proof := range map[string]*protocol.LookupProof{
		"has no proof":        nil,
		"neither publication": {Rounds: []protocol.RoundProof{first.ProveID(id)}},
		"nor expiry":          {Rounds: []protocol.RoundProof{first.ProveID(id), third.ProveID(id)}},
		"not adjacent":        {Rounds: []protocol.RoundProof{first.ProveID(id), {Header: second.Header}}},
	} {
		c := newClient(t, cluster, client.Options{})
		cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/submissions/*", func(lookup *wire.Lookup) {
			*lookup = wire.Lookup{SubmissionID: id, Status: wire.StatusExpired, Proof: proof}
		})})
		_, err := c.Lookup(t.Context(), id)
		expectError(t, err, client.ErrInvalidResponse, expectedText)
		cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/submissions/*", func(lookup *wire.Lookup) { lookup.Status = wire.StatusUnknown })}, 1)
		cluster.SetFaults(apitest.Faults{}, 3)
		if lookup := requireValue(c.Lookup(t.Context(), id)); lookup.Status != wire.StatusPublished || lookup.Round != 2 {
			t.Errorf("%s in round %d, expected published in round 2", lookup.Status, lookup.Round)
		}
	}
}

func TestLookupByProofsAndByListsAgree(t *testing.T) {
	cluster := apitest.Start(t, 3)
	c := newClient(t, cluster, client.Options{})
	addID := func(label uint64) protocol.SubmissionID {
		return cluster.AddSubmissions(cluster.GenerateSubmissions(label, 2))[0].SubmissionID
	}
	expected := []wire.Lookup{{SubmissionID: addID(1), Status: wire.StatusPublished, Round: 1}}
	cluster.PublishRound(protocol.Amendment{FinalRound: 9})
	expected = append(expected, wire.Lookup{SubmissionID: addID(1), Status: wire.StatusPublished, Round: 2})
	cluster.PublishRound()
	expected = append(expected,
		wire.Lookup{SubmissionID: addID(2), Status: wire.StatusPending},
		wire.Lookup{SubmissionID: protocol.SubmissionID{Label: 2}, Status: wire.StatusPending},
		wire.Lookup{SubmissionID: protocol.SubmissionID{Label: 1}, Status: wire.StatusExpired},
		wire.Lookup{SubmissionID: protocol.SubmissionID{Label: 10}, Status: wire.StatusExpired})
	checkLookups := func(lookUp func(context.Context, []protocol.SubmissionID) ([]client.LookupResult, error), repeatCount int) {
		t.Helper()
		var ids []protocol.SubmissionID
		for _, lookup := range slices.Repeat(expected, repeatCount) {
			ids = append(ids, lookup.SubmissionID)
		}
		for i, lookup := range requireValue(lookUp(t.Context(), ids)) {
			if lookup.Proof = nil; lookup.Lookup != expected[i%len(expected)] {
				t.Fatalf("lookup %d is %+v, expected %+v", i, lookup, expected[i%len(expected)])
			}
		}
	}
	if checkLookups(c.LookupAll, 100); cluster.Servers[0].RequestCount.Load() > 20 {
		t.Errorf("%d requests for 600 IDs, expected a few", cluster.Servers[0].RequestCount.Load())
	}
	checkLookups(c.LookupAll, 1)
	cluster.SetFaults(callOnLongPoll("/v1/rounds/3", func() { cluster.PublishRound() }))
	expected[2].Status, expected[2].Round, expected[3].Status = wire.StatusPublished, 3, wire.StatusExpired
	checkLookups(c.WaitForPublication, 1)
}

func TestLookupNeverExpiresASubmissionOfTheSuccessor(t *testing.T) {
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(7))
	beforeClosing := cluster.PublishRound()
	successor := cluster.StartSuccessor(t)
	sent, unsent := successor.AddSubmissions(successor.GenerateSubmissions(1, 2))[0].SubmissionID, protocol.SubmissionID{Label: 1}
	checkStatus := func(id protocol.SubmissionID, status wire.SubmissionStatus, networkID protocol.Hash) {
		t.Helper()
		if result := requireValue(newClient(t, cluster, client.Options{}).Lookup(t.Context(), id)); result.Status != status || result.NetworkID != networkID {
			t.Errorf("%s is %s in network %s, expected %s in %s", id, result.Status, result.NetworkID, status, networkID)
		}
	}
	checkStatus(sent, wire.StatusPending, successor.ID)
	checkStatus(protocol.SubmissionID{Label: 3}, wire.StatusPending, successor.ID)
	if results := requireValue(newClient(t, cluster, client.Options{}).LookupInNetwork(t.Context(), []protocol.SubmissionID{{Label: 3}}, false)); results[0].Status != wire.StatusExpired {
		t.Errorf("status %s in the old network alone, expected expired", results[0].Status)
	}
	successor.PublishRound()
	checkStatus(sent, wire.StatusPublished, successor.ID)
	checkStatus(unsent, wire.StatusPending, successor.ID)
	successor.PublishRound()
	checkStatus(unsent, wire.StatusExpired, successor.ID)

	// The only operator that is left hides the closing amendment.
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/amendments", func(document *wire.Amendments) {
		*document = wire.Amendments{Header: &beforeClosing.Header}
	})}, 1)
	_, err := newClient(t, cluster, client.Options{}).Lookup(t.Context(), sent)
	expectError(t, err, client.ErrUnreachable, "cannot rule out publication by a successor")
}

// collectOutputIDs follows from start until it has count outputs or following ends.
func collectOutputIDs(t *testing.T, c *client.Client, start client.OutputID, count int) (ids []client.OutputID, err error) {
	err = c.FollowOutputs(t.Context(), start, func(outputs []client.Output) error {
		for _, output := range outputs {
			ids = append(ids, output.OutputID)
		}
		if len(ids) >= count {
			return errStopFollowing
		}
		return nil
	})
	return ids, err
}

func newOutputID(cluster *apitest.Cluster, round uint64, index int) client.OutputID {
	return client.OutputID{NetworkID: cluster.ID, Round: round, Index: index}
}

func TestFollowResumesInOrderAcrossOutage(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 5, apitest.WithOpenRound(4))
	publishSubmissions(cluster, 1, 3)
	cluster.PublishRound()
	cluster.SetFaults(callOnLongPoll("/v1/rounds/3", func() {
		cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
		publishSubmissions(cluster, 3, 2)
	}))
	var retryCause error
	c := newClient(t, cluster, client.Options{HedgeDelay: 10 * time.Millisecond, AllowMissingHeaderHash: true, OnRetry: func(err error) {
		retryCause = err
		cluster.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest}, 1)
		cluster.SetFaults(apitest.Faults{}, 3, 4, 5)
	}})
	ids, err := collectOutputIDs(t, c, newOutputID(cluster, 1, 1).Next(), 3)
	expectError(t, retryCause, client.ErrUnreachable, "")
	if expected := []client.OutputID{newOutputID(cluster, 1, 2), newOutputID(cluster, 3, 0), newOutputID(cluster, 3, 1)}; !slices.Equal(ids, expected) {
		t.Errorf("outputs %v and error %v, expected %v", ids, err, expected)
	}
}

func TestFollowStopsBeforeTheOutputsOfAFork(t *testing.T) {
	cluster := apitest.Start(t, 3)
	publishSubmissions(cluster, 1, 1)
	header := publishSubmissions(cluster, 2, 1).Header.Header
	header.Previous[0] ^= 1
	fork := apitest.Faults{Intercept: rewriteDocument("/v1/rounds/2", func(round *wire.Round) { round.SignedHeader = cluster.SignHeader(header) })}
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 3)
	// With operator 2 alone the operators disagree; with both, the chain is broken.
	for _, operator := range []int{2, 1} {
		cluster.SetFaults(fork, operator)
		ids, err := collectOutputIDs(t, newClient(t, cluster, client.Options{}), newOutputID(cluster, 1, 0), 2)
		if forkError, isFork := errors.AsType[*client.ForkError](err); !isFork || len(ids) != 1 || forkError.First.Round != uint64(operator) {
			t.Errorf("%d outputs and error %v, expected 1 and a fork", len(ids), err)
		}
	}
}

func TestFollowContinuesOnTheSuccessor(t *testing.T) {
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(7))
	publishSubmissions(cluster, 1, 1)
	successor := cluster.StartSuccessor(t)
	publishSubmissions(successor, 1, 2)
	successor.PublishRound(protocol.Amendment{FinalRound: 5})
	for range 4 {
		successor.PublishRound()
	}
	expected := []client.OutputID{newOutputID(cluster, 1, 0), newOutputID(successor, 1, 0), newOutputID(successor, 1, 1)}
	for i, start := range expected {
		if ids, err := collectOutputIDs(t, newClient(t, cluster, client.Options{TrustedIssuers: slices.Concat(cluster.Issuers, successor.Issuers), AllowMissingHeaderHash: true}), start, 9); err != nil || !slices.Equal(ids, expected[i:]) {
			t.Errorf("outputs %v and error %v, expected %v", ids, err, expected[i:])
		}
	}

	// One operator serves another network, and one the right network with false addresses.
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/successor", func([]byte) []byte { return cluster.Encode() })}, 1)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/successor", func(body []byte) []byte {
		return bytes.ReplaceAll(body, []byte(successor.Servers[0].URL), []byte(cluster.Servers[1].URL))
	})}, 2)
	_, err := newClient(t, cluster, client.Options{}).FindOpenNetwork(t.Context())
	expectError(t, err, client.ErrSuccessorUnavailable, successor.ID.String())
	options := client.Options{Successors: []*protocol.Network{successor.Network.Network}}
	if open := requireValue(newClient(t, cluster, options).FindOpenNetwork(t.Context())); open.Network().ID != successor.ID {
		t.Errorf("the open network is %s", open.Network().ID)
	}
}

func TestAmendmentMovesAnOperatorAndCannotBeOmitted(t *testing.T) {
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(4))
	moved := httptest.NewServer(api.New(cluster.Servers[0].Config))
	defer moved.Close()
	cluster.PublishRound(protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: 1, APIURL: moved.URL}}})
	c := newClient(t, cluster, client.Options{})
	cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/amendments", func(document *wire.Amendments) { document.Amendments = nil })})
	expectError(t, c.RefreshConfiguration(t.Context()), protocol.ErrConfigurationMismatch, "")
	cluster.SetFaults(apitest.Faults{}, 3)
	if err := c.RefreshConfiguration(t.Context()); err != nil {
		t.Fatal(err)
	}
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	if round := requireValue(c.GetLatestRound(t.Context())); round.Round != 1 {
		t.Errorf("latest round %d, expected 1", round.Round)
	}
}

func TestExportAvoidsFaultyOperatorsAndResumes(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 5)
	transcript := publishSubmissions(cluster, 1, 3)
	cluster.PublishRound()
	withheld := transcript.Publish()
	withheld[roundrecord.FormatPlaintextsFile(5)] = &fstest.MapFile{Data: []byte("listed but never served")}
	cluster.SignManifest(withheld, 1)
	delete(withheld, roundrecord.FormatPlaintextsFile(5))
	cluster.SetFaults(apitest.Faults{Transcript: withheld}, 1)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1/transcript/*.bin", flipLastBit)}, 2)
	cluster.SetFaults(apitest.Faults{TranscriptError: api.ErrPruned}, 3)
	c, directory := newClient(t, cluster, client.Options{}), filepath.Join(t.TempDir(), "new")
	exportAndVerify := func() {
		t.Helper()
		manifest := requireValue(c.Export(t.Context(), 1, directory, client.ExportOptions{}))
		requireValue(verify.Transcript(t.Context(), c.Network(), os.DirFS(directory)))
		if entries := requireValue(os.ReadDir(directory)); len(entries) != len(manifest.Files)+1 {
			t.Errorf("the directory holds %v", entries)
		}
	}
	exportAndVerify()

	_, err := c.Export(t.Context(), 2, directory, client.ExportOptions{})
	expectError(t, err, fs.ErrExist, "not for round 2")
	_, err = c.Export(t.Context(), 1, t.TempDir(), client.ExportOptions{Operator: 2})
	expectError(t, err, client.ErrInvalidResponse, "does not match its hash")
	_, err = c.Export(t.Context(), 1, t.TempDir(), client.ExportOptions{Operator: 3})
	expectCode(t, err, wire.CodePruned)

	os.WriteFile(filepath.Join(directory, protocol.OutputsFile), []byte("damaged"), 0o644)
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if path := request.URL.Path; strings.HasSuffix(path, ".bin") && !strings.HasSuffix(path, protocol.OutputsFile) {
			panic(http.ErrAbortHandler)
		}
		honest.ServeHTTP(writer, request)
	}})
	exportAndVerify()
}

func TestExportRefusesOversizedManifest(t *testing.T) {
	cluster := apitest.Start(t, 3)
	files := maps.Clone(cluster.PublishRound().Publish())
	manifest := requireValue(protocol.ParseManifest(cluster.Network.Network, files[protocol.ManifestFile].Data))
	manifest.Files[0].Size = 1 << 39
	manifest.Signature = cluster.GetKeys(1).Sign(manifest.Statement())
	files[protocol.ManifestFile] = &fstest.MapFile{Data: manifest.Encode()}
	cluster.SetFaults(apitest.Faults{Transcript: files})
	_, err := newClient(t, cluster, client.Options{}).Export(t.Context(), 1, t.TempDir(), client.ExportOptions{})
	expectError(t, err, client.ErrInvalidResponse, "for 0 inputs")
}

func TestStatusNamesWrongServersAndClockOffsets(t *testing.T) {
	cluster := apitest.Start(t, 3)
	cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/status", func(status *wire.Status) { status.Time = status.Time.Add(time.Hour) })}, 1)
	cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/status", func(status *wire.Status) { status.Operator = 1 })}, 2)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 3)
	statuses := newClient(t, cluster, client.Options{}).GetStatus(t.Context())
	if (statuses[0].ClockOffset - time.Hour).Abs() > statuses[0].RoundTrip {
		t.Errorf("clock offset %v, expected 1h", statuses[0].ClockOffset)
	}
	expectError(t, statuses[1].Err, client.ErrInvalidResponse, "the server is operator 1")
	expectError(t, statuses[2].Err, client.ErrUnreachable, "")
}
