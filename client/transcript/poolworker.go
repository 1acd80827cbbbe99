package transcript

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"time"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/lan"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// ServeWorker makes this process a worker for every caller that has the secret of p, until ctx ends. It closes
// listener. The worker keeps no state, and its share of a round is in proportion to its cores.
func (p *Pool) ServeWorker(ctx context.Context, listener net.Listener, logger *slog.Logger) {
	context.AfterFunc(ctx, func() { listener.Close() })
	httpClient := fetch.NewHTTPClient(fetch.NewTransport())
	defer httpClient.CloseIdleConnections()
	serveConnection := func(connection *lan.Connection) {
		ctx, cancel := context.WithCancelCause(ctx)
		mux := pool.NewMux(ctx)
		link := lan.NewLink(ctx, cancel, mux, 1)
		checkRangeMethod.Handle(mux, rangeChecker{link, httpClient, logger}.serveRequest)
		link.AddConnection(0, connection)
	}
	lan.Serve(p.host, listener, func(key protocol.PublicKey, greeting poolGreeting) (lan.Admission, error) {
		if key != p.key {
			return lan.Admission{}, errors.New("the caller has another secret")
		} else if greeting.Version != poolVersion {
			return lan.Admission{}, fmt.Errorf("the caller has version %d of the workers' protocol, expected %d: "+
				"run one release on all machines", greeting.Version, poolVersion)
		}
		return lan.Admission{Reply: parallel.CountWorkers(partition.MaxWeight), Use: serveConnection}, nil
	})
}

// rangeChecker serves one coordinator's connection.
type rangeChecker struct {
	coordinator pool.Member
	httpClient  *http.Client
	logger      *slog.Logger
}

// Exchange implements partition.Exchanger.
func (c rangeChecker) Exchange(ctx context.Context, step string, messages [][]byte) ([][]byte, error) {
	return exchangeMethod.Call(ctx, c.coordinator, exchangeRequest{step, messages})
}

func (c rangeChecker) serveRequest(ctx context.Context, request rangeRequest) (verify.PayloadSum, error) {
	start, job := time.Now(), request.Job
	round, sum, err := c.checkRange(ctx, request)
	rowCount := partition.Partition{RowCount: job.RowCount, Bounds: job.Bounds}.CountRows(job.Index)
	logger := c.logger.With("round", round, "row_count", rowCount, "seconds", time.Since(start).Seconds())
	if err != nil {
		logger.Warn("the check of a range failed", "error", err)
	} else {
		logger.Info("checked a range")
	}
	return sum, err
}

func (c rangeChecker) checkRange(
	ctx context.Context, request rangeRequest,
) (round uint64, sum verify.PayloadSum, err error) {
	network, err := protocol.ParseNetwork(request.Network)
	if err != nil {
		return 0, sum, err
	}
	manifest, err := protocol.ParseManifest(network, request.Manifest)
	if err != nil {
		return 0, sum, err
	}
	f := NewFetcher(handover.New(network, handover.Options{HTTPClient: c.httpClient,
		Options: failover.Options{HedgeDelay: request.HedgeDelay, RetryTimeout: request.RetryTimeout}}), nil)
	e := &export{fetcher: f, files: new(download.Set), shouldVerify: true, httpClient: f.mirror.HTTPClient,
		roster: f.rosters.NewAnonymous(len(request.Origin.URLs), request.Origin.Quorum),
		meter:  download.NewLinkMeter(request.Origin.Quorum)}
	defer e.files.Close()
	method := e.newPieceTransfer(request.Origin, request.Timeout)
	method.extents = request.Job.Extents[request.Job.Index]
	method.verifyTranscript = func(ctx context.Context, files fs.FS) (report *verify.Report, err error) {
		report, sum, err = verify.TranscriptRange(ctx, network, files, request.Job, c)
		return report, err
	}
	err = e.saveTranscript(ctx, manifest, method)
	return manifest.Round, sum, err
}
