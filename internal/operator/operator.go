// Package operator is one operator process. It connects the replica to its
// store, its peers and the services that run its jobs, and serves the public API
// and the admin listener. Package eventloop drives the replica, and package health
// decides whether the operator is ready.
package operator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/operator/rosterchange"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/buildinfo"
	"petrel.example/petrel/internal/platform/descriptors"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// Options configures an Operator. Directory and Logger are required.
type Options struct {
	Directory     *operatordir.Directory
	PeerOverrides map[int]string
	Store         store.Options
	Logger        *slog.Logger
	// IsLossAccepted is recovery.Host.IsLossAccepted.
	IsLossAccepted bool
	RestartKeys    RestartKeys

	// GetTime is the wall clock. The default is time.Now.
	GetTime func() time.Time
	// WrapSender, if set, intercepts everything that goes to peers on the frame streams.
	WrapSender func(Sender) Sender
	// WrapOutput, if set, intercepts what the mixer writes to its files.
	WrapOutput func(job.File, io.Writer) io.Writer
	// MaxCachedRowCount, if set, replaces the default of mixer.WorkerConfig.
	MaxCachedRowCount int
	Cascade           cascade.Options
	// WrapFileServer, if set, intercepts the peers' requests for those files.
	WrapFileServer func(*bulk.Store) http.Handler
}

// Sender queues traffic for peers. Its methods never block and are called concurrently.
type Sender interface {
	// SendMessage sends a state machine's message on the control stream.
	SendMessage(envelope machine.Envelope)
	// SendFrame sends a frame of package admission on the data stream. isReply says that recipient has asked for it.
	SendFrame(recipient int, frame []byte, isReply bool)
}

// Operator holds the keys and settings of the process. Everything that depends on
// the store is in its node.
type Operator struct {
	apiServer        atomic.Pointer[api.Server] // Nil until the API has started.
	submissionFilter atomic.Value               // The API's backend, as an admission.Filter.
	options          Options
	logger           *slog.Logger
	// network has the roster of membership. Without one, it is the network file, and keys is nil.
	network        *protocol.Network
	membership     rosterchange.Membership
	rosters        *rosterchange.Tracker
	rosterWarnings rate.Sometimes
	keys           *roundrecord.Keys
	shareKey       *shareKey
	tls            *certificateLoader // Nil for plain HTTP.
	apiListener    apiListener
	metrics        *metrics
	turnSeconds    *prometheus.CounterVec
	node           atomic.Pointer[node]
	bucket         atomic.Pointer[archive.Bucket] // Nil if the archive has none.
	// isAwaitingHandover is set while a successor is past its genesis time, and lacks the proof of the handover.
	isAwaitingHandover atomic.Bool
}

// New reads and checks the files of the operator's directory, except for its data.
func New(options Options) (_ *Operator, err error) {
	if options.GetTime == nil {
		options.GetTime = time.Now
	}
	history, err := loadHistory(options.Directory)
	if err != nil {
		return nil, err
	}
	membership, _, err := history.FindMembership(options.Directory.GetPublicKey())
	if err != nil {
		return nil, err
	}
	o := &Operator{
		options: options, logger: options.Logger, network: cmp.Or(membership.Configuration, history.Configuration).Network(),
		membership: membership, rosters: rosterchange.NewTracker(history, options.Logger),
		rosterWarnings: rate.Sometimes{Interval: time.Minute},
	}
	if err := archive.CheckNetwork(options.Directory.GetPath(operatordir.DataName), o.network.ID); err != nil {
		return nil, err
	}
	if o.options.PeerOverrides, err = translateOverrides(options.PeerOverrides, o.network); err != nil {
		return nil, err
	}
	if o.shareKey, err = loadShareKey(options.Directory, o.network.GetFile(), options.RestartKeys); err != nil {
		return nil, err
	}
	if o.tls, err = newCertificateLoader(options.Directory, o.logger); err != nil {
		return nil, err
	}
	if membership.Configuration == nil {
		return o, checkNewcomer(options.Directory)
	}
	if o.keys, err = roundrecord.NewKeys(o.network, options.Directory.IdentityKey); err != nil {
		return nil, err
	}
	if err := o.loadBucket(options.Directory); err != nil {
		return nil, err
	}
	o.metrics = newMetrics(o)
	o.metrics.registry.MustRegister(prometheus.CollectorFunc(o.collectBacklogs))
	o.turnSeconds = newTurnCounter(o.metrics.registry)
	return o, nil
}

