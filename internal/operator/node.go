package operator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/roundtrace"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/bootclock"
	"petrel.example/petrel/internal/service/admission"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/inputset"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/internal/service/replication"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// workName is the entry of the data directory for the files of unpublished rounds.
const workName = "work"

// lastStorePrefix and the start of the network ID name store.Options.LastUsedPath in the operator's directory.
const lastStorePrefix = ".last-store-"

// node is the replica, its open store, its peer connections and its services.
type node struct {
	*Operator
	store       *store.Store
	replica     *replica.Replica // Used only by the event loop.
	transport   *transport.Transport
	sender      Sender
	admission   *admission.Service
	inputSets   *inputset.Service
	mixer       *mixer.Mixer
	archive     *archive.Archive
	replication *replication.Service
	closers     []func() // In order of creation.
	// pruningArchive is nil until the node has stopped, and resumePruning has opened the same directory.
	pruningArchive atomic.Pointer[archive.Archive]

	startTime  time.Time   // By bootclock.
	inputs     chan func() // Peer messages and admin requests, for the event loop.
	results    *resultQueue
	steps      chan step
	peerLimits peerLimits
	ctx        context.Context // Done once the event loop takes no more inputs.
	cancel     context.CancelFunc
	// syncWaiters belongs to the event loop, which moves it into the current step.
	syncWaiters []chan struct{}

	traces roundtrace.Recorder
	// sampledOpenRound belongs to the event loop. It follows the local clock, and is 0 before the first tick.
	sampledOpenRound uint64

	status     atomic.Pointer[replica.Status]
	disk       atomic.Pointer[diskStatus]
	syncStart  atomic.Pointer[time.Time] // Nil unless a write is being synced.
	probeStart atomic.Pointer[time.Time] // Nil unless measureDisk is running.
	// pauseCheckTime is the time of the latest deductPause.
	pauseCheckTime atomic.Pointer[time.Time]
	// isCatchUpSynced is true if the replica was caught up at the last tick whose jobs have started.
	isCatchUpSynced atomic.Bool
	// progressTime is the last time at which a round was published or none could be.
	progressTime     atomic.Pointer[time.Time]
	jobFaults        jobFaults
	latestInputCount atomic.Int64 // Of the latest non-empty round that this process has worked on.
	requestLoad      requestLoad
	loggedReadiness  readiness // Used only by the event loop.
}

