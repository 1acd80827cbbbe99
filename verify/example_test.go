package verify_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/verify"
)

func ExampleTranscript() {
	// A program calls protocol.LoadNetwork, and os.DirFS on the result of "petrel export".
	demo := testnet.New(3)
	batch := demo.NewBatch(1, demo.GenerateSubmissions(1, 4))
	network, directory := demo.Network, demo.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{batch}}).Publish()

	report, err := verify.Transcript(context.Background(), network, directory)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("round %d: %d inputs, shuffled by %v\n", report.Header.Round, report.Header.InputCount, report.Shufflers)

	// A *Failure is a verdict. Any other error means that the check could not run.
	directory["proof-2.bin"].Data[0] ^= 1
	_, err = verify.Transcript(context.Background(), network, directory)
	if failure, isInvalid := errors.AsType[*verify.Failure](err); isInvalid {
		fmt.Println(failure.Class, "at", failure.Stage, failure.Position)
	}
	// Output:
	// round 1: 4 inputs, shuffled by [1 2 3]
	// file_content at shuffle 2
}

func ExampleHeaderChain() {
	// A program takes the headers from client.Endpoint.GetRound at several operators.
	demo := testnet.New(3)
	first := demo.NewTranscript(testnet.RoundPlan{}).Header
	second := demo.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{demo.NewBatch(1, demo.GenerateSubmissions(1, 1))}}).Header

	chain := verify.NewHeaderChain(demo.Network)
	if err := chain.AddHeader(first); err != nil {
		log.Fatal(err)
	}
	if failure, isInvalid := errors.AsType[*verify.Failure](chain.AddHeader(second)); isInvalid {
		fmt.Println(failure.Class, "in round", failure.Round)
	}
	// Output: fork in round 1
}
