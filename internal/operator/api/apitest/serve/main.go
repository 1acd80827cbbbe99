// Serve runs package apitest for the tests of the TypeScript client. It answers
// each JSON request on standard input with one line of JSON, until the input ends.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

type request struct {
	Action        string
	NetworkID     protocol.Hash
	OperatorCount int
	OperatorNames []string
	Amendments    []protocol.Amendment
	Header        protocol.Header
	Submission    []byte
	Label         uint64
	Count         int
	IsForged      bool
	HasKeyEpochs  bool
	RoundSeconds  int
	Members       []int
	Threshold     int
	Operators     []int
}

func (r request) editProposal(proposal *protocol.NetworkProposal) {
	for i, name := range r.OperatorNames {
		proposal.Operators[i].Name = name
	}
	proposal.RoundDuration = cmp.Or(time.Duration(r.RoundSeconds)*time.Second, proposal.RoundDuration)
	if r.HasKeyEpochs {
		proposal.KeyEpochDuration = 20 * proposal.RoundDuration
	}
}

// processScope keeps servers and files until the process exits. The embedded
// interface is nil: apitest calls its other methods only after an error.
type processScope struct {
	testing.TB
	directory string
}

func (processScope) Cleanup(func()) {}

func (s processScope) TempDir() string { return cryptotest.Must(os.MkdirTemp(s.directory, "")) }

func main() {
	scope := processScope{directory: cryptotest.Must(os.MkdirTemp("", "petrel-apitest-"))}
	defer os.RemoveAll(scope.directory)
	clusters := map[protocol.Hash]*apitest.Cluster{}
	addCluster := func(cluster *apitest.Cluster) any {
		clusters[cluster.ID] = cluster
		return map[string]any{"file": json.RawMessage(cluster.Encode()), "issuerKeyText": fmt.Sprintf("petrel-issuer-key-v1:%x\n", cluster.IssuerKey.Seed())}
	}
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var r request
		if err := decoder.Decode(&r); err != nil {
			log.Panic(err)
		}
		var response any
		switch cluster := clusters[r.NetworkID]; r.Action {
		case "startNetwork":
			response = addCluster(apitest.Start(scope, r.OperatorCount, r.editProposal))
		case "startSuccessor":
			successor := cluster.StartSuccessor(scope)
			for earlier := clusters[cluster.Predecessor]; earlier != nil; earlier = clusters[earlier.Predecessor] {
				earlier.SendHandover(scope, successor)
			}
			response = addCluster(successor)
		case "publishRound":
			transcript := cluster.PublishRound(r.Amendments...)
			if response = transcript.Header; r.IsForged {
				cluster.SetFaults(apitest.Faults{Transcript: cluster.ForgeShuffle(transcript)})
			}
		case "adoptKey":
			_, response = cluster.AdoptKey()
		case "changeRoster":
			next, firstLabel := cluster.ChangeRoster(scope, r.Members, r.Threshold)
			response = map[string]any{"firstLabel": firstLabel, "operators": next.Operators}
		case "fork": // Later requests name the fork by the ID in the response.
			fork, forkID := cluster.Fork(r.Operators...), protocol.Hash{0: byte(len(clusters))}
			clusters[forkID], response = fork, forkID
		case "loseKey":
			cluster.LoseKey()
		case "removeForgery":
			cluster.SetFaults(apitest.Faults{})
		case "addSubmissions":
			var ids []protocol.SubmissionID
			for batch := range slices.Chunk(cluster.FindKey(r.Label).GenerateSubmissions(r.Label, r.Count), 1000) {
				for _, receipt := range cluster.AddSubmissions(batch) {
					ids = append(ids, receipt.SubmissionID)
				}
			}
			response = ids
		case "signHeader":
			response = cluster.SignHeader(r.Header)
		case "signReceipt":
			response = cluster.NewReceipts(cluster.NewBatch(1, []*protocol.Submission{(*protocol.Submission)(r.Submission)}))[0]
		default:
			log.Panicf("unknown action %q", r.Action)
		}
		json.NewEncoder(os.Stdout).Encode(response)
	}
}
