package operator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/eventloop"
	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/operator/rosterchange"
	"petrel.example/petrel/internal/peer/batchlink"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/runclock"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/service/admission"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/internal/service/inputset"
	"petrel.example/petrel/internal/service/keyring"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/internal/service/replication"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/worker"
	"petrel.example/petrel/protocol"
)

// lastStorePrefix and the start of the network ID name store.Options.LastUsedPath in the operator's directory.
const lastStorePrefix = ".last-store-"

// node constructs and connects the parts that depend on the open store. Each part owns its state.
type node struct {
	operator    *Operator
	store       *store.Store
	clock       *runclock.Clock
	loop        *eventloop.Loop
	disks       *health.Disks
	health      *health.Monitor
	reporter    *roundReporter
	transport   *transport.Transport
	peerWorkers bulk.ReachabilityMonitor
	sender      Sender
	batchLink   *batchlink.Sender
	bodies      *batchstore.Locator
	admission   *admission.Service
	inputSets   *inputset.Service
	keyring     *keyring.Service
	exchange    *rosterchange.Exchange
	mixer       *mixer.Mixer
	workFiles   *bulk.Store
	fileServer  bulk.Server
	storage     *parts.Storage
	archive     *archive.Archive
	replication *replication.Service
	pool        *membership.Coordinator
	layouts     layoutHistory
	closers     closers
	// pruningArchive is nil until the node has stopped, and resumePruning has opened the same directory.
	pruningArchive atomic.Pointer[archive.Archive]
}

// closers stops services in the reverse order of their creation.
type closers []func()

func (c *closers) add(closeService func()) { *c = append(*c, closeService) }

func (c *closers) closeAll() {
	for _, closeService := range slices.Backward(*c) {
		closeService()
	}
}

// openNode opens the data directory and makes the result the current node.
func (o *Operator) openNode(options store.Options) (_ *node, err error) {
	n := &node{operator: o, clock: runclock.New(), storage: o.newStorage()}
	if n.store, err = o.openStore(options); err != nil {
		return nil, err
	}
	startWrites, err := o.listRosterStartWrites(n.store)
	if err == nil {
		err = n.store.Apply(startWrites)
	}
	if err == nil {
		n.bodies, err = batchstore.NewLocator(n.store)
	}
	if err == nil {
		n.loop, err = o.restoreLoop(n.store, n.clock, !n.bodies.HasAllBodies())
	}
	if err != nil {
		return nil, errors.Join(err, n.store.Close())
	}
	n.disks = health.NewDisks(o.getDataPath(), o.network.ID, n.clock)
	n.health = health.NewMonitor(health.Config{
		Loop: n.loop, Disks: n.disks, Quorum: o.network.Quorum(), Clock: n.clock, Logger: o.logger,
		HasLayout: n.hasLayout, IsRetired: o.membership.IsRetired,
	})
	for _, start := range []func() error{n.startTransport, n.startKeyring, n.startExchange, n.startArchive, n.startMixer, n.startAdmission, n.startPool} {
		if err := start(); err != nil {
			return nil, errors.Join(err, n.close())
		}
	}
	n.checkDisks()
	o.node.Store(n)
	return n, nil
}

func (o *Operator) openStore(options store.Options) (*store.Store, error) {
	options.LastUsedPath = o.options.Directory.GetPath(fmt.Sprintf("%s%.16s", lastStorePrefix, o.network.ID.String()))
	return store.Open(o.getDataPath(), options)
}

// restoreLoop returns an event loop with the replica that records hold.
func (o *Operator) restoreLoop(records *store.Store, clock *runclock.Clock, lacksBodies bool) (*eventloop.Loop, error) {
	loss := records.GetLoss()
	if loss != store.LossNone {
		o.logLoss(loss)
	}
	restored := replica.New(replica.Config{
		Self:         o.keys.Operator(),
		Network:      o.network,
		Keys:         o.keys,
		IsDataLost:   loss != store.LossNone,
		IsDataCopied: loss == store.LossCopied || loss == store.LossUnreadable,
		Nonce:        rand.Uint64(),
		Host:         o.describeHost(),
		Cascade:      o.options.Cascade,
		LacksBodies:  lacksBodies,
		MaxRowCount:  mixer.GetMaxRowCount(),
	})
	// A read-only store can still belong to the previous roster.
	startWrites, err := o.listRosterStartWrites(records)
	if startWrites == nil && err == nil {
		err = records.Load(restored.Restore)
	}
	for _, write := range startWrites {
		err = errors.Join(err, restored.Restore(write.Key, write.Value))
	}
	if err != nil {
		return nil, err
	}
	loop := eventloop.New(eventloop.Config{
		Replica: restored, Store: records, OperatorCount: o.network.OperatorCount(),
		GetTime: o.options.GetTime, Clock: clock,
	})
	return loop, restored.CheckMarkers()
}

func (o *Operator) logLoss(reason store.Loss) {
	o.logger.Warn("the data directory counts as lost: waiting for a quorum of peers with intact data", "reason", reason)
}

func (n *node) startTransport() (err error) {
	if n.transport, err = n.operator.listenForPeers(n.loop.GetStatus(), n.receiveFrame); err != nil {
		return err
	}
	n.closers.add(n.transport.Close)
	n.reporter = &roundReporter{operator: n.operator, loop: n.loop, meter: n.operator.newMeter(n.transport)}
	n.batchLink = batchlink.NewSender(n.transport, n.transport.GetScheduler(), func(peer int, frame []byte) {
		n.transport.Send(peer, transport.Data, frame)
	})
	n.closers.add(n.batchLink.Close)
	n.sender = transportSender{n.transport, n.batchLink}
	if wrapSender := n.operator.options.WrapSender; wrapSender != nil {
		n.sender = wrapSender(n.sender)
	}
	return nil
}

