package transcript

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/lan"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// workerDialTimeout is how long a verification waits for a worker before it starts without it.
const workerDialTimeout = 2 * time.Second

// poolGreeting opens the connection of one verification. Version changes with any change of the calls or the extents.
type poolGreeting struct{ Version int }

const poolVersion = 1

// rangeRequest asks a worker to download and check one range of a transcript.
type rangeRequest struct {
	Network, Manifest        []byte
	Job                      verify.RangeJob
	Origin                   origin
	Timeout                  *download.Timeout
	HedgeDelay, RetryTimeout time.Duration
}

type exchangeRequest struct {
	Step     string
	Messages [][]byte
}

const (
	checkRangeMethod pool.Method[rangeRequest, verify.PayloadSum] = "verify.check-range"
	// The coordinator relays the exchanges, which are small, so that workers need not reach each other.
	exchangeMethod pool.Method[exchangeRequest, [][]byte] = "verify.exchange"
)

// Pool is the caller's own machines that run "petrel verify-worker". Each downloads and checks a part of a round's
// rows, so the caller trusts them as it trusts its own process. It is safe for concurrent use.
type Pool struct {
	addresses []string
	host      *lan.Host
	key       protocol.PublicKey
}

// NewPool returns the pool of the workers at addresses, each HOST:PORT. The file at secretPath holds the 64 hexadecimal
// digits with which the workers and their callers authenticate each other. It connects to no worker.
func NewPool(secretPath string, addresses ...string) (*Pool, error) {
	for index, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil || slices.Index(addresses, address) < index {
			return nil, fmt.Errorf("worker address %q: expected HOST:PORT, and each address once", address)
		}
	}
	if len(addresses) > pool.MaxWorkerCount {
		return nil, fmt.Errorf("%d worker addresses, expected at most %d", len(addresses), pool.MaxWorkerCount)
	}
	text, err := textfile.ReadFile(secretPath, 4<<10)
	if err != nil {
		return nil, err
	}
	seed := make([]byte, ed25519.SeedSize)
	if err := textfile.DecodeHex(seed, text); err != nil {
		return nil, fmt.Errorf("%s: %w; create the secret with \"openssl rand -hex 32\"", secretPath, err)
	}
	key := ed25519.NewKeyFromSeed(seed)
	host, err := lan.NewHost(key)
	return &Pool{slices.Clone(addresses), host, protocol.PublicKey(key.Public().(ed25519.PublicKey))}, err
}

// lostWorkerError says that the connection to a worker has failed.
type lostWorkerError struct {
	address string
	cause   error
}

func (e *lostWorkerError) Error() string {
	return fmt.Sprintf("verifying without the worker %s: %v", e.address, e.cause)
}

// connectedWorker is one worker during one attempt.
type connectedWorker struct {
	address string
	weight  int
	mux     *pool.Mux
	link    *lan.Link
}

// connectWorkers returns the workers that answer. A failed connection calls cancel, which must end ctx.
func (p *Pool) connectWorkers(
	ctx context.Context, cancel context.CancelCauseFunc, addresses []string, reportLoss func(error),
) []*connectedWorker {
	dialContext, cancelDials := context.WithTimeout(ctx, workerDialTimeout)
	defer cancelDials()
	workers := make([]*connectedWorker, len(addresses))
	var dials sync.WaitGroup
	for index, address := range addresses {
		dials.Go(func() {
			w := &connectedWorker{address: address, mux: pool.NewMux(ctx)}
			connection, err := p.host.Dial(dialContext, address, p.key, poolGreeting{poolVersion}, &w.weight)
			if errors.Is(err, lan.ErrWrongKey) {
				err = errors.New("it has another secret")
			}
			if err != nil {
				reportLoss(&lostWorkerError{address, err})
				return
			}
			w.link = lan.NewLink(ctx, func(err error) { cancel(&lostWorkerError{address, err}) }, w.mux, 1)
			w.link.AddConnection(0, connection)
			workers[index] = w
		})
	}
	dials.Wait()
	return slices.DeleteFunc(workers, func(w *connectedWorker) bool { return w == nil })
}

