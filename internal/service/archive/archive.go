// Package archive keeps published rounds and evidence on disk. It runs the jobs
// of package publish, checks every byte that it serves, and reports whatever is
// missing or damaged to its Repairer. It never contacts a peer itself.
// With a Bucket, only the record of an old round stays in the data directory.
//
// The package owns these entries of the data directory:
//
//	rounds/N/         the transcript files of round N
//	rounds/N/.record  the header and the hash of each file that the round holds
//	rounds/N/.parts/  what the Storage keeps about the files that it holds instead
//	rounds/.network   the ID of the network, as in the entry network
//	rounds/.first-retained  the first round that pruning has not given up
//	rounds/.summary   the rounds that a start need not inspect
//	rounds/.incoming/ downloads that are not verified yet
//	evidence/         proofs of misbehaviour and the files that they name
//
// rounds/ may be on a file system of its own. A published round's record is its
// commit point: it is replaced atomically, after the files that it lists are synced.
package archive

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// RoundsName is the entry of the data directory that holds the transcripts.
	RoundsName   = "rounds"
	evidenceName = "evidence"
	incomingName = RoundsName + "/.incoming"

	directoryMode = 0o755
	fileMode      = 0o644
)

var (
	// ErrUnavailable means that published data is missing or damaged here. The
	// archive has begun to fetch it from peers.
	ErrUnavailable = errors.New("data is being fetched from other operators")
	// ErrNoSource means that a download failed with every connected peer. A Repairer wraps it with the error of each.
	ErrNoSource = errors.New("no peer supplied it")
	// ErrPruned means that a transcript is older than Config.Retention.
	ErrPruned = errors.New("transcript is past retention")
	// ErrUnobtainable means that a transcript is missing here, and that the peers have pruned or lost it.
	ErrUnobtainable = errors.New("no reachable operator has the transcript any longer")
)

// Config holds the dependencies of an Archive. Every function is required and
// must be safe for concurrent use.
type Config struct {
	Directory string // The data directory.
	Network   *protocol.Network
	Signer    roundrecord.Signer
	// FindEarlierSigner returns this operator in the roster of a round before that of Network, or nil if it was no member.
	FindEarlierSigner func(round uint64) roundrecord.Signer
	Storage           Storage
	// Bucket is optional, and takes all but the latest rounds. PaceUpload, also optional, admits the bytes sent to it.
	Bucket     *Bucket
	PaceUpload objectstore.Pacer
	// PublishedRound is the last round that the publish machine has recorded as published.
	PublishedRound uint64
	// IsPruningOnly means that the archive gets no jobs, and so stays at PublishedRound while the network continues.
	IsPruningOnly bool
	// IsForked reports whether the operator has seen a fork. Pruning then stops, because a copy elsewhere may be of the other branch.
	IsForked func() bool
	// Retention is how long transcripts are kept. Zero keeps them all.
	Retention time.Duration
	// CheckMirror is optional, and returns nil if a mirror has the transcript of round. Pruning waits
	// for that, or without CheckMirror for a peer that keeps all transcripts, unless ShouldPruneLastCopy is set.
	CheckMirror         func(ctx context.Context, round uint64) error
	ShouldPruneLastCopy bool

	// The next two put each file into directory, or into the Storage.
	//
	// WriteInputFiles writes and syncs the files that follow from the decided value with digest.
	WriteInputFiles func(round uint64, digest protocol.Hash, directory string) ([]protocol.ManifestEntry, error)
	// LinkCascadeFiles adds the synced lists, proofs, shares and outputs of a non-empty round.
	LinkCascadeFiles func(round uint64, directory string) (CascadeFiles, error)
	// DescribeRound adds the timeline and its explanations to round, before that is stored.
	DescribeRound func(round *wire.Round)
	// ReportRound is called with each round that becomes available, in order.
	ReportRound func(round *wire.Round)
	// ReportResult is called with the kind and the error, or nil, of each job that a
	// header waits for.
	ReportResult func(job string, err error)

	Deliver func(machine.Result)
	Logger  *slog.Logger
}

// CascadeFiles is the cascade's part of a round's transcript.
type CascadeFiles struct {
	Mix   roundrecord.Mix
	Files []protocol.ManifestEntry
}

// Archive is the shell service for publish jobs. Its methods are safe for concurrent use.
type Archive struct {
	repairer Repairer
	config   Config
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	directory dataDirectory
	records   *recordStore
	manifests manifestSigner
	inventory *inventory
	growth    *growthMeter
	*evidenceStore
	*restorer

	publisher     *publisher
	scanner       *scanner
	pruner        *pruner
	uploader      *uploader
	storageWriter *storageWriter

	bucket atomic.Pointer[Bucket]

	chunkHashes chunkHashCache
	// objectChunkHashes is for the files in the bucket, which can be slow.
	objectChunkHashes chunkHashCache
	// recentChunkHashes is for the files that a round or a lagging peer waits for. Downloads
	// of older files neither delay nor evict them.
	recentChunkHashes chunkHashCache
}