// Run serves until ctx is done, and then shuts down gracefully and returns nil.
// It must be called once. After a storage failure or a roster change it returns ErrNeedsRestart.
func (o *Operator) Run(ctx context.Context) error {
	descriptors.GrowTable()
	var err error
	if o.keys != nil {
		err = o.runMember(ctx)
	}
	if errors.Is(err, replica.ErrLaterRoster) {
		o.logger.Warn(operatordir.RostersName+" is missing or outdated: asking the other operators for it", "error", err)
	}
	if o.keys == nil || errors.Is(err, replica.ErrLaterRoster) {
		err = o.runJoining(ctx)
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (o *Operator) runMember(ctx context.Context) error {
	o.logStart()
	current, err := o.openNode(o.options.Store)
	if errors.Is(err, store.ErrDiskFull) && o.options.Directory.Config.Retention.Duration > 0 {
		if pruneErr := o.pruneFullDisk(ctx); pruneErr != nil {
			return errors.Join(err, pruneErr)
		}
		current, err = o.openNode(o.options.Store)
	}
	if err != nil {
		return err
	}
	if err := archive.RecordNetwork(o.options.Directory.GetPath(operatordir.DataName), o.network.ID); err != nil {
		o.logger.Warn("cannot record the network ID in the data directory", "error", err)
	}
	// The node outlives ctx, so that requests in flight still get their receipts.
	nodeContext, stopNode := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopNode(nil)
	stopServers, err := o.startServers(stopNode)
	if err != nil {
		return errors.Join(err, current.close())
	}
	defer stopServers()
	go handoverSender{o}.runHandover(nodeContext)
	defer context.AfterFunc(ctx, func() {
		o.logger.Info("shutting down")
		stopServers()
		stopNode(nil)
	})()

	err = current.run(nodeContext)
	o.apiListener.retainSocket(err)
	if errors.Is(err, store.ErrFailed) {
		o.logger.Error("storage failed: signing has stopped until the disk works and has space for a restart", "required_free_bytes", health.MinFreeBytes, "error", err)
		err = o.waitForFreeSpace(nodeContext, current)
	}
	return err
}

func (o *Operator) logStart() {
	self := o.network.Operators[o.keys.Operator()-1]
	o.logger.Info("starting", "operator", self.Index, "name", self.Name, "network_id", o.network.ID,
		"roster_id", o.network.GetRosterID(),
		"version", buildinfo.GetVersion(), "kernel", field.GetKernelName(),
		"gomaxprocs", runtime.GOMAXPROCS(0), "gomemlimit", debug.SetMemoryLimit(-1))
	if config := o.options.Directory.Config; config.Retention.Duration > 0 {
		o.logger.Info("transcripts will be pruned", "retention", config.Retention.Duration, "prune_last_copy", config.ShouldPruneLastCopy)
	}
	for _, warning := range o.options.Directory.ListWarnings() {
		o.logger.Warn(warning)
	}
	if limit := descriptors.GetLimit(); limit < descriptors.RecommendedLimit {
		o.logger.Warn("the limit on open files reduces the number of API connections", "limit", limit, "recommended_limit", descriptors.RecommendedLimit)
	}
	if warning := field.GetKernelWarning(); warning != "" {
		o.logger.Warn(warning)
	}
}

func (o *Operator) getDataPath(names ...string) string {
	return filepath.Join(o.options.Directory.GetPath(operatordir.DataName), filepath.Join(names...))
}

func (o *Operator) getOperatorName(index int) string { return o.network.Operators[index-1].Name }

// getOpenRound follows the local clock.
func (o *Operator) getOpenRound() uint64 { return o.network.OpenRound(o.options.GetTime()) }

// getSettings returns the settings of the open round.
func (o *Operator) getSettings(status *replica.Status) protocol.Settings {
	return getOwnSettings(status.Configuration, o.getOpenRound())
}