// saveTranscriptWithPool is saveTranscript, but asks options.Pool first if method has an origin. It takes from
// the pool only the verdict "valid", so this process names each failure, as it does without a pool.
func (e *export) saveTranscriptWithPool(ctx context.Context, manifest protocol.Manifest, method transfer) error {
	submissions, _ := manifest.FindFile(protocol.SubmissionsFile)
	hasRanges := manifest.Version > 1 && submissions.Size > 0
	if e.options.Pool != nil && e.files.Directory == "" && method.origin.URLs != nil && hasRanges {
		err := e.saveWithLiveWorkers(ctx, manifest, method)
		if err == nil || ctx.Err() != nil {
			return err
		}
		e.fetcher.rosters.ReportRetry(fmt.Errorf("verifying round %d without workers: %v", manifest.Round, err))
	}
	return e.saveTranscript(ctx, manifest, method)
}

// saveWithLiveWorkers starts again without each worker whose connection fails.
func (e *export) saveWithLiveWorkers(ctx context.Context, manifest protocol.Manifest, method transfer) error {
	for addresses := slices.Clone(e.options.Pool.addresses); ; {
		err := e.saveWithWorkers(ctx, manifest, method, addresses)
		lost, isLost := errors.AsType[*lostWorkerError](err)
		if !isLost {
			return err
		}
		e.fetcher.rosters.ReportRetry(lost)
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == lost.address })
	}
}

// saveWithWorkers saves only verify.ListFiles.
func (e *export) saveWithWorkers(
	ctx context.Context, manifest protocol.Manifest, method transfer, addresses []string,
) error {
	f := e.fetcher
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	workers := e.options.Pool.connectWorkers(ctx, cancel, addresses, f.rosters.ReportRetry)
	if len(workers) == 0 {
		return errors.New("no worker is reachable")
	}
	var weights []int
	for _, w := range workers {
		weights = append(weights, w.weight)
	}
	request := rangeRequest{Network: f.view.Network().Encode(), Manifest: manifest.Encode(), Origin: method.origin,
		Timeout: method.timeout, HedgeDelay: f.rosters.HedgeDelay, RetryTimeout: f.rosters.RetryTimeout}
	method.verifyTranscript = func(ctx context.Context, files fs.FS) (*verify.Report, error) {
		return verify.TranscriptWithWorkers(ctx, f.view.Network(), files,
			func(rowCount int) []int { return partition.New(rowCount, weights).Bounds },
			func(ctx context.Context, jobs []verify.RangeJob) ([]verify.PayloadSum, error) {
				return runRanges(ctx, workers, request, jobs)
			})
	}
	method.extents = map[string][]extent.Extent{}
	for _, name := range verify.ListFiles {
		entry, _ := manifest.FindFile(name)
		method.extents[name] = extent.NewSet(0, entry.Size)
	}
	err := e.saveTranscript(ctx, manifest, method)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// runRanges is the verify.RangeRunner of workers.
func runRanges(
	ctx context.Context, workers []*connectedWorker, request rangeRequest, jobs []verify.RangeJob,
) ([]verify.PayloadSum, error) {
	_, layouts := pool.NewLocalLayouts(ctx, slices.Repeat([]pool.Endpoint{{Weight: 1}}, len(jobs))...)
	for index, layout := range layouts {
		exchanger := pool.NewMailbox(layout).NewPart(0, partition.Partition{}).Exchanger
		exchangeMethod.Handle(workers[index].mux, func(ctx context.Context, r exchangeRequest) ([][]byte, error) {
			return exchanger.Exchange(ctx, r.Step, r.Messages)
		})
	}
	return pool.RunTasks(ctx, len(jobs), func(ctx context.Context, index int) (verify.PayloadSum, error) {
		request := request
		request.Job = jobs[index]
		sum, err := checkRangeMethod.Call(ctx, workers[index].link, request)
		if err != nil {
			return sum, fmt.Errorf("worker %s: %w", workers[index].address, err)
		}
		return sum, nil
	})
}
