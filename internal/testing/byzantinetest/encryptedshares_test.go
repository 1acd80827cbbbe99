package byzantinetest

import (
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// expectUnreadableShares checks an encrypted share of chain from each honest operator. Of
// uniform blocks, one in 16 is a point. Of a plain share's, all but the proofs' scalars are.
func (c *cluster) expectUnreadableShares(chain protocol.Hash) {
	var blockCount, pointCount int
	for _, index := range c.honest {
		var file *observedFile
		c.waitUntil("an encrypted share", func() bool {
			file = c.nodes[index].findFile(func(file *observedFile) bool {
				return file.Kind == cascade.EncryptedShareFile && file.Scope == chain && int64(len(file.written)) == file.stored.Size
			})
			return file != nil
		})
		for block := range slices.Chunk(file.written, group.PointSize) {
			blockCount++
			if _, err := new(group.Point).SetCanonicalBytes(block); err == nil {
				pointCount++
			}
		}
	}
	if 2*pointCount > blockCount {
		c.Errorf("%d of the %d blocks of the encrypted shares are points, expected a 16th", pointCount, blockCount)
	}
}

func TestBadTransferKeysAreReplaced(t *testing.T) {
	t.Parallel()
	for name, alterKeys := range map[string]func([]cascade.ShareKey) []cascade.ShareKey{
		"withheld": func([]cascade.ShareKey) []cascade.ShareKey { return nil },
		"new in each Status": func(keys []cascade.ShareKey) []cascade.ShareKey {
			for i := range keys {
				rand.Read(keys[i].Key[:])
			}
			return keys
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startAlternatingCluster(t)
			var keyCount atomic.Int64
			c.setRewriter(c.malicious, newRewriter(func(status cascade.Status) machine.Message {
				keyCount.Add(int64(len(status.ShareKeys)))
				status.ShareKeys = alterKeys(slices.Clone(status.ShareKeys))
				return status
			}))
			// The honest operators could otherwise publish before a malicious one has opened its gate.
			c.setRewriter(c.honest, dropPublicationMessages)
			c.closeRound(1)
			c.waitUntil("an altered key", func() bool { return keyCount.Load() > 0 })
			c.setRewriter(c.honest, nil)
			c.expectShufflers(testnet.ListOperators(operatorCount))
			c.expectNoEvidence()
		})
	}
}

// Without the last shuffler's proof, no verifier reads its list, so only the encrypted shares find the invalid point.
func TestUndecodableLastListFailsNoHonestJob(t *testing.T) {
	c := startClusterWith(t, []int{1})
	c.alterFiles(cascade.ListFile, alterAt(0, cryptotest.SetHighBit))
	cheater := c.nodes[1].getBehaviour()
	cheater.rewriteMessage = ignoreProofsAndComplaints
	c.nodes[1].setBehaviour(cheater)
	c.closeRound(1)
	c.expectShufflers(c.honest)
}
