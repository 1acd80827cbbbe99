package byzantinetest

import (
	"bytes"
	"slices"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// No message asks for a share. The nearest thing is to announce shares of a chain,
// because an operator joins any gated chain for which it sees one.

// requestShares announces the shuffles of chain and the malicious operators' valid
// shares of list, the output of last. The malicious operators serve all files.
func (c *cluster) requestShares(chain *testnet.Transcript, last protocol.StageV1, list []byte) {
	records := cascade.Records{Round: 1, Shuffles: chain.Records.Shuffles}
	for _, record := range records.Shuffles {
		records.Lists = append(records.Lists, cascade.List{Stage: record.Stage, Signature: c.network.GetKeys(record.Stage.Operator).Sign(record.Stage.ListStatement())})
	}
	for _, index := range malicious {
		putFile := func(data []byte) protocol.Hash {
			file, err := c.nodes[index].FileStore.Put(1, data)
			c.requireNoError(err)
			return file.Hash
		}
		for _, data := range chain.Files {
			putFile(data)
		}
		data, err := c.network.KeyShares[index-1].CreateShare(c.Context(), last.DecryptionStatement(c.network.ID), elgamal.NewList(bytes.NewReader(list), last.RowCount))
		c.requireNoError(err)
		share := protocol.NewShareV1(last, index, putFile(data))
		share.Signature = c.network.GetKeys(index).Sign(share.Statement())
		records.Shares = append(records.Shares, share)
	}
	c.injectedRecords = append(c.injectedRecords, records)
	for _, index := range malicious {
		c.nodes[index].injectMessage([]int{machine.AllPeers}, records)
	}
}

// waitForStatuses waits until each honest cascade has sent four more Status messages,
// which takes three times the release delay by its own timers.
func (c *cluster) waitForStatuses() {
	startCounts := map[int]int{}
	for _, index := range honest {
		startCounts[index] = len(listMessages[cascade.Status](c.nodes[index]))
	}
	c.waitForEach(honest, "four Status messages", func(index int) bool {
		return len(listMessages[cascade.Status](c.nodes[index])) >= startCounts[index]+4
	})
}

func appendShuffles(chain *testnet.Transcript, shufflers ...int) {
	for _, index := range shufflers {
		chain.AppendHonestShuffleV1(index)
	}
}

// A shuffle with the key of operator 1 stands for an honest operator that was led to
// shuffle the chain. That is permitted, so only the gate protects the list.
func TestOnlyGatedChainGetsShares(t *testing.T) {
	for name, test := range map[string]struct {
		buildChain func(chain *testnet.Transcript)
		isGated    bool
	}{
		"valid chain":                     {func(chain *testnet.Transcript) { appendShuffles(chain, 2, 3, 4, 5, 1) }, true},
		"raw inputs":                      {func(*testnet.Transcript) {}, false},
		"short chain":                     {func(chain *testnet.Transcript) { appendShuffles(chain, 2, 3, 4, 5) }, false},
		"five shuffles by four operators": {func(chain *testnet.Transcript) { appendShuffles(chain, 2, 3, 4, 5, 2) }, false},
		"raw inputs as the fifth list": {func(chain *testnet.Transcript) {
			_, inputs := chain.GetNextStageV1(2)
			appendShuffles(chain, 2, 3, 4, 1)
			stage, list := chain.GetNextStageV1(5)
			_, proof := chain.Network.ShuffleListV1(stage, list)
			chain.AppendShuffleV1(stage, inputs, proof)
		}, false},
		"subset": {func(chain *testnet.Transcript) {
			chain.SetInputs(chain.GetInputs()[1:])
			appendShuffles(chain, 2, 3, 4, 5, 1)
		}, false},
		"subset padded to the decided root and size": {func(chain *testnet.Transcript) {
			padded := append(chain.Network.GenerateSubmissions(1, rowCount-1), chain.GetInputs()[0])
			chain.Files[protocol.SubmissionsFile] = protocol.JoinSubmissions(padded)
			appendShuffles(chain, 2, 3, 4, 5, 1)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			chain := &testnet.Transcript{Network: c.network, Files: map[string][]byte{}}
			chain.Header.Round = 1
			chain.SetInputs(slices.SortedFunc(slices.Values(c.inputs), func(a, b *protocol.Submission) int {
				return a.ID(c.network.ID).Compare(b.ID(c.network.ID))
			}))
			test.buildChain(chain)
			last, list := chain.GetNextStageV1(2)
			last.Position, last.OutputList = 0, last.InputList
			if shuffles := chain.Records.Shuffles; len(shuffles) > 0 {
				last = shuffles[len(shuffles)-1].Stage
			}
			hasSharedList := func(index int) bool {
				return slices.ContainsFunc(c.listReleasedShares(index), func(share protocol.ShareV1) bool { return share.List == last.OutputList })
			}
			defer func() {
				if isShared := slices.ContainsFunc(honest, hasSharedList); isShared != test.isGated {
					t.Errorf("the requested list has an honest share: %t, expected %t", isShared, test.isGated)
				}
			}()

			// The requested chain is the only one on which the round could finish.
			all := testnet.ListOperators(operatorCount)
			c.setRewriter(all, dropShares)
			c.requestShares(chain, last, list)
			c.closeRound(1)
			if !test.isGated {
				c.waitForEach(honest, "a share", func(index int) bool { return len(c.listReleasedShares(index)) > 0 })
				c.waitForStatuses()
				c.setRewriter(all, nil)
			}
			c.expectOutputs(1, c.payloads)
			if last.Position == 5 && last.OutputList == chain.Records.Shuffles[0].Stage.InputList {
				c.expectEvidence(protocol.EvidenceBadShuffle, last.Operator)
			} else {
				c.expectNoEvidence()
			}
		})
	}
}

func TestUndecidedSetGetsNoShare(t *testing.T) {
	c := startCluster(t)
	all := testnet.ListOperators(operatorCount)
	// Commits are delayed, so the cascade runs to its end on the proposed input set.
	c.setRewriter(all, newRewriter(func(update agreement.Update) machine.Message {
		update.State.Commit, update.State.EarlyCommit = nil, nil
		return update
	}))
	c.closeRound(1)
	c.waitForEach(honest, "a verified chain over the proposed input set", func(index int) bool {
		rounds := c.getStatus(index).Rounds
		return len(rounds) > 0 && slices.ContainsFunc(rounds[0].Timeline, func(event wire.Event) bool { return event.Name == cascade.EventChainVerified })
	})
	c.waitForStatuses()
	c.setRewriter(all, nil)
	c.expectOutputs(1, c.payloads) // It fails for a share that precedes the decision.
	c.expectNoEvidence()
}
