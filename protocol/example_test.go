package protocol_test

import (
	"encoding/json"
	"fmt"
	"log"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// A device encrypts, an issuer authorizes, and an operator checks the result.
func Example() {
	demo := testnet.New(3) // A program calls protocol.LoadNetwork and client.LoadIssuerKey instead.
	network, issuerKey := demo.Network, demo.IssuerKey

	encryptor, err := protocol.NewEncryptor(network)
	if err != nil {
		log.Fatal(err)
	}
	var payload protocol.Payload
	copy(payload[:], "pay alice")
	submissions := encryptor.Encrypt(1, []protocol.Payload{payload})

	configuration := protocol.NewConfiguration(network)
	fmt.Println(configuration.VerifySubmissions(submissions)[0])
	submissions[0].Authorize(network.ID, issuerKey)
	fmt.Println(configuration.VerifySubmissions(submissions)[0])
	// Output:
	// unauthorized submission: no issuer signature
	// <nil>
}

func ExampleReceipt_Verify() {
	demo := testnet.New(3)
	network, submissions := demo.Network, demo.GenerateSubmissions(7, 1)
	response, _ := json.Marshal(demo.NewReceipts(demo.NewBatch(1, submissions))[0]) // From POST /v1/submissions.

	var receipt protocol.Receipt
	if err := json.Unmarshal(response, &receipt); err != nil {
		log.Fatal(err)
	}
	if err := receipt.Verify(network); err != nil {
		log.Fatal(err)
	}
	if receipt.SubmissionID != submissions[0].ID(network.ID) {
		log.Fatal("the receipt is for another submission")
	}
	fmt.Println("due in round", receipt.Round, "or", receipt.Round+1)
	// Output: due in round 7 or 8
}

// Only absence from both rounds of its label proves that a submission has expired.
func ExampleLookupProof_Verify() {
	demo := testnet.New(3)
	network, id := demo.Network, demo.GenerateSubmissions(1, 1)[0].ID(demo.ID)
	first := demo.NewTranscript(testnet.RoundPlan{})
	second := demo.NewTranscript(testnet.RoundPlan{Previous: first})
	proof := protocol.LookupProof{Rounds: []protocol.RoundProof{first.ProveID(id), second.ProveID(id)}} // From GET /v1/submissions/{id}.

	publishedRound, err := proof.Verify(network, network, id)
	fmt.Println("expired:", err == nil && publishedRound == 0)

	proof.Rounds = proof.Rounds[:1]
	_, err = proof.Verify(network, network, id)
	fmt.Println(err)
	// Output:
	// expired: true
	// invalid lookup proof: it shows neither publication nor expiry for label 1
}
