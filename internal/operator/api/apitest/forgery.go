package apitest

import (
	"testing/fstest"

	"petrel.example/petrel/internal/testing/testnet"
)

// ForgeShuffle returns a value for Faults.Transcript in a cluster of three operators: a
// transcript with the header of valid, in which operator 3's shuffle proof is false.
func (c *Cluster) ForgeShuffle(valid *testnet.Transcript) fstest.MapFS {
	forged := valid.Clone()
	forged.TruncateChain(1)
	stage, input := forged.GetNextStage(3)
	forged.AppendShuffle(stage, testnet.Shuffle{List: input, Prove: c.ShuffleList(input).Prove})
	forged.ProveChain()
	forged.DecryptChain([]int{1, 2})
	return forged.Publish()
}