func (o *Operator) newNode() *node {
	n := &node{
		Operator:   o,
		startTime:  bootclock.Now(),
		inputs:     make(chan func(), maxQueuedInputs),
		results:    newResultQueue(),
		steps:      make(chan step, maxQueuedSteps),
		peerLimits: newPeerLimits(o.network.OperatorCount()),
	}
	n.disk.Store(&diskStatus{})
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// openNode opens the data directory and makes the result the current node.
func (o *Operator) openNode(options store.Options) (_ *node, err error) {
	n := o.newNode()
	options.LastUsedPath = o.options.Directory.GetPath(fmt.Sprintf("%s%.16s", lastStorePrefix, o.network.ID.String()))
	if n.store, err = store.Open(o.getDataPath(), options); err != nil {
		return nil, err
	}
	for _, open := range []func() error{n.restoreReplica, n.listenForPeers, n.startServices} {
		if err := open(); err != nil {
			return nil, errors.Join(err, n.close())
		}
	}
	n.measureDisk()
	o.node.Store(n)
	return n, nil
}

func (n *node) restoreReplica() error {
	loss := n.store.GetLoss()
	if loss != store.LossNone {
		n.logLoss(loss)
	}
	n.replica = replica.New(replica.Config{
		Self:         n.keys.Operator(),
		Network:      n.network,
		Keys:         n.keys,
		IsDataLost:   loss != store.LossNone,
		IsDataCopied: loss == store.LossCopied || loss == store.LossUnreadable,
		Nonce:        rand.Uint64(),
		Host:         n.describeHost(),
		Cascade:      n.options.Cascade,
		MaxRowCount:  mixer.GetMaxRowCount(),
	})
	if err := n.store.Load(n.replica.Restore); err != nil {
		return err
	}
	n.setReplicaTime()
	n.status.Store(new(n.replica.GetStatus()))
	return n.replica.CheckMarkers()
}

func (n *node) logLoss(reason store.Loss) {
	n.logger.Warn("the data directory counts as lost: waiting for a quorum of peers with intact data", "reason", reason)
}

func (n *node) listenForPeers() error { return n.listenForFrames(n.receiveFrame) }

func (n *node) listenForFrames(receiveFrame func(int, transport.Stream, []byte)) (err error) {
	n.transport, err = transport.Listen(transport.Config{
		Self:          n.keys.Operator(),
		PrivateKey:    n.options.Directory.IdentityKey,
		Roster:        transport.NewRoster(n.getSettings().Operators),
		Scope:         n.network.ID,
		ListenAddress: n.options.Directory.Config.PeerListen,
		Overrides:     n.options.PeerOverrides,
		Receive:       receiveFrame,
		Logger:        n.logger,
	})
	if err != nil {
		return fmt.Errorf("peer_listen: %w", err)
	}
	n.refuseOutdatedPeers(n.status.Load().Configuration)
	n.sender = transportSender{n.transport}
	if n.options.WrapSender != nil {
		n.sender = n.options.WrapSender(n.sender)
	}
	return nil
}

// startArchive starts the archive with the services that write its files.
func (n *node) startArchive(listPeers func() []int, isPruningOnly bool) (err error) {
	n.inputSets = inputset.New(inputset.Config{
		CreateFile:   func(path string, size int64) (*os.File, error) { return n.mixer.Files.CreateFile(path, size) },
		Records:      n.store,
		ReadInputIDs: func(round uint64) ([]protocol.SubmissionID, error) { return n.archive.ReadInputIDs(round) },
		Deliver:      n.results.addResult,
	})
	n.closers = append(n.closers, n.inputSets.Close)

	n.archive, err = archive.Open(archive.Config{
		Directory:           n.getDataPath(),
		Network:             n.network,
		Signer:              n.keys,
		PublishedRound:      n.status.Load().PublishedRound,
		IsPruningOnly:       isPruningOnly,
		IsForked:            func() bool { return n.status.Load().IsHalted },
		Retention:           n.options.Directory.Config.Retention.Duration,
		CheckMirror:         n.newMirrorCheck(),
		ShouldPruneLastCopy: n.options.Directory.Config.ShouldPruneLastCopy,
		WriteInputFiles:     n.inputSets.WriteFiles,
		LinkCascadeFiles:    func(round uint64, path string) (mixer.Transcript, error) { return n.mixer.LinkFiles(round, path) },
		DescribeRound:       n.describeRound,
		ReportRound:         n.reportRound,
		ReportResult:        n.jobFaults.reportResult,
		Deliver:             n.results.addResult,
		Logger:              n.logger,
	})
	if err != nil {
		return err
	}
	n.replication = replication.Start(replication.Config{
		Archive:              n.archive,
		Network:              n.network,
		ListPeers:            listPeers,
		Client:               n.transport,
		IsBusy:               func() bool { return len(n.status.Load().Rounds) > 0 && n.status.Load().HasQuorum },
		HasDiskFailed:        n.hasTranscriptDiskFailed,
		GetFreeBytes:         n.getBackfillBytes,
		GetFreeEvidenceBytes: n.getEvidenceBytes,
		GetQueueDelay:        n.transport.GetScheduler().GetIncomingDelay,
		Logger:               n.logger,
	})
	n.closers = append(n.closers, n.archive.Close, n.replication.Close)
	n.transport.Handle(replication.PeerPattern, n.replication)
	return nil
}

func (n *node) startServices() (err error) {
	if err := n.startArchive(n.listPeers, false); err != nil {
		return err
	}
	if err := n.startMixer(n.getDataPath(workName)); err != nil {
		return err
	}

	n.admission, err = admission.New(admission.Config{
		Self:              n.keys.Operator(),
		Network:           n.network,
		Signer:            n.keys,
		Store:             admissionStore{n.store, n},
		Deliver:           n.results.addResult,
		WaitForSync:       n.waitForSync,
		SendFrame:         n.sender.SendFrame,
		WouldDropReply:    func(recipient int, hash protocol.Hash) bool { return n.transport.WouldDropReply(recipient, hash) },
		GetHealth:         n.getHealth,
		GetClientKey:      api.GetClientKey,
		GetReplyExtension: api.GetReplyExtension,
		GetTime:           n.options.GetTime,
		ReportEvidence:    n.archive.SaveBatchEvidence,
		ReadRound:         n.readPublishedRound,
		Logger:            n.logger,
	})
	if err == nil {
		n.closers = append(n.closers, n.admission.Close)
	}
	return err
}

func (n *node) readPublishedRound(round uint64) (admission.PublishedRound, error) {
	published, err := n.archive.GetRound(round)
	if err != nil {
		return admission.PublishedRound{}, err
	}
	ids, err := n.archive.ReadInputIDs(round)
	return admission.PublishedRound{Header: published.SignedHeader, IDs: ids}, err
}

// close stops the services and releases the data directory. The event loop must not be running.
func (n *node) close() error {
	n.closeServices()
	return n.store.Close()
}

func (n *node) closeServices() {
	n.cancel()
	for _, closeService := range slices.Backward(n.closers) {
		closeService()
	}
	if n.transport != nil {
		n.transport.Close()
	}
}

// getSettings returns the settings of the round that is open by the local clock.
func (n *node) getSettings() protocol.Settings {
	return n.status.Load().Configuration.Settings(n.network.OpenRound(n.options.GetTime()))
}

// listPeers returns the peers that are heard, in random order with suspected ones last.
func (n *node) listPeers() []int {
	var responsive, suspected []int
	peers := n.status.Load().Peers
	for _, i := range rand.Perm(len(peers)) {
		if peer := peers[i]; peer.IsHeard && peer.IsSuspected {
			suspected = append(suspected, peer.Operator)
		} else if peer.IsHeard {
			responsive = append(responsive, peer.Operator)
		}
	}
	return append(responsive, suspected...)
}

// transportSender implements Sender.
type transportSender struct{ transport *transport.Transport }

func (s transportSender) SendMessage(envelope machine.Envelope) {
	if frame := replica.EncodeMessage(envelope.Message); envelope.Recipient == machine.AllPeers {
		s.transport.Broadcast(transport.Control, frame)
	} else {
		s.transport.Send(envelope.Recipient, transport.Control, frame)
	}
}

func (s transportSender) SendFrame(recipient int, frame []byte, isReply bool) {
	if isReply {
		s.transport.SendReply(recipient, admission.GetBatchHash(frame), frame)
	} else {
		s.transport.Send(recipient, transport.Data, frame)
	}
}
