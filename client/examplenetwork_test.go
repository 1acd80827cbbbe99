package client_test

import (
	"crypto/ed25519"
	"os"

	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

// exampleNetwork is the network that the examples run against.
type exampleNetwork struct {
	network   *protocol.Network
	issuerKey ed25519.PrivateKey
	cluster   *apitest.Cluster
	cleanups  []func()
}

func startExampleNetwork() *exampleNetwork {
	n := &exampleNetwork{}
	n.cluster = apitest.Start(n, 3)
	n.network, n.issuerKey = n.cluster.Network.Network, n.cluster.IssuerKey
	return n
}

func (n *exampleNetwork) publishRound(texts ...string) {
	for _, text := range texts {
		payloads := make([]protocol.Payload, 1)
		copy(payloads[0][:], text)
		n.cluster.AddSubmissions(n.cluster.EncryptPayloads(1, payloads))
	}
	n.cluster.PublishRound()
}

func (n *exampleNetwork) Cleanup(cleanup func()) { n.cleanups = append(n.cleanups, cleanup) }

func (n *exampleNetwork) TempDir() string {
	directory := requireValue(os.MkdirTemp("", "petrel-example-"))
	n.Cleanup(func() { os.RemoveAll(directory) })
	return directory
}

func (n *exampleNetwork) stopServers() {
	for _, cleanup := range n.cleanups {
		cleanup()
	}
}
