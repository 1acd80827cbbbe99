package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// rejectionTimeFile, at the top of a mirror, holds the time of the last rejection.
const rejectionTimeFile = ".last-rejection"

// ErrMirrorLocation marks a value of Mirror.Directory that cannot be written.
var ErrMirrorLocation = errors.New("unusable location for the mirror")

// errStopFollowing ends client.FollowRounds without a failure.
var errStopFollowing = errors.New("the last round is mirrored")

// Mirror copies verified transcripts into a directory or a bucket that a static web server can serve.
// Network, Directory, Metrics and the handlers are required. No two calls of the handlers are concurrent.
type Mirror struct {
	// Network is any network in the mirror, or the successor of the last one.
	Network       *protocol.Network
	ClientOptions client.Options
	// Directory is a path, or s3://BUCKET/PREFIX.
	Directory string
	// Getenv supplies the AWS_* variables of a bucket. LeaseInterval replaces defaultLeaseInterval.
	Getenv        func(string) string
	LeaseInterval time.Duration
	// FirstRound is the round of Network at which to start. 0 resumes at the latest mirrored round, or round 1.
	FirstRound uint64
	// LastRound is where to stop, in the first network from Network on that has it. 0 follows all successors.
	LastRound uint64
	// HandleRound receives each round that is added.
	HandleRound func(*verify.Report) error
	// HandleRejection receives the failure of each invalid transcript. Another operator's is tried next.
	HandleRejection func(error)
	// HandleWarning receives the reason why earlier rounds stay missing or incomplete, or why the bucket delays
	// the run.
	HandleWarning func(error)
	Metrics       *MirrorMetrics
}

// mirrorRun is the state of one call of CopyRounds. One goroutine adds new rounds. Another for each
// network repairs the earlier ones, so that a round which is no longer available delays no new one.
type mirrorRun struct {
	Mirror
	storage      mirrorStorage
	parts        []*mirrorPart // The locked ones, from the top.
	handlerMutex sync.Mutex
	repairs      errgroup.Group
	abort        context.CancelCauseFunc
	following    context.Context // Done once no new round will be added.
}

// CopyRounds runs until LastRound is mirrored, a fork shows, ctx is done or the last network ends.
func (m Mirror) CopyRounds(ctx context.Context) error {
	runContext, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	following, endFollowing := context.WithCancel(runContext)
	defer endFollowing()
	r := &mirrorRun{Mirror: m, abort: abort, following: following}
	if err := r.openStorage(runContext); err != nil {
		return err
	}
	defer r.storage.close()
	if err := r.followNetworks(runContext); err != nil {
		abort(err)
	}
	endFollowing()
	repairErr := r.repairs.Wait()
	return cmp.Or(ctx.Err(), context.Cause(runContext), repairErr)
}

func (r *mirrorRun) openStorage(ctx context.Context) error {
	if !objectstore.IsBucket(r.Directory) {
		if wire.IsURL(r.Directory) || wire.CheckLocation(r.Directory) != nil {
			return fmt.Errorf("%w: expected a directory or s3://BUCKET[/PREFIX]", ErrMirrorLocation)
		}
		r.storage = &directoryStorage{root: r.Directory}
		r.Metrics.setDirectory(r.Directory)
		return nil
	}
	store, err := objectstore.Open(r.Directory, r.Getenv)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMirrorLocation, err)
	}
	release, err := acquireLease(ctx, store, cmp.Or(r.LeaseInterval, defaultLeaseInterval), r.reportWarning, r.abort)
	warningLimit := &rate.Sometimes{Interval: time.Minute}
	r.storage = &bucketStorage{store: store, release: release, reportRetry: func(err error) {
		warningLimit.Do(func() { r.reportWarning(fmt.Errorf("retrying: %w", err)) })
	}}
	return err
}

func (r *mirrorRun) followNetworks(ctx context.Context) error {
	text, _ := r.storage.readFile(ctx, rejectionTimeFile, int64(len(time.RFC3339)))
	rejectionTime, _ := time.Parse(time.RFC3339, string(text)) // Zero if none is recorded.
	r.Metrics.setRejectionTime(rejectionTime)
	part, err := r.openFirstPart(ctx)
	if err != nil {
		return err
	}
	options := r.ClientOptions
	r.storage.addAsMirror(&options) // A rerun passes the networks whose operators have shut down.
	isPredecessor := part.network.ID != r.Network.ID
	if isPredecessor {
		options.Successors = append(slices.Clip(options.Successors), r.Network)
	}
	source := client.New(part.rosters.Load(), options)
	defer source.Close()
	if isPredecessor {
		if err := source.RetryDuringOutage(ctx, func() error { return source.RefreshConfiguration(ctx) }); err != nil {
			return err
		} else if source.Configuration().LatestSettings().Successor != r.Network.ID {
			return newOtherNetworkError(part.formatLocation(), part.network)
		}
	}
	for source != nil && err == nil {
		source, err = r.followNetwork(ctx, source, r.parts[len(r.parts)-1])
	}
	return err
}

