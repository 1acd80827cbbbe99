package intake

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

const (
	testOperatorCount = 9
	testMaxRoundSize  = 40_000
	testRoundDuration = 30 * time.Second
	stepDuration      = 10 * time.Millisecond
)

var getTestNetwork = sync.OnceValue(func() *testnet.Network {
	return testnet.New(testOperatorCount, func(proposal *protocol.NetworkProposal) {
		proposal.MaxRoundSize, proposal.RoundDuration = testMaxRoundSize, testRoundDuration
	})
})

// node is one machine with a model of its shell.
type node struct {
	*Machine
	disk      map[string][]byte
	receipts  map[roundrecord.Tip][]protocol.Signature
	evidence  []roundrecord.Evidence
	delivered []roundrecord.Tip
}

// cluster connects nine machines. A message or batch takes one step to arrive.
type cluster struct {
	t       testing.TB
	network *testnet.Network
	nodes   []*node // Indexed by operator.
	elapsed time.Duration
	// isDropped decides the fate of each machine.Message and BatchVerified.
	isDropped         func(sender, recipient int, content any) bool
	fetchRequestCount int
	batchCount        uint64
}

func newCluster(t testing.TB) *cluster { return newClusterOfNetwork(t, getTestNetwork()) }

func newClusterOfNetwork(t testing.TB, network *testnet.Network) *cluster {
	c := &cluster{t: t, network: network, nodes: make([]*node, testOperatorCount+1)}
	c.healNetwork()
	for operator := 1; operator <= testOperatorCount; operator++ {
		c.nodes[operator] = &node{disk: map[string][]byte{}}
		c.restartNode(operator)
	}
	return c
}

func (c *cluster) healNetwork() { c.isolateNodes() }

func (c *cluster) isolateNodes(operators ...int) {
	c.isDropped = func(sender, recipient int, _ any) bool {
		return slices.Contains(operators, sender) || slices.Contains(operators, recipient)
	}
}

// restartNode discards the memory and the unapplied effects of operator.
func (c *cluster) restartNode(operator int) {
	n := c.nodes[operator]
	n.receipts = map[roundrecord.Tip][]protocol.Signature{}
	n.Machine = New(&machine.Env{
		Self: operator, Network: c.network.Network, Keys: c.network.GetKeys(operator), Wall: c.network.GenesisTime.Add(c.elapsed),
		Configuration: protocol.NewConfiguration(c.network.Network), ConfiguredLabel: 10,
	})
	for _, key := range slices.Sorted(maps.Keys(n.disk)) {
		if err := n.Restore(key, n.disk[key]); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *cluster) signBatch(lane *Lane, count int) roundrecord.SignedBatchHeader {
	c.batchCount++
	var bodyHash protocol.Hash
	binary.BigEndian.PutUint64(bodyHash[:], c.batchCount)
	return lane.Append(c.network.GetKeys(lane.next.Source), count, protocol.Hash{}, bodyHash)
}

// submitBatch extends lane as an honest source does.
func (c *cluster) submitBatch(lane *Lane, count int) roundrecord.Tip {
	return c.pushBatch(c.signBatch(lane, count), lane.next.Source)
}

// pushBatch delivers signed from its source to recipients.
func (c *cluster) pushBatch(signed roundrecord.SignedBatchHeader, recipients ...int) roundrecord.Tip {
	for _, recipient := range recipients {
		c.nodes[recipient].HandleResult(BatchVerified{Sender: signed.Header.Source, Batch: signed})
	}
	return roundrecord.NewTip(signed.Header)
}

func (c *cluster) runFor(duration time.Duration) {
	for range duration / stepDuration {
		c.elapsed += stepDuration
		var effects []machine.Effects
		for _, n := range c.nodes[1:] {
			n.env.Uptime += stepDuration
			n.env.Monotonic += stepDuration
			n.env.Wall = c.network.GenesisTime.Add(c.elapsed)
			n.Tick()
			effects = append(effects, n.env.TakeEffects())
		}
		for index, n := range c.nodes[1:] {
			c.applyEffects(n, effects[index])
		}
	}
}

func (c *cluster) setClock(elapsed time.Duration) {
	c.elapsed = elapsed - stepDuration
	c.runFor(stepDuration)
}

func (c *cluster) applyEffects(n *node, effects machine.Effects) {
	for _, write := range effects.Writes {
		if write.IsPrefixDelete {
			maps.DeleteFunc(n.disk, func(key string, _ []byte) bool { return strings.HasPrefix(key, write.Key) })
		} else {
			n.disk[write.Key] = write.Value
		}
	}
	for _, envelope := range effects.Messages {
		if _, isFetch := envelope.Message.(FetchRequest); isFetch {
			c.fetchRequestCount++
		}
		c.sendContent(n.env.Self, envelope.Recipient, envelope.Message)
	}
	for _, job := range effects.Jobs {
		switch job := job.(type) {
		case AuditLabel:
			n.HandleResult(LabelAudited{job.Label})
			c.applyEffects(n, n.env.TakeEffects())
		case IssueReceipts:
			n.receipts[job.Tip] = job.Acks
		case MarkDelivered:
			n.delivered = append(n.delivered, job.Tip)
		case roundrecord.Evidence:
			n.evidence = append(n.evidence, job)
		case SendBatches:
			for _, hash := range job.Hashes {
				var record headerRecord
				tip := roundrecord.Tip{Label: job.Label, Hash: hash}
				if err := machine.Decode(n.disk[formatKey(headerPrefix, tip)], &record); err != nil {
					c.t.Fatalf("operator %d sends a batch that is not on its disk: %v", n.env.Self, err)
				}
				ids := stripHead(n.disk[formatKey(idsPrefix, tip)], protocol.SubmissionIDSize)
				c.sendContent(n.env.Self, job.Recipient, BatchVerified{Sender: n.env.Self, Batch: record.Batch, IDs: ids})
			}
		}
	}
}

func (c *cluster) sendContent(sender, recipient int, content any) {
	for peer := 1; peer <= testOperatorCount; peer++ {
		if peer == sender || recipient != machine.AllPeers && recipient != peer || c.isDropped(sender, peer, content) {
			continue
		}
		if message, isMessage := content.(machine.Message); isMessage {
			c.nodes[peer].HandleMessage(sender, message)
		} else {
			c.nodes[peer].HandleResult(content)
		}
	}
}

func (c *cluster) checkReceipt(operator int, tip roundrecord.Tip, isExpected bool) {
	c.t.Helper()
	acks, isIssued := c.nodes[operator].receipts[tip]
	if isIssued != isExpected {
		c.t.Fatalf("operator %d, label %d: receipt issued %t, expected %t", operator, tip.Label, isIssued, isExpected)
	}
	if err := protocol.VerifyQuorum(c.network, tip.AckStatement(), acks); isIssued && err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) checkTips(operator int, label uint64, expected ...roundrecord.Tip) {
	c.t.Helper()
	slices.SortFunc(expected, roundrecord.Tip.Compare)
	if tips := c.nodes[operator].GetTips(label); !slices.Equal(tips, expected) {
		c.t.Fatalf("operator %d has tips %v, expected %v", operator, tips, expected)
	}
}
