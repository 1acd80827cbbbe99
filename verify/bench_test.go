package verify_test

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

var (
	benchmarkRowCount  = flag.Int("rows", 60_000, "number of inputs in BenchmarkTranscript")
	benchmarkDirectory = flag.String("transcript", "", "`directory` in which BenchmarkTranscript keeps its transcript and network.json between runs")
)

// BenchmarkTranscript verifies, from files, a round with nine shuffles that follows one of equal size.
func BenchmarkTranscript(b *testing.B) {
	directory := cmp.Or(*benchmarkDirectory, b.TempDir())
	networkPath := filepath.Join(directory, "network.json")
	if _, err := os.Stat(networkPath); err != nil {
		if err := os.CopyFS(directory, publishSecondRound(*benchmarkRowCount)); err != nil {
			b.Fatal(err)
		}
	}
	network := cryptotest.Must(protocol.LoadNetwork(networkPath))
	for b.Loop() {
		report := cryptotest.Must(verify.Transcript(b.Context(), network, os.DirFS(directory)))
		b.ReportMetric(float64(report.ByteCount)/float64(report.Header.InputCount), "B/row")
	}
}

func publishSecondRound(rowCount int) fstest.MapFS {
	network := testnet.New(9, func(proposal *protocol.NetworkProposal) {
		proposal.MinRoundSize = protocol.NewDefaultParameters().MinRoundSize
	})
	first := network.NewTranscript(testnet.RoundPlan{Batches: createBatches(network, 1, testnet.GeneratePayloads(rowCount)), Shufflers: []int{1}})
	files := network.NewTranscript(testnet.RoundPlan{Previous: first, Batches: createBatches(network, 2, testnet.GeneratePayloads(rowCount))}).Publish()
	files["network.json"] = &fstest.MapFile{Data: network.Encode()}
	return files
}