// openFirstPart locks the directories from the top down to that of r.Network. It ends
// at the predecessor's if that can still lack rounds, unless r.FirstRound skips those.
func (r *mirrorRun) openFirstPart(ctx context.Context) (part *mirrorPart, err error) {
	predecessors, err := listMirroredPredecessors(ctx, r.storage, r.Network)
	if err != nil {
		return nil, err
	}
	for _, network := range predecessors {
		if part, err = r.openNextPart(ctx, network); err != nil {
			return nil, err
		}
	}
	if part != nil && r.FirstRound == 0 && !part.hasSuccessorRounds(ctx) {
		return part, nil
	}
	return r.openNextPart(ctx, r.Network)
}

// openNextDirectory opens the top directory, or that of the successor of the last open one.
func (r *mirrorRun) openNextPart(ctx context.Context, network *protocol.Network) (*mirrorPart, error) {
	key := "."
	if count := len(r.parts); count > 0 {
		key = path.Join(r.parts[count-1].key, wire.MirrorSuccessorDirectory)
	}
	part, err := openMirrorPart(ctx, r.storage, key, network)
	if err == nil {
		r.parts = append(r.parts, part)
		r.Metrics.setLatestRound(network, part.initialLatestRound)
	}
	return part, err
}

// followNetwork adds the rounds of source. If the run continues with a successor, it opens
// that network's directory and returns its client.
func (r *mirrorRun) followNetwork(
	ctx context.Context, source *client.Client, part *mirrorPart,
) (successor *client.Client, err error) {
	first, last, latest := r.FirstRound, r.LastRound, part.initialLatestRound
	firstRepaired := first
	if part.network.ID != r.Network.ID {
		first, firstRepaired = 0, min(first, 1) // Every round of a successor comes after r.FirstRound.
	}
	if part.network.ID == r.Network.Predecessor {
		last = 0
	}
	if latest != 0 && first > latest+1 {
		r.reportWarning(part.newGapError(roundGap{latest + 1, first - 1},
			errors.New("--from skips them, and a run without it fetches those that are not pruned")))
	}
	r.repairs.Go(func() error {
		return r.repairRounds(ctx, source, part, firstRepaired, min(latest, cmp.Or(last, latest)))
	})
	// Reading the latest round again links the new rounds to the mirrored ones.
	err = source.FollowRounds(ctx, cmp.Or(first, latest), func(current *client.Client, round *wire.Round) (err error) {
		if current != source { // The network has ended before first.
			successor, err = r.openSuccessor(ctx, source)
			return cmp.Or(err, errStopFollowing)
		}
		err = part.checkHeader(ctx, source, round.SignedHeader)
		if err == nil && round.Round > latest && part.checkRound(ctx, round.Round, true) != nil {
			err = source.RetryDuringOutage(ctx, func() error {
				return r.copyRound(ctx, part, roundCopy{source: source, header: round.Header})
			})
		}
		hasEnded := source.Configuration().LatestSettings().IsAfterFinalRound(round.Round)
		if err == nil && hasEnded {
			successor, err = r.openSuccessor(ctx, source)
		}
		if err == nil && round.Round >= latest {
			err = part.writeLatestRound(ctx, source.Configuration(), round.SignedHeader)
			if successor == nil {
				r.Metrics.setLatestRound(part.network, round.Round)
			}
		}
		if err == nil && last != 0 && round.Round >= last {
			successor, err = nil, errStopFollowing
		} else if err == nil && hasEnded {
			err = errStopFollowing
		}
		return err
	})
	if errors.Is(err, errStopFollowing) {
		return successor, nil
	}
	return nil, err
}

// openSuccessor saves the network file of the successor of source, so that readers can follow
// the handover before that network's first round. It returns nil if there is no successor.
func (r *mirrorRun) openSuccessor(ctx context.Context, source *client.Client) (successor *client.Client, err error) {
	successorID := source.Configuration().LatestSettings().Successor
	if successorID.IsZero() {
		return nil, nil
	}
	err = source.RetryDuringOutage(ctx, func() (err error) {
		successor, err = source.FindNetwork(ctx, successorID)
		return err
	})
	if err == nil {
		_, err = r.openNextPart(ctx, successor.Network())
	}
	return successor, err
}

func (r *mirrorRun) copyRound(ctx context.Context, part *mirrorPart, round roundCopy) error {
	round.partKey, round.options.OnRejection = part.key, func(err error) { r.recordRejection(ctx, err) }
	var report *verify.Report
	err := part.checkReplaceable(ctx, round.header.Round)
	if err == nil {
		report, err = r.storage.saveRound(ctx, round)
	}
	if err != nil {
		return fmt.Errorf("round %d: %w", round.header.Round, err)
	}
	r.handlerMutex.Lock()
	defer r.handlerMutex.Unlock()
	return r.HandleRound(report)
}

func (r *mirrorRun) recordRejection(ctx context.Context, rejection error) {
	now := time.Now()
	r.Metrics.countRejection()
	r.Metrics.setRejectionTime(now)
	if err := r.storage.writeFile(ctx, rejectionTimeFile, []byte(now.UTC().Format(time.RFC3339))); err != nil {
		r.abort(err)
	}
	r.handlerMutex.Lock()
	defer r.handlerMutex.Unlock()
	r.HandleRejection(rejection)
}

func (r *mirrorRun) reportWarning(err error) {
	r.handlerMutex.Lock()
	defer r.handlerMutex.Unlock()
	r.HandleWarning(err)
}
