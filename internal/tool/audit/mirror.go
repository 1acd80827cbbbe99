package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// errStopFollowing ends client.FollowRounds without a failure.
var errStopFollowing = errors.New("the last round is mirrored")

// Mirror copies verified transcripts into a directory that a static web server can serve.
// All fields but ClientOptions and the round numbers are required. No two calls of the handlers are concurrent.
type Mirror struct {
	// Network is any network in the mirror, or the successor of the last one.
	Network       *protocol.Network
	ClientOptions client.Options
	Directory     string
	// FirstRound is the round of Network at which to start. 0 resumes at the latest mirrored round, or round 1.
	FirstRound uint64
	// LastRound is where to stop, in the first network from Network on that has it. 0 follows all successors.
	LastRound uint64
	// HandleRound receives each round that is added.
	HandleRound func(*verify.Report) error
	// HandleRejection receives the failure of each invalid transcript. Another operator's is tried next.
	HandleRejection func(error)
	// HandleGap receives the reason why rounds before the latest one stay missing or incomplete.
	HandleGap func(error)
	Metrics   *MirrorMetrics
}

// mirrorRun is the state of one call of CopyRounds. One goroutine adds new rounds. Another for each
// network repairs the earlier ones, so that a round which is no longer available delays no new one.
type mirrorRun struct {
	Mirror
	directories  []*mirrorDirectory // The locked ones, from the top.
	handlerMutex sync.Mutex
	repairs      errgroup.Group
	abort        context.CancelCauseFunc
	followingEnd chan struct{} // Closed once no new round will be added.
}

// CopyRounds runs until LastRound is mirrored, a fork shows, ctx is done or the last network ends.
func (m Mirror) CopyRounds(ctx context.Context) error {
	runContext, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := &mirrorRun{Mirror: m, abort: abort, followingEnd: make(chan struct{})}
	defer func() {
		for _, directory := range r.directories {
			directory.lock.Close()
		}
	}()
	if err := r.followNetworks(runContext); err != nil {
		abort(err)
	}
	close(r.followingEnd)
	repairErr := r.repairs.Wait()
	return cmp.Or(ctx.Err(), context.Cause(runContext), repairErr)
}

func (r *mirrorRun) followNetworks(ctx context.Context) error {
	r.Metrics.setRejectionTime(readRejectionTime(r.Directory))
	directory, err := r.openFirstDirectory()
	if err != nil {
		return err
	}
	options := r.ClientOptions
	options.Mirror = r.Directory // A rerun passes the networks whose operators have shut down.
	isPredecessor := directory.network.ID != r.Network.ID
	if isPredecessor {
		options.Successors = append(slices.Clip(options.Successors), r.Network)
	}
	source := client.New(directory.network, options)
	defer source.Close()
	if isPredecessor {
		if err := source.RetryDuringOutage(ctx, func() error { return source.RefreshConfiguration(ctx) }); err != nil {
			return err
		} else if source.Configuration().LatestSettings().Successor != r.Network.ID {
			return newOtherNetworkError(directory.path, directory.network)
		}
	}
	for source != nil && err == nil {
		source, err = r.followNetwork(ctx, source, r.directories[len(r.directories)-1])
	}
	return err
}

// openFirstDirectory locks the directories from the top down to that of r.Network. It ends
// at the predecessor's if that can still lack rounds, unless r.FirstRound skips those.
func (r *mirrorRun) openFirstDirectory() (directory *mirrorDirectory, err error) {
	predecessors, err := listMirroredPredecessors(r.Directory, r.Network)
	if err != nil {
		return nil, err
	}
	for _, network := range predecessors {
		if directory, err = r.openNextDirectory(network); err != nil {
			return nil, err
		}
	}
	if directory != nil && r.FirstRound == 0 && !directory.hasSuccessorRounds() {
		return directory, nil
	}
	return r.openNextDirectory(r.Network)
}

// openNextDirectory opens the top directory, or that of the successor of the last open one.
func (r *mirrorRun) openNextDirectory(network *protocol.Network) (*mirrorDirectory, error) {
	path := r.Directory
	if count := len(r.directories); count > 0 {
		path = filepath.Join(r.directories[count-1].path, wire.MirrorSuccessorDirectory)
	}
	directory, err := openMirrorDirectory(network, path)
	if err == nil {
		r.directories = append(r.directories, directory)
		r.Metrics.setLatestRound(path, network, directory.initialLatestRound)
	}
	return directory, err
}

// followNetwork adds the rounds of source. If the run continues with a successor, it opens
// that network's directory and returns its client.
func (r *mirrorRun) followNetwork(ctx context.Context, source *client.Client, directory *mirrorDirectory) (successor *client.Client, err error) {
	first, last, latest := r.FirstRound, r.LastRound, directory.initialLatestRound
	firstRepaired := first
	if directory.network.ID != r.Network.ID {
		first, firstRepaired = 0, min(first, 1) // Every round of a successor comes after r.FirstRound.
	}
	if directory.network.ID == r.Network.Predecessor {
		last = 0
	}
	if latest != 0 && first > latest+1 {
		r.reportGap(directory.newGapError(roundGap{latest + 1, first - 1}, errors.New("--from skips them, and a run without it fetches those that are not pruned")))
	}
	r.repairs.Go(func() error {
		return r.repairRounds(ctx, source, directory, firstRepaired, min(latest, cmp.Or(last, latest)))
	})
	// Reading the latest round again links the new rounds to the mirrored ones.
	err = source.FollowRounds(ctx, cmp.Or(first, latest), func(current *client.Client, round *wire.Round) (err error) {
		if current != source { // The network has ended before first.
			successor, err = r.openSuccessor(ctx, source)
			return cmp.Or(err, errStopFollowing)
		}
		if err = directory.checkHeader(round.SignedHeader); err == nil && round.Round > latest && directory.checkRound(round.Round, true) != nil {
			err = source.RetryDuringOutage(ctx, func() error { return r.copyRound(ctx, source, round.Header, directory, stagingDirectory) })
		}
		hasEnded := source.Configuration().LatestSettings().IsAfterFinalRound(round.Round)
		if err == nil && hasEnded {
			successor, err = r.openSuccessor(ctx, source)
		}
		if err == nil && round.Round >= latest {
			if err = directory.writeLatestRound(source.Configuration(), round.SignedHeader); successor == nil {
				r.Metrics.setLatestRound(directory.path, directory.network, round.Round)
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
		_, err = r.openNextDirectory(successor.Network())
	}
	return successor, err
}

// copyRound downloads the round of header into the subdirectory stagingName, and then adds it with one rename.
func (r *mirrorRun) copyRound(ctx context.Context, source *client.Client, header protocol.Header, directory *mirrorDirectory, stagingName string) error {
	staging := filepath.Join(directory.path, stagingName)
	report, err := source.Transcripts().ExportVerified(ctx, header, staging, client.ExportOptions{OnRejection: r.recordRejection})
	if err == nil {
		defer os.RemoveAll(staging)
		err = directory.installRound(header.Round, staging)
	}
	if err != nil {
		return fmt.Errorf("round %d: %w", header.Round, err)
	}
	r.handlerMutex.Lock()
	defer r.handlerMutex.Unlock()
	return r.HandleRound(report)
}

func (r *mirrorRun) recordRejection(rejection error) {
	r.handlerMutex.Lock()
	defer r.handlerMutex.Unlock()
	now := time.Now()
	r.Metrics.countRejection()
	r.Metrics.setRejectionTime(now)
	if err := writeRejectionTime(r.Directory, now); err != nil {
		r.abort(err)
	}
	r.HandleRejection(rejection)
}