// Open returns the archive in config.Directory. Its first call must be StartScans.
func Open(config Config) (*Archive, error) {
	directory := dataDirectory(config.Directory)
	a := &Archive{
		config:        config,
		directory:     directory,
		records:       &recordStore{directory: directory, networkID: config.Network.ID},
		manifests:     manifestSigner{directory, config.Network, config.Signer, config.FindEarlierSigner},
		growth:        new(growthMeter),
		evidenceStore: &evidenceStore{directory: directory, logger: config.Logger},
	}
	a.publisher = &publisher{archive: a, loggedAt: map[string]time.Time{}}
	a.scanner, a.pruner, a.uploader = &scanner{a}, &pruner{archive: a}, &uploader{a, newBacklog()}
	a.restorer, a.storageWriter = &restorer{a}, &storageWriter{archive: a, copies: newBacklog()}
	a.inventory = newInventory(config.PublishedRound, a.pruner.loadFirstRetainedRound(), config.Retention == 0)
	if config.Retention > 0 {
		a.growth.prunableBytes = map[uint64]int64{}
	}
	a.bucket.Store(config.Bucket)
	if err := os.RemoveAll(a.directory.getPath(incomingName)); err != nil {
		return nil, err
	}
	for _, name := range []string{RoundsName, evidenceName} {
		if err := durable.MakeDirectory(a.directory.getPath(name), directoryMode); err != nil {
			return nil, err
		}
	}
	// scanRounds does the same for the published rounds.
	for _, directory := range []string{a.directory.getPath(), a.directory.getPath(evidenceName), a.directory.getRoundDirectory(config.PublishedRound + 1)} {
		a.removeLeftoverFiles(directory)
	}
	if err := a.loadEvidence(); err != nil {
		return nil, err
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.logFailure("cannot store the first retained round", a.inventory.getFirstRetainedRound(), a.pruner.storeWatermark())
	return a, nil
}

// StartScans sets the repairer, and looks for missing and damaged files until Close.
func (a *Archive) StartScans(repairer Repairer) {
	a.repairer = repairer
	a.workers.Go(a.scanner.scanRounds)
	a.workers.Go(a.scanner.scrubRounds)
	a.workers.Go(func() {
		a.runBacklog(a.uploader.uploads, "cannot move a round to the bucket yet", a.uploader.uploadRound)
	})
	a.workers.Go(func() {
		a.runBacklog(a.storageWriter.copies, "cannot make a second copy of a round yet", a.storageWriter.copyRound)
	})
}

// Close cancels all jobs and background work and waits for them. Published
// rounds remain readable.
func (a *Archive) Close() {
	a.cancel()
	a.workers.Wait()
}

// Start begins job without blocking. It ignores the jobs of other services.
func (a *Archive) Start(job machine.Job) {
	switch job := job.(type) {
	case publish.PrepareTranscript:
		a.publisher.startOrdered(func() {
			// WriteTranscript repeats a preparation that failed.
			a.logFailure("cannot write the round's input files", job.Round, a.publisher.prepareTranscript(job.Draft))
		})
	case publish.WriteTranscript:
		a.publisher.startOrdered(func() {
			err := a.publisher.writeTranscript(job)
			a.publisher.logRetriedFailure("cannot write the transcript", job.Round, err)
			// An empty round has no cascade files, so its success says nothing about those.
			if a.config.ReportResult("store a transcript", err); job.Count > 0 {
				a.config.ReportResult("store a transcript with shuffles", err)
			}
			a.config.Deliver(publish.TranscriptWritten{Round: job.Round, Err: err})
		})
	case publish.PublishRounds:
		a.publisher.startOrdered(func() {
			round, err := job.Headers[len(job.Headers)-1].Round, a.publisher.publishRounds(job.Headers)
			a.publisher.logRetriedFailure("cannot publish the round yet", round, err)
			a.config.ReportResult("publish a round", err)
			a.config.Deliver(publish.RoundsPublished{Round: round, Err: err})
		})
	case publish.ReadHeaders:
		a.workers.Go(func() { a.config.Deliver(a.readHeaders(job)) })
	case roundrecord.Evidence:
		a.workers.Go(func() { a.logFailure("cannot store evidence", job.Round, a.SaveEvidence(job, "")) })
	}
}

func (a *Archive) logFailure(message string, round uint64, err error) {
	if err != nil && a.ctx.Err() == nil {
		a.config.Logger.Warn(message, "round", round, "error", err)
	}
}
