package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func startRotatingCluster(t *testing.T) *apitest.Cluster {
	return apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) {
		proposal.KeyEpochDuration = protocol.MinEpochRoundCount * proposal.RoundDuration
	})
}

// expectKey fails t unless c encrypts for label under keyID.
func expectKey(t *testing.T, c *client.Client, label uint64, keyID protocol.Hash) {
	t.Helper()
	submissions, err := c.Encrypt(label, testnet.GeneratePayloads(1), nil)
	if err != nil || protocol.VerifySubmissionProofs(keyID, submissions)[0] != nil {
		t.Errorf("label %d is not encrypted under key %s (error %v)", label, keyID, err)
	}
}

func TestClientFollowsKeysWithRefreshesOfConstantSize(t *testing.T) {
	cluster := startRotatingCluster(t)
	following, keyID := client.New(cluster.Network.Network, client.Options{}), cluster.ID
	var sizes []int
	for range 4 {
		rotated, firstLabel := cluster.AdoptKey()
		for _, c := range []*client.Client{following, client.New(cluster.Network.Network, client.Options{})} {
			if c == following {
				cryptotest.Must(0, c.RefreshConfiguration(t.Context())) // It would otherwise wait for its rate limit.
			}
			expectKey(t, c, firstLabel, rotated.KeyID)
			expectKey(t, c, firstLabel-1, keyID)
		}
		keyID = rotated.KeyID
		response := cryptotest.Must(http.Get(cluster.Servers[0].URL + "/v1/amendments"))
		var document wire.Amendments
		cryptotest.Must(0, errors.Join(json.NewDecoder(response.Body).Decode(&document), response.Body.Close()))
		sizes = append(sizes, len(cryptotest.Must(json.Marshal(document))))
		cluster.PublishThrough(firstLabel)
	}
	if sizes[3] != sizes[2] {
		t.Errorf("/v1/amendments has %v bytes after each key, expected no growth", sizes)
	}
}

func TestUnadoptedKeyIsRefused(t *testing.T) {
	cluster := startRotatingCluster(t)
	adopted, firstLabel := cluster.AdoptKey()
	unadopted, amendment := cluster.RotateKey(1)
	header := cluster.PublishRound().Header
	forged := header
	forged.NextKeyID = unadopted.KeyID
	forged.HeaderHash = forged.Hash()
	forged.Signatures = append(cluster.SignAs([]int{1}, forged.Statement()), header.Signatures[1:]...)
	keys := []protocol.JointKey{unadopted.JointKey}
	listed := []protocol.AdoptedAmendment{{Round: 1, Amendment: amendment}}
	for name, document := range map[string]wire.Amendments{
		"listed with all approvals": {Amendments: listed, Header: &header, Keys: keys},
		"in a minority's header":    {Header: &forged, Keys: keys},
		"served for another ID":     {Header: &header, Keys: keys},
		"served without a header":   {Keys: keys},
	} {
		t.Run(name, func(t *testing.T) {
			cluster.SetFaults(
				apitest.Faults{Intercept: func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
					json.NewEncoder(writer).Encode(document)
				}},
			)
			submissions, err := client.New(cluster.Network.Network, client.Options{}).Encrypt(
				firstLabel,
				testnet.GeneratePayloads(1),
				nil,
			)
			if err != nil && !errors.Is(err, protocol.ErrUnknownKey) ||
				err == nil && protocol.VerifySubmissionProofs(cluster.ID, submissions)[0] != nil {
				t.Errorf("error %v, expected ErrUnknownKey or the first key", err)
			}
			cluster.SetFaults(apitest.Faults{}, 3)
			expectKey(t, client.New(cluster.Network.Network, client.Options{}), firstLabel, adopted.KeyID)
		})
	}
}

func TestSubmissionOfAReplacedKeyFindsItsNetwork(t *testing.T) {
	cluster := startRotatingCluster(t)
	second, secondLabel := cluster.AdoptKey()
	cluster.PublishThrough(secondLabel)
	_, thirdLabel := cluster.AdoptKey()
	cluster.PublishThrough(thirdLabel + 1)
	c := client.New(cluster.Network.Network, client.Options{})
	job := client.Job{StatePath: t.TempDir() + "/state", Submissions: second.GenerateSubmissions(secondLabel, 1)}
	report, _ := c.SubmitOnce(t.Context(), job)
	if code := client.GetProblemCode(report.Results[0].Err); code != wire.CodeExpired {
		t.Errorf("error %v, expected the code expired", report.Results[0].Err)
	}
	if _, err := c.Encrypt(secondLabel, testnet.GeneratePayloads(1), nil); !errors.Is(err, protocol.ErrUnknownKey) {
		t.Errorf("error %v for a label of a replaced key, expected ErrUnknownKey", err)
	}
}

// The network file does not show that the network rotates.
func TestFetchOpenRoundFindsTheKeyOfAnUpgradedNetwork(t *testing.T) {
	const firstLabel = 2 + protocol.AmendmentDelay + protocol.KeyDelay
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(firstLabel))
	var amendmentRequestCount atomic.Int64
	countRequest := func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == "/v1/amendments" {
			amendmentRequestCount.Add(1)
		}
		next.ServeHTTP(writer, request)
	}
	cluster.SetFaults(apitest.Faults{Intercept: countRequest})
	running := client.New(cluster.Network.Network, client.Options{})
	expectKey(t, running, cryptotest.Must(running.FetchOpenRound(t.Context())), cluster.ID)
	if count := amendmentRequestCount.Load(); count != 0 {
		t.Errorf("%d requests for amendments without key epochs, expected 0", count)
	}
	rotated, _ := cluster.UpgradeAndAdoptKey()
	cluster.PublishThrough(firstLabel - 1)
	for _, c := range []*client.Client{running, client.New(cluster.Network.Network, client.Options{})} {
		expectKey(t, c, cryptotest.Must(c.FetchOpenRound(t.Context())), rotated.KeyID)
	}
}
