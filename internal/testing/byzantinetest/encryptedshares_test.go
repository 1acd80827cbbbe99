package byzantinetest

import (
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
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
				return file.Kind == job.EncryptedShareFile && file.Scope == chain && int64(len(file.written)) == file.stored.Size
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
	for name, alterKeys := range map[string]func([]gossip.ShareKey) []gossip.ShareKey{
		"withheld": func([]gossip.ShareKey) []gossip.ShareKey { return nil },
		"new in each Status": func(keys []gossip.ShareKey) []gossip.ShareKey {
			for i := range keys {
				rand.Read(keys[i].Key[:])
			}
			return keys
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startAlternatingCluster(t)
			// An operator encrypts shares only while its gate is closed, and otherwise has no key to alter.
			c.setRewriter(testnet.ListOperators(operatorCount), dropCommits)
			c.closeRound(1)
			c.waitForEach(c.malicious, "an encrypted share and a verified chain", func(index int) bool {
				return c.hasVerifiedChain(index) && c.nodes[index].findFile(func(file *observedFile) bool { return file.Kind == job.EncryptedShareFile }) != nil
			})
			// Without honest signatures on the header, the malicious operators stay in the round until their gates open.
			c.setRewriter(c.honest, func(message machine.Message) machine.Message { return dropPublicationMessages(dropCommits(message)) })
			var hasAlteredKey [operatorCount + 1]atomic.Bool
			var areCommitsSent atomic.Bool
			c.setMaliciousBehaviour(func(index int) behaviour {
				alterStatus := newRewriter(func(status gossip.Status) machine.Message {
					hasAlteredKey[index].CompareAndSwap(false, len(status.ShareKeys) > 0)
					status.ShareKeys = alterKeys(slices.Clone(status.ShareKeys))
					return status
				})
				return behaviour{rewriteMessage: func(message machine.Message) machine.Message {
					if !areCommitsSent.Load() {
						message = dropCommits(message)
					}
					return alterStatus(message)
				}}
			})
			areCommitsSent.Store(true)
			c.setRewriter(c.honest, dropPublicationMessages)
			c.waitForEach(c.malicious, "an altered key", func(index int) bool { return hasAlteredKey[index].Load() })
			c.setRewriter(c.honest, nil)
			c.expectShufflers(testnet.ListOperators(operatorCount))
			c.expectNoEvidence()
		})
	}
}

// Without the last shuffler's proof, no verifier reads its list, so only the encrypted shares find the invalid point.
func TestUndecodableLastListFailsNoHonestJob(t *testing.T) {
	c := startClusterWith(t, []int{1})
	c.alterFiles(job.ListFile, alterAt(0, cryptotest.SetHighBit))
	cheater := c.nodes[1].getBehaviour()
	cheater.rewriteMessage = ignoreProofsAndComplaints
	c.nodes[1].setBehaviour(cheater)
	c.closeRound(1)
	c.expectShufflers(c.honest)
}