// startArchive starts the archive with the services that write its files.
func (n *node) startArchive() (err error) {
	n.inputSets = inputset.New(inputset.Config{
		CreateFile: func(path string, size int64) (*os.File, error) { return n.workFiles.CreateFile(path, size) },
		ExportSubmissions: func(ctx context.Context, list inputrows.ListID, rowCount int, directory string) (protocol.ManifestEntry, error) {
			return n.mixer.ExportSubmissions(ctx, list, rowCount, directory)
		},
		Bodies:       n.bodies,
		Records:      n.store,
		ReadInputIDs: func(round uint64) ([]protocol.SubmissionID, error) { return n.archive.ReadInputIDs(round) },
		Deliver:      n.loop.AddResult,
	})
	n.closers.add(n.inputSets.Close)

	n.archive, err = n.operator.openArchive(n.loop.GetStatus, &n.closers, archive.Config{
		Storage:          n.storage,
		PaceUpload:       worker.NewUploadPacer(n.transport.GetScheduler()),
		WriteInputFiles:  n.inputSets.WriteFiles,
		LinkCascadeFiles: func(round uint64, path string) (archive.CascadeFiles, error) { return n.mixer.LinkFiles(round, path) },
		DescribeRound:    n.reporter.describeRound,
		ReportRound:      n.reporter.reportRound,
		ReportResult:     n.health.ReportJobResult,
		Deliver:          n.loop.AddResult,
	})
	if err != nil {
		return err
	}
	n.replication = n.operator.startReplication(n.loop.GetStatus, n.transport, n.disks, &n.closers, replication.Config{
		Archive:       n.archive,
		ListPeers:     func() []int { return listPeers(n.loop.GetStatus()) },
		HasDiskFailed: n.health.HasTranscriptDiskFailed,
		HasWorkers:    n.storage.HasMembers,
	})
	return nil
}

// admissionStore reports the free space of the fullest file system to admission.
type admissionStore struct {
	*store.Store
	disks   *health.Disks
	workers *parts.Storage
}

func (s admissionStore) GetFreeBytes(reservedBytes uint64) (uint64, error) {
	freeBytes, err := s.disks.GetFreeBytes(reservedBytes)
	if workerBytes, hasWorkers := s.workers.GetFreeBytes(); hasWorkers {
		freeBytes = min(freeBytes*health.WorkerBytesPerCoordinatorByte, workerBytes)
	}
	return freeBytes, err
}

func (n *node) startAdmission() (err error) {
	o := n.operator
	n.admission, err = admission.New(admission.Config{
		Self:           o.keys.Operator(),
		Network:        o.network,
		Signer:         o.keys,
		Store:          admissionStore{n.store, n.disks, n.storage},
		Bodies:         n.bodies,
		GetFilter:      o.getSubmissionFilter,
		Deliver:        n.loop.AddResult,
		WaitForSync:    n.loop.WaitForSync,
		SendFrame:      n.sender.SendFrame,
		WouldDropReply: func(recipient int, hash protocol.Hash) bool { return n.transport.WouldDropReply(recipient, hash) },
		GetHealth: func() admission.Health {
			current, rates := n.health.GetAdmissionHealth(), n.transport.GetScheduler().GetRates()
			current.IsLinkCongested, current.MayLoseReplies = rates.IsCongested, rates.NeedsHeadroom
			return current
		},
		GetClientKey:      api.GetClientKey,
		GetReplyExtension: api.GetReplyExtension,
		GetTime:           o.options.GetTime,
		ReportEvidence:    n.saveBatchEvidence,
		ReadRound:         n.readPublishedRound,
		Logger:            o.logger,
	})
	if err == nil {
		n.closers.add(n.admission.Close)
		n.transport.Handle(batchlink.Pattern, batchlink.NewHandler(n.admission.ReceiveUnorderedFrame))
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

// run drives the replica until ctx is done or the node fails. It then closes the node.
func (n *node) run(ctx context.Context) error {
	ticks := &tickHandler{node: n}
	loops, ctx := errgroup.WithContext(ctx)
	if n.operator.membership.IsRetired { // It has no peers, and so never resumes signing.
		loops.Go(func() error { n.adoptLastHeader(); return nil })
	} else {
		n.transport.Start()
		loops.Go(func() error { return n.followRoster(ctx) })
		loops.Go(func() error { return n.exchange.Run(ctx) })
		loops.Go(func() error { n.peerWorkers.Run(ctx, n.transport); return nil })
	}
	loops.Go(func() error {
		return n.loop.Run(ctx, eventloop.Handlers{
			BeforeTick:     ticks.reportUsage,
			AfterTick:      ticks.reportFaults,
			StatusTaken:    ticks.observeStatus,
			RecordEvents:   n.reporter.recordEvents,
			SendMessage:    n.sender.SendMessage,
			StartJob:       n.startJob,
			RoundPublished: n.inputSets.Forget,
			ObserveSync:    n.operator.metrics.observeSync,
		})
	})
	loops.Go(func() error { return n.runHousekeeping(ctx) })
	loops.Go(func() error { return n.reporter.runSampling(ctx) })
	loops.Go(func() error { return n.clock.Run(ctx) })
	err := loops.Wait()
	if closeErr := n.close(); closeErr != nil && !errors.Is(err, store.ErrFailed) {
		n.operator.logger.Warn("cannot close the store", "error", closeErr)
	}
	return err
}

// close stops the services and releases the data directory. The event loop must not be running.
func (n *node) close() error {
	n.loop.Stop()
	n.closers.closeAll()
	return n.store.Close()
}
