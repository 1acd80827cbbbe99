package client_test

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// A device encrypts, the wallet's back end authorizes without seeing the
// payload, and the device submits.
func Example() {
	demo := startExampleNetwork() // A program calls protocol.LoadNetwork and client.LoadIssuerKey instead.
	defer demo.stopServers()
	ctx, c := context.Background(), client.New(demo.network, client.Options{})

	var payload protocol.Payload
	copy(payload[:], "pay 5 to alice")
	submissions, err := c.Encrypt(c.GetOpenRound(), []protocol.Payload{payload}, nil)
	if err != nil {
		log.Fatal(err)
	}
	if err := c.Authorize(c.GetOpenRound(), submissions, demo.issuerKey); err != nil {
		log.Fatal(err)
	}
	// Save submissions[0] here. After an error, send the same bytes again.
	receipt, err := c.Submit(ctx, submissions[0])
	if err != nil {
		log.Fatal(err)
	}

	demo.publishRound()
	lookup, err := c.Lookup(ctx, receipt.SubmissionID)
	fmt.Println(lookup.Status, "in round", lookup.Round, err)
	// Output: published in round 1 <nil>
}

func ExampleClient_SubmitOnce() {
	demo := startExampleNetwork()
	defer demo.stopServers()
	c := client.New(demo.network, client.Options{})

	job := client.Job{Payloads: []protocol.Payload{{1}, {2}}, IssuerKey: demo.issuerKey, StateDirectory: demo.TempDir()}
	for range 2 { // The second call stands for a restart.
		report, err := c.SubmitOnce(context.Background(), job)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(report.SavedReceiptCount, "saved receipts; first error:", report.Results[0].Err)
	}
	// Output:
	// 0 saved receipts; first error: <nil>
	// 2 saved receipts; first error: <nil>
}

func ExampleClient_FollowOutputsAfter() {
	demo := startExampleNetwork()
	defer demo.stopServers()
	demo.publishRound("pay 5 to alice", "pay 7 to bob")
	c := client.New(demo.network, client.Options{})

	// This suits a dashboard. A program that pays uses package payout instead.
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	round, _ := c.GetRound(ctx, 1)
	lastShown := client.Output{OutputID: client.OutputID{NetworkID: demo.network.ID, Round: 1, Index: 0}, HeaderHash: round.HeaderHash}
	c.FollowOutputsAfter(ctx, lastShown, func(outputs []client.Output) error {
		for _, output := range outputs {
			fmt.Printf("%d:%d %s\n", output.Round, output.Index, bytes.TrimRight(output.Payload, "\x00"))
		}
		stop()
		return nil
	})
	// Output: 1:1 pay 7 to bob
}

func ExampleClient_Export() {
	demo := startExampleNetwork()
	defer demo.stopServers()
	demo.publishRound("pay 5 to alice")
	ctx, directory := context.Background(), demo.TempDir()

	if _, err := client.New(demo.network, client.Options{}).Export(ctx, 1, directory, client.ExportOptions{}); err != nil {
		log.Fatal(err)
	}
	report, err := verify.Transcript(ctx, demo.network, os.DirFS(directory))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(report.Header.InputCount, "input, shuffled by", report.Shufflers)
	// Output: 1 input, shuffled by [1 2]
}
