package byzantinetest

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/worker"
	"petrel.example/petrel/protocol"
)

// poolRowCount is the size of the smallest round with two ranges.
const poolRowCount = 2 * partition.MinRangeRowCount

// poolWorker runs in the test's process, with its own directory and sockets.
type poolWorker struct {
	directory *operatordir.WorkerDirectory
	stop      func()
}

// startPool starts a worker at each of workerAddresses, for the operator that is about to start in directory.
func (c *cluster) startPool(index int, directory *operatordir.Directory, address string, workerAddresses ...string) {
	directory.Config.PoolListen = address
	for offset, workerAddress := range workerAddresses {
		config := operatordir.NewDefaultWorkerConfig()
		config.Coordinator, config.CoordinatorKey = address, c.network.Operators[index-1].IdentityKey
		config.NetworkID, config.PeerAddress, config.PeerListen = c.network.ID, workerAddress, workerAddress
		w := &poolWorker{directory: cryptotest.Must(operatordir.CreateWorker(c.TempDir(), config))}
		member := membership.Member{Name: fmt.Sprint("worker-", offset+1), Key: w.directory.GetPublicKey()}
		c.requireNoError(membership.MemberList(directory.GetPath(operatordir.WorkersName)).Add(member))
		c.nodes[index].workers = append(c.nodes[index].workers, w)
		c.startWorker(index, w)
	}
}

func (c *cluster) startWorker(index int, w *poolWorker) {
	ctx, cancel := context.WithCancel(c.Context())
	stopped := make(chan struct{})
	w.stop = func() {
		cancel()
		<-stopped
	}
	c.Cleanup(w.stop)
	go func() {
		defer close(stopped)
		if err := worker.Run(ctx, w.directory, c.newLogger(index)); err != nil {
			c.Errorf("a worker of operator %d: %v", index, err)
		}
	}()
}

func (c *cluster) countActiveWorkers(index int) (count int) {
	for _, status := range c.getStatus(index).Workers {
		if status.State == wire.WorkerActive {
			count++
		}
	}
	return count
}

// listProvedChains returns the last stage of each chain that has a proof.
func (c *cluster) listProvedChains() map[protocol.Hash]roundrecord.Stage {
	stages, chains := map[protocol.Hash]roundrecord.Stage{}, map[protocol.Hash]roundrecord.Stage{}
	records := c.listRecords()
	for _, record := range records {
		if record.Stage != nil {
			stages[record.Stage.Stage.ID()] = record.Stage.Stage
		}
	}
	for _, record := range records {
		if record.Proof != nil {
			if last, isKnown := stages[record.Proof.Chain]; isKnown {
				chains[record.Proof.Chain] = last
			}
		}
	}
	return chains
}

// startPoolShareDownloads has a new worker of a malicious operator keep asking the endpoints of
// sharers for each plain share of the chain that ends in last. It counts the bytes that arrive.
func (c *cluster) startPoolShareDownloads(last roundrecord.Stage, sharers []int) *atomic.Int64 {
	liar := c.malicious[0]
	publicKey, key, _ := ed25519.GenerateKey(nil)
	certificate := cryptotest.Must(transport.IssueWorkerCertificate(c.network.IdentityKeys[liar-1], c.network.ID, publicKey))
	client := cryptotest.Must(transport.Listen(transport.Config{
		Self: liar, PrivateKey: key, WorkerCertificate: certificate, Roster: transport.NewRoster(c.network.Operators),
		Scope: c.network.ID, ListenAddress: "127.0.0.1:0",
	}))
	c.Cleanup(client.Close)
	_, layouts := pool.NewLocalLayouts(c.Context(), pool.Endpoint{Weight: 1})
	downloader, byteCount := bulk.NewDownloader(client, layouts[0]), new(atomic.Int64)
	store := cryptotest.Must(bulk.NewStore(c.TempDir()))
	for _, sharer := range sharers {
		for index, rows := range recordlog.ListSlices(last.RowCount, last.Position) {
			name := job.File{Kind: job.ShareFile, RowCount: last.RowCount, Scope: last.ID(), Operator: sharer}
			name = name.SelectSlice(index, rows)
			request := bulk.Request{
				Peer: sharer, Name: mixer.GetFileName(1, name), Connections: bulk.ConnectionRange{Count: 1},
				Locate: func(source pool.Announcement) []extent.Set {
					return mixer.LocateFile(name, source.GetWeights(1, last.RowCount).GetPartition(last.RowCount))
				},
				ReportProgress: func(size int64) { byteCount.Add(size) },
			}
			size := decrypt.GetShareSize(name.RowCount)
			file := store.OpenInMemory(request.Name, size, extent.NewSet(0, size))
			go func() {
				for c.Context().Err() == nil && downloader.Download(c.Context(), file, request) != nil {
					time.Sleep(pollInterval)
				}
			}()
		}
	}
	return byteCount
}

