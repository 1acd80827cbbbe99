// Package admission is the I/O shell of package intake. It verifies clients'
// submissions, groups them into batches and answers with receipts or refusals.
// It also sends batches to peers, and verifies those that peers send.
//
// The Service and each Worker of a pool run the same batcher on what reaches their process. A Worker stores
// the bodies itself, and passes on only their IDs. The Service alone has the index, checks the capacity and signs.
package admission

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// Store is read access to the records of the intake machine and to their disk.
type Store interface {
	intake.Records
	// GetFreeBytes returns the free space. Up to reservedBytes of the files of unpublished
	// rounds count as free, because the caller subtracts that much for them.
	GetFreeBytes(reservedBytes uint64) (uint64, error)
}

// Health is the operator's ability to obtain receipts.
type Health struct {
	IsRecovering bool
	HasQuorum    bool
	// UnreadyReason is any other reason for which the operator is not ready.
	UnreadyReason wire.UnreadyReason
	// IsLinkCongested says that the outgoing link has no room for another batch. The operator stays ready.
	IsLinkCongested bool
	// MayLoseReplies says that the link is congested, or has just been.
	MayLoseReplies bool
	// MaxRowCount is the size of the largest round that fits the operators' memory. 0 means unlimited.
	MaxRowCount int
	// RowTime is the time that a quorum needs for each row of a round, by its self-tests. 0 means unknown.
	RowTime time.Duration
}

// Config connects a Service to its operator. Every field is required, and every
// function must be safe for concurrent use.
type Config struct {
	Self    int
	Network *protocol.Network
	Signer  roundrecord.Signer
	Store   Store
	Bodies  *batchstore.Locator
	// Deliver passes results to the intake machine, in call order.
	Deliver func(machine.Result)
	// WaitForSync returns once the writes of all delivered results are synced, or the operator stops.
	WaitForSync func()
	// SendFrame queues frame for the ReceiveFrame of the peer recipient, without blocking.
	// isReply says that recipient has asked for the frame.
	SendFrame func(recipient int, frame []byte, isReply bool)
	// WouldDropReply reports whether SendFrame would drop a reply with the batch hash, mainly because it is queued already.
	WouldDropReply func(recipient int, hash protocol.Hash) bool
	// GetHealth is called for each request and must not block.
	GetHealth func() Health
	// GetClientKey identifies the client of a Submit call, for fair queuing.
	GetClientKey func(ctx context.Context) string
	// GetReplyExtension returns how long a Submit call may still wait for deferred acks, once its ctx is done.
	GetReplyExtension func(ctx context.Context) time.Duration
	// GetTime returns the wall clock time.
	GetTime func() time.Time
	// ReportEvidence receives evidence and the file that it names, if any, at most once
	// for each kind, source and label.
	ReportEvidence func(evidence roundrecord.Evidence, body []byte)
	// GetFilter returns the coordinator's own way to submit, or nil while it has none. Only a pool needs it.
	GetFilter func() Filter
	ReadRound func(round uint64) (PublishedRound, error)
	Logger    *slog.Logger
}

// Service runs the jobs of the intake machine, except BuildInputSet.
type Service struct {
	*verifier
	config Config
	index  *index
	// publishedSample has the rounds with rows that this process has seen published.
	publishedSample atomic.Pointer[mixingSample]

	capacityWarnings rate.Sometimes

	ackRequests *fairQueue[requestClass, ackRequest]
	// laneMutex is held from the check of a new batch's room until its delivery.
	laneMutex sync.Mutex
	// lanes maps a label to its *ownLane. Only the holder of laneMutex changes it.
	lanes sync.Map
	// laneID is random, so that it is new also after the loss of the disk.
	laneID uint64

	duplicateBytes, unsyncedSize atomic.Int64
	// sendQueues is indexed by recipient, with machine.AllPeers at 0.
	sendQueues []chan intake.SendBatches

	// windowChanged is replaced and closed after each change of the window.
	windowChanged atomic.Pointer[chan struct{}]
}

// New indexes the stored batches and starts the service.
func New(config Config) (*Service, error) {
	s := &Service{
		config:           config,
		index:            newIndex(config.Self),
		capacityWarnings: rate.Sometimes{Interval: time.Minute},
		laneID:           rand.Uint64(),
		ackRequests:      newFairQueue[requestClass, ackRequest](),
	}
	if err := s.index.loadBatches(config.Store); err != nil {
		return nil, err
	}
	s.verifier = newVerifier(context.Background(), config.Network, config.GetClientKey, s)
	s.windowChanged.Store(new(make(chan struct{})))
	s.publishedSample.Store(&mixingSample{})
	for recipient := range config.Network.OperatorCount() + 1 {
		capacity := maxQueuedReplies
		if recipient == machine.AllPeers {
			capacity = maxQueuedBroadcasts
		}
		queue := make(chan intake.SendBatches, capacity)
		s.sendQueues = append(s.sendQueues, queue)
		s.workers.Go(func() { s.runSender(queue) })
	}
	s.workers.Go(s.runRequestPasses)
	s.workers.Go(s.runAckRequester)
	s.workers.Go(func() { s.runLoadMonitor(s.assessBacklogs) })
	s.workers.Go(s.runReceivePasses)
	s.workers.Go(s.requestMissingBodies)
	return s, nil
}

// Start runs job without blocking. It ignores the jobs of other services.
func (s *Service) Start(job machine.Job) {
	switch job := job.(type) {
	case intake.SetWindow:
		previous := *cmp.Or(s.window.Load(), &intake.Window{})
		s.recordPublication(previous, job.Window)
		s.index.recordCutoffs(previous.ClosedRound, job.Window.ClosedRound)
		s.window.Store(&job.Window)
		s.index.deleteLabelsBelow(job.Window.PublishedRound)
		s.config.Bodies.SetWindow(job.Window)
		close(*s.windowChanged.Swap(new(make(chan struct{}))))
	case intake.BodyOnWorkers:
		s.config.Bodies.AddBatch(job.Header)
	case intake.BodyRestored:
		s.config.Bodies.RemoveBatch(job.Tip)
	case intake.IndexBatch:
		s.index.addStoredBatch(job)
	case intake.IndexExcessBatch:
		s.index.addExcessBatch(job.Tip)
	case intake.AuditLabel:
		s.startAudit(job)
	case intake.MarkDelivered:
		if batch := s.index.findBatch(job.Tip); batch != nil {
			batch.deliveryTime.Store(new(time.Now()))
		}
	case intake.IssueReceipts:
		s.index.setAcks(job.Tip, job.Acks)
	case intake.SendBatches:
		if s.releaseWorkerBatch(job) {
			return
		}
		select {
		case s.sendQueues[job.Recipient] <- job:
		default: // The recipients fetch what they lack.
		}
	}
}

// IsPending reports whether id is in a batch whose label can still be published.
// The caller first checks that round id.Label did not publish it.
func (s *Service) IsPending(id protocol.SubmissionID) bool {
	return s.index.findEntry(id).batch != nil
}

// CountSubmissions returns the number of distinct IDs that this operator has for label.
func (s *Service) CountSubmissions(label uint64) int { return s.index.countIDs(label, label) }
