package gossip

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

type testOperator struct {
	*Exchange
	files []workspace.HeldFile
}

type delivery struct {
	sender, recipient int
	message           machine.Message
}

// testNetwork delivers each message delayTickCount ticks after it was sent, unless isLost says otherwise.
type testNetwork struct {
	operators      []*testOperator // By roster index.
	delayTickCount int
	isLost         func(delivery) bool
	tick           int
	inTransit      map[int][]delivery // By the tick of arrival.
	receivedSize   int                // Of operator 1.
}

func newTestNetwork(operatorCount, delayTickCount int) *testNetwork {
	n := &testNetwork{operators: make([]*testOperator, operatorCount+1), delayTickCount: delayTickCount,
		isLost: func(delivery) bool { return false }, inTransit: map[int][]delivery{}}
	for index := 1; index <= operatorCount; index++ {
		n.startOperator(index)
	}
	return n
}

func (n *testNetwork) startOperator(index int) {
	env := machinetest.NewEnv(index, len(n.operators)-1)
	log := recordlog.New(env, 1, exclusion.NewSet(env, 1), timeline.New(env, 1))
	n.operators[index] = &testOperator{Exchange: New(env, 1, log, &timing.Timing{IsLate: true})}
	env.Wall = env.Wall.Add(time.Duration(n.tick) * timing.PlanInterval)
}

// announceShare also gives operator one more file.
func (o *testOperator) announceShare(slice int) {
	share := roundrecord.CheckShare{Round: 1, Slice: roundrecord.Slice{Start: slice, End: slice + 1}, Operator: o.env.Self, Data: make([]byte, decrypt.CheckShareSize)}
	share.Signature = o.env.Keys.Sign(share.Statement())
	o.log.AnnounceRecord(recordlog.Record{CheckShare: &share}, nil)
	o.files = append(slices.Clip(o.files), workspace.HeldFile{Hash: protocol.Hash{byte(slice), byte(slice >> 8)}})
}

func (n *testNetwork) runTicks(count int) {
	for range count {
		n.tick++
		for _, arrived := range n.inTransit[n.tick] {
			if arrived.recipient == 1 {
				n.receivedSize += len(machine.Encode(arrived.message))
			}
			switch recipient := n.operators[arrived.recipient]; message := arrived.message.(type) {
			case Status:
				recipient.HandleStatus(arrived.sender, message)
			case recordlog.Records:
				recipient.log.AddRecords(message.Records)
			}
		}
		delete(n.inTransit, n.tick)
		for _, o := range n.operators[1:] {
			o.env.Uptime += o.timing.GetStatusInterval()
			o.SendStatus(Status{Files: o.files}, 0)
			for _, envelope := range o.env.TakeEffects().Messages {
				for peer := range o.env.GetPeers().All() {
					sent := delivery{o.env.Self, peer, envelope.Message}
					if (envelope.Recipient == peer || envelope.Recipient == machine.AllPeers) && !n.isLost(sent) {
						n.inTransit[n.tick+n.delayTickCount] = append(n.inTransit[n.tick+n.delayTickCount], sent)
					}
				}
			}
		}
	}
}

// Each operator must receive every record, and each peer's ID of it. Neither a long round nor queued messages add much.
func TestTrafficIsProportionalToTheRecords(t *testing.T) {
	const operatorCount = 17
	for _, delayTickCount := range []int{1, 10} {
		n := newTestNetwork(operatorCount, delayTickCount)
		n.runTicks(3 * delayTickCount)
		n.receivedSize = 0
		for slice := range operatorCount {
			for _, o := range n.operators[1:] {
				o.announceShare(slice)
			}
			n.runTicks(1)
		}
		n.runTicks(40)
		records := n.operators[1].log.ListRecords()
		neededSize := len(machine.Encode(records)) + (operatorCount-1)*len(records)*recordlog.RecordIDSize
		t.Logf("delayTickCount=%d: received %d bytes, needed %d", delayTickCount, n.receivedSize, neededSize)
		if len(records) != operatorCount*operatorCount || n.receivedSize > 3*neededSize {
			t.Errorf("received %d records in %d bytes, expected all in at most %d", len(records), n.receivedSize, 3*neededSize)
		}
	}
}

func TestRecordsAndFilesConvergeAfterLossesAndRestarts(t *testing.T) {
	const operatorCount = 5
	for seed := range uint64(100) {
		random, n := rand.New(rand.NewPCG(seed, 0)), newTestNetwork(operatorCount, 1)
		isCut := func(sent delivery) bool { return sent.sender == 1 && sent.recipient == 2 }
		n.isLost = func(sent delivery) bool { return isCut(sent) || random.IntN(3) == 0 }
		for slice := range 40 {
			switch index := 1 + random.IntN(operatorCount); random.IntN(8) {
			case 0:
				n.startOperator(index)
			case 1:
				n.operators[index].files = n.operators[index].files[len(n.operators[index].files)/2:]
			default:
				n.operators[index].announceShare(slice)
			}
			n.delayTickCount = 1 + random.IntN(3)
			n.runTicks(1)
		}
		n.isLost, n.delayTickCount = isCut, 1
		n.runTicks(15)
		for _, o := range n.operators[1:] {
			if count, expected := len(o.log.ListRecords()), len(n.operators[1].log.ListRecords()); count != expected {
				t.Fatalf("seed %d: operator %d has %d records, expected %d", seed, o.env.Self, count, expected)
			}
			known := n.operators[3].GetStatus(o.env.Self)
			if !slices.Equal(known.Files, o.files) || !slices.Equal(known.RecordIDs, o.log.GetRecordIDs()) {
				t.Fatalf("seed %d: operator 3 knows %+v of operator %d, which has %v", seed, known, o.env.Self, o.files)
			}
		}
	}
}
