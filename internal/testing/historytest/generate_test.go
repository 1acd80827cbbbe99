package historytest

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// mixedRoundInterval is the distance between two rounds with submissions, from round 1 on. The others are empty.
const mixedRoundInterval = 100

func getDataPath(c *clustertest.Cluster, operator int) string {
	return filepath.Join(c.GetOperatorDirectory(operator), operatordir.DataName)
}

// backdateNetwork gives c, which has not run, a network with the same keys in which roundCount rounds have closed.
func backdateNetwork(c *clustertest.Cluster, roundCount uint64) *testnet.Network {
	var identityKeys []ed25519.PrivateKey
	var shareKeys []*ecdh.PrivateKey
	paths := []string{c.GetNetworkPath()}
	for _, operator := range c.Network.Operators {
		directory := cryptotest.Must(operatordir.Open(c.GetOperatorDirectory(operator.Index)))
		identityKeys = append(identityKeys, directory.IdentityKey)
		shareKeys = append(shareKeys, cryptotest.Must(directory.ReadShareKey()))
		paths = append(paths, directory.GetPath(operatordir.NetworkName))
	}
	template := *c.Network
	age := time.Duration(roundCount) * template.RoundDuration
	template.GenesisTime = time.Now().UTC().Truncate(time.Millisecond).Add(-age)
	network := testnet.NewWithKeys(template, c.IssuerKey, identityKeys, shareKeys)
	for _, path := range paths {
		c.RequireSuccess(os.WriteFile(path, network.Encode(), 0o644))
	}
	c.Network, c.Client = network.Network, client.New(network.Network, client.Options{})
	c.T.Cleanup(c.Client.Close)
	return network
}

// generateHistory publishes roundCount rounds through the archive of operator 1, in scratchPath. Every operator then
// gets hard links to one copy, and the database of an operator that has published them.
func generateHistory(c *clustertest.Cluster, network *testnet.Network, roundCount uint64, scratchPath string) {
	rounds := make(chan *testnet.Transcript, 64)
	go func() {
		defer close(rounds)
		var previous *testnet.Transcript
		for round := uint64(1); round <= roundCount; round++ {
			plan := testnet.RoundPlan{Previous: previous}
			if round%mixedRoundInterval == 1 {
				plan.Batches = []testnet.Batch{network.NewBatch(1, network.GenerateSubmissions(round, 3))}
			}
			previous = network.NewTranscript(plan)
			rounds <- previous
		}
	}()
	var current *testnet.Transcript
	results := make(chan machine.Result, 1)
	findRound := func(uint64) *testnet.Transcript { return current }
	config := archivetest.NewConfig(c.T, scratchPath, network, findRound, results)
	writer := cryptotest.Must(archive.Open(config))
	var last protocol.SignedHeader
	for current = range rounds {
		writer.Start(archivetest.NewWriteJob(current, last))
		c.RequireSuccess((<-results).(publish.TranscriptWritten).Err)
		last = current.Header
		writer.Start(publish.PublishRounds{Headers: []protocol.SignedHeader{last}})
		c.RequireSuccess((<-results).(publish.RoundsPublished).Err)
	}
	writer.Close()

	source, flags := filepath.Join(scratchPath, archive.RoundsName), "-R"
	for _, operator := range network.Operators {
		dataPath := getDataPath(c, operator.Index)
		c.RequireSuccess(errors.Join(os.RemoveAll(dataPath), store.Create(dataPath)))
		records := cryptotest.Must(store.Open(dataPath, store.Options{}))
		err := records.Apply([]machine.Write{{Key: "publish/published", Value: machine.Encode(last)}})
		c.RequireSuccess(errors.Join(err, records.Close(), exec.Command("cp", flags, source, dataPath).Run()))
		source, flags = filepath.Join(dataPath, archive.RoundsName), "-Rl"
	}
}