// The last shuffler tags a row of the second range. All four malicious operators ask two honest pools for
// the shares of that chain and of the next, while the decision is delayed and a worker is replaced.
func TestPoolsReleaseNoShareBeforeTheGate(t *testing.T) {
	const tagger, replacedIndex = 1, 4
	pooled := []int{replacedIndex, 6}
	c := startClusterWith(t, []int{tagger, 3, 5, 7}, pooled...)
	c.waitForEach(pooled, "two active workers", func(index int) bool { return c.countActiveWorkers(index) == 2 })
	payloads := testnet.GeneratePayloads(poolRowCount - rowCount)
	c.submitPayloads(payloads)
	c.payloads = append(c.payloads, payloads...)
	c.waitForEach(testnet.ListOperators(operatorCount), "healthy connections after the burst", c.isConnected)

	c.setRewriter(testnet.ListOperators(operatorCount), dropCommits)
	tagLastRow := alterAt(5*poolRowCount*elgamal.PointSize, func(column []byte) {
		tagPoint(column[len(column)-elgamal.PointSize:])
	})
	c.nodes[tagger].setBehaviour(behaviour{
		rewriteMessage: dropCommits, filterInbound: ignoreProofsAndComplaints,
		alterFile: func(kind job.FileKind, offset int, data []byte) {
			if kind == job.ListFile {
				tagLastRow(offset, data)
			}
		},
	})
	c.closeRound(1)
	c.waitForEach(c.honest, "a verified chain over the proposed input set", c.hasVerifiedChain)

	// requestShares returns the bytes that have arrived for the chains with the tag, and for the others.
	byteCounts := map[protocol.Hash]*atomic.Int64{}
	requestShares := func(rewrite func(machine.Message) machine.Message) (taggedCount, validCount int64) {
		for chain, last := range c.listProvedChains() {
			if byteCounts[chain] == nil {
				byteCounts[chain] = c.startPoolShareDownloads(last, pooled)
			}
			if last.Operator == tagger {
				taggedCount += byteCounts[chain].Load()
			} else {
				validCount += byteCounts[chain].Load()
			}
		}
		c.requestShares(rewrite, slices.Collect(maps.Keys(byteCounts))...)
		return taggedCount, validCount
	}
	requestShares(dropCommits)
	c.waitForStatuses()
	replaced := c.nodes[replacedIndex]
	replaced.hasLostWorker.Store(true)
	replaced.workers[1].stop()
	c.waitUntil("a layout without the worker", func() bool { return c.countActiveWorkers(replacedIndex) == 1 })
	c.startWorker(replacedIndex, replaced.workers[1])
	c.waitForStatuses()
	if taggedCount, validCount := requestShares(dropCommits); taggedCount+validCount > 0 {
		t.Errorf("%d bytes of shares were fetched before the decision", taggedCount+validCount)
	}

	keepMessage := func(message machine.Message) machine.Message { return message }
	c.setRewriter(c.honest, nil)
	c.waitUntil("the bytes of a share", func() bool {
		_, validCount := requestShares(keepMessage)
		return validCount > 0
	})
	c.expectOutputs(1, c.payloads) // It fails for a key or a share of an invalid chain, or before the decision.
	if taggedCount, _ := requestShares(keepMessage); taggedCount > 0 {
		t.Errorf("%d bytes of shares were fetched for the tagged list", taggedCount)
	}
	// On an overloaded machine, the tagger can be skipped before any operator reads its proof.
	accused := c.verifyEvidence(protocol.EvidenceBadShuffleProof)
	isRead := c.listEventOperators(timeline.EventProofReceived).Contains(tagger)
	if isRead && !slices.Equal(accused, []int{tagger}) {
		t.Errorf("evidence against operators %v, expected %d", accused, tagger)
	}
	t.Logf("%d chains were proved, with evidence against %v", len(byteCounts), accused)
}
