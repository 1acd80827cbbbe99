package byzantinetest

import (
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// injectedEpoch keeps an injected chain apart from the one that the operators run.
const injectedEpoch = 1

// injectChain has each shuffler of chain serve its files, and the malicious operators announce its records.
func (c *cluster) injectChain(chain *testnet.Transcript) {
	mix := chain.Records.Mix
	last, _ := chain.GetLastStage()
	lists := recordlog.NameLists(job.File{RowCount: last.RowCount, Scope: last.InputRoot}, injectedEpoch, chain.Records.ListShufflers())
	for i := range mix.Stages {
		c.injectedRecords = append(c.injectedRecords, recordlog.Record{Stage: &mix.Stages[i]})
	}
	isWritten := map[string]bool{}
	for i, proof := range mix.Proofs {
		c.injectedRecords = append(c.injectedRecords, recordlog.Record{Proof: &proof})
		putFile := func(kind job.FileKind, scope, hash protocol.Hash) {
			name, content := mixer.GetFileName(1, job.File{Kind: kind, Scope: scope, Operator: proof.Operator}), chain.GetFile(hash)
			if !isWritten[name.Key] { // The two proofs of a repeated shuffler have one name.
				isWritten[name.Key] = true
				storeFile := func(name bulk.Name, data []byte) {
					_, err := c.nodes[proof.Operator].store.Open(name, int64(len(data)), extent.NewSet(0, int64(len(data)))).Write(data)
					c.requireNoError(err)
				}
				storeFile(name, content)
				storeFile(mixer.GetChunkHashesName(name), contenthash.HashChunks(content))
			}
			c.injectedFiles = append(c.injectedFiles, content)
		}
		putFile(job.ListFile, lists[i+1].Scope, mix.Stages[i].Stage.OutputList)
		putFile(job.ColumnAFile, lists[i+1].Scope, proof.Output.A)
		putFile(job.ColumnBFile, proof.Chain, proof.Output.B)
		putFile(job.ProofFile, proof.Chain, proof.Proof)
	}
	for _, slice := range recordlog.ListSlices(last.RowCount, len(mix.Stages)) {
		for _, share := range chain.CheckPlaintexts(slice, nil, c.malicious).Shares {
			record := chain.SignShare(share.Operator, slice, chain.CreateShare(share.Operator, slice))
			c.injectedRecords = append(c.injectedRecords, recordlog.Record{Share: &record}, recordlog.Record{CheckShare: &share})
		}
	}
	for _, index := range c.malicious {
		c.nodes[index].injectMessage([]int{machine.AllPeers}, recordlog.Records{Round: 1, Records: c.injectedRecords})
	}
}

// requestShares has the malicious operators ask everybody for all shares of chains, and then pass their messages through rewrite.
func (c *cluster) requestShares(rewrite func(machine.Message) machine.Message, chains ...protocol.Hash) {
	var everybody machine.OperatorSet
	for _, index := range testnet.ListOperators(operatorCount) {
		everybody.Add(index)
	}
	addRequests := newRewriter(func(status gossip.Status) machine.Message {
		status.PlainSharers = everybody
		status.Requests = slices.Clip(status.Requests)
		for _, chain := range chains {
			for slice := range operatorCount {
				status.Requests = append(status.Requests, gossip.ShareRequest{Chain: chain, Slice: slice})
			}
		}
		return status
	})
	c.setRewriter(c.malicious, func(message machine.Message) machine.Message { return rewrite(addRequests(message)) })
}

// startShareDownloads leaves a request for each honest share of chain waiting, and counts the bytes that arrive.
func (c *cluster) startShareDownloads(chain protocol.Hash) *atomic.Int64 {
	byteCount := new(atomic.Int64)
	for _, index := range c.honest {
		for slice := range operatorCount {
			name := mixer.GetFileName(1, job.File{Kind: job.ShareFile, Scope: chain, Operator: index, Slice: slice})
			go func() { byteCount.Add(int64(len(c.nodes[index].fetchFirstBytes(c.Context(), name.FormatPath())))) }()
		}
	}
	return byteCount
}

// waitForStatuses waits until each honest cascade has sent four more Status messages,
// which takes three times the release delay by its own timers.
func (c *cluster) waitForStatuses() {
	startCounts := map[int]int{}
	for _, index := range c.honest {
		startCounts[index] = len(listMessages[gossip.Status](c.nodes[index]))
	}
	c.waitForEach(c.honest, "four Status messages", func(index int) bool {
		return len(listMessages[gossip.Status](c.nodes[index])) >= startCounts[index]+4
	})
}

// appendStage has operator sign the result of createShuffle, which need not use the true input.
func appendStage(chain *testnet.Transcript, operator int, createShuffle func(input []byte) testnet.Shuffle) {
	stage, input := chain.GetNextStage(operator)
	stage.Epoch = injectedEpoch
	chain.AppendShuffle(stage, createShuffle(input))
}

func appendShuffles(chain *testnet.Transcript, shufflers ...int) {
	for _, index := range shufflers {
		appendStage(chain, index, chain.Network.ShuffleList)
	}
}

// appendRawInputs runs shufflers, and then has operator 5 sign the round's inputs as its output.
func appendRawInputs(chain *testnet.Transcript, shufflers ...int) {
	_, inputs := chain.GetNextStage(5)
	appendShuffles(chain, shufflers...)
	appendStage(chain, 5, func(input []byte) testnet.Shuffle {
		return testnet.Shuffle{List: inputs, Prove: chain.Network.ShuffleList(input).Prove}
	})
}

// A shuffle with the key of operator 1 stands for an honest operator that was led to
// shuffle the chain. That is permitted, so only the gate protects the list.
func TestOnlyGatedChainGetsShares(t *testing.T) {
	t.Parallel()
	const validChain = "valid chain"
	for name, buildChain := range map[string]func(chain *testnet.Transcript){
		validChain:                        func(chain *testnet.Transcript) { appendShuffles(chain, 2, 3, 4, 5, 1) },
		"raw inputs":                      func(chain *testnet.Transcript) { appendRawInputs(chain) },
		"short chain":                     func(chain *testnet.Transcript) { appendShuffles(chain, 2, 3, 4, 5) },
		"five shuffles by four operators": func(chain *testnet.Transcript) { appendShuffles(chain, 2, 3, 4, 5, 2) },
		"raw inputs as the fifth list":    func(chain *testnet.Transcript) { appendRawInputs(chain, 2, 3, 4, 1) },
		"valid proofs that bypass the honest stage": func(chain *testnet.Transcript) {
			appendShuffles(chain, 2, 3, 4)
			_, known := chain.GetLastStage()
			appendShuffles(chain, 1)
			appendStage(chain, 5, func([]byte) testnet.Shuffle { return chain.Network.ShuffleList(known) })
		},
		"subset": func(chain *testnet.Transcript) {
			chain.SetInputs(chain.GetInputs()[1:])
			appendShuffles(chain, 2, 3, 4, 5, 1)
		},
		"subset padded to the decided root and size": func(chain *testnet.Transcript) {
			padded := append(chain.Network.GenerateSubmissions(1, rowCount-1), chain.GetInputs()[0])
			chain.Files[protocol.SubmissionsFile] = roundrecord.JoinSubmissions(padded)
			appendShuffles(chain, 2, 3, 4, 5, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			chain := &testnet.Transcript{Network: c.network, Files: map[string][]byte{}}
			chain.Header.Round = 1
			chain.SetInputs(slices.SortedFunc(slices.Values(c.inputs), func(a, b *protocol.Submission) int {
				return a.ID(c.network.ID).Compare(b.ID(c.network.ID))
			}))
			buildChain(chain)
			chain.ProveChain()
			last, _ := chain.GetLastStage()

			// No chain can finish, so the operators keep working on all that they accept.
			all := testnet.ListOperators(operatorCount)
			c.setRewriter(all, dropCheckShares)
			c.requestShares(dropCheckShares, last.ID())
			c.injectChain(chain)
			byteCount := c.startShareDownloads(last.ID())
			c.closeRound(1)
			if name == validChain {
				c.waitUntil("the bytes of a share", func() bool { return byteCount.Load() > 0 })
			} else {
				c.waitForEach(c.honest, "a share", func(index int) bool { return len(c.listSharedChains(index)) > 0 })
				c.waitForStatuses()
			}
			c.setRewriter(all, nil)
			c.expectOutputs(1, c.payloads)
			isShared := slices.ContainsFunc(c.honest, func(index int) bool { return slices.Contains(c.listSharedChains(index), last.ID()) })
			if expected := name == validChain; isShared != expected || (byteCount.Load() > 0) != expected {
				t.Errorf("the requested list has an honest share: %t, with %d bytes fetched; expected %t", isShared, byteCount.Load(), expected)
			}
			if name == "raw inputs as the fifth list" {
				c.expectEvidence(protocol.EvidenceBadShuffleProof, last.Operator)
			} else {
				c.expectNoEvidence()
			}
		})
	}
}

// dropCommits delays the decision, and so keeps every gate closed.
var dropCommits = newRewriter(func(update agreement.Update) machine.Message {
	update.State.Commit, update.State.EarlyCommit = nil, nil
	return update
})

func (c *cluster) hasVerifiedChain(index int) bool {
	rounds := c.getStatus(index).Rounds
	return len(rounds) > 0 && slices.ContainsFunc(rounds[0].Timeline, func(event wire.Event) bool { return event.Name == timeline.EventChainVerified })
}

func TestUndecidedSetGetsNoShare(t *testing.T) {
	c := startCluster(t)
	all := testnet.ListOperators(operatorCount)
	// Commits are delayed, so the cascade runs to its end on the proposed input set.
	c.setRewriter(all, dropCommits)
	c.closeRound(1)
	c.waitForEach(c.honest, "a verified chain over the proposed input set", c.hasVerifiedChain)
	records := c.listRecords()
	chain := records[slices.IndexFunc(records, func(record recordlog.Record) bool { return record.Proof != nil })].Proof.Chain
	c.requestShares(dropCommits, chain)
	byteCount := c.startShareDownloads(chain)
	c.waitForStatuses()
	if count := byteCount.Load(); count > 0 {
		t.Errorf("%d bytes of shares were fetched before the decision", count)
	}
	c.expectUnreadableShares(chain)
	c.requestShares(func(message machine.Message) machine.Message { return message }, chain)
	c.setRewriter(c.honest, nil)
	c.expectOutputs(1, c.payloads) // It fails for a share that precedes the decision.
	c.waitUntil("the bytes of a share", func() bool { return byteCount.Load() > 0 })
	c.expectNoEvidence()
}
