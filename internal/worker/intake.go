package worker

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/peer/batchlink"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/admission"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/protocol"
)

// apiShutdownTimeout lets the refusals of a session's last requests reach their clients.
const apiShutdownTimeout = 100 * time.Millisecond

var submissionCounts = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "petrel_worker_submissions_total", Help: "Submissions sent to this worker, by result: receipt, or the code of the refusal.",
}, []string{"result"})

// intake connects the admission.Worker of each layout to the peers and clients of a session.
type intake struct {
	config  admission.WorkerConfig
	batches *batchstore.Disk
	sender  *batchlink.Sender
	server  *api.Server // Nil without api_listen.
	current atomic.Pointer[admission.Worker]
	layout  atomic.Pointer[pool.Layout]
	downloads
}

func startIntake(
	config operatordir.WorkerConfig, network *protocol.Network, peers *transport.Transport, batches *batchstore.Disk, logger *slog.Logger,
) (*intake, error) {
	scheduler := peers.GetScheduler()
	i := &intake{batches: batches, sender: batchlink.NewSender(peers, scheduler, nil)}
	go i.sender.MaintainRoutes()
	i.config = admission.WorkerConfig{
		Network: network, Disk: batches, Broadcast: i.sender.Broadcast, GetClientKey: api.GetClientKey, Logger: logger,
		SendReply:       i.sender.SendReply,
		IsLinkCongested: func() bool { return scheduler.GetRates().IsCongested },
	}
	peers.Handle(batchlink.Pattern, batchlink.NewHandler(func(peer int, frame []byte) bool {
		current := i.current.Load()
		return current != nil && current.ReceiveFrame(peer, frame)
	}))
	if config.APIListen == "" {
		return i, nil
	}
	coordinatorURL, urlErr := url.Parse(config.CoordinatorAPI)
	listener, listenErr := operatordir.Listen("api_listen", config.APIListen)
	if err := errors.Join(urlErr, listenErr); err != nil {
		i.sender.Close()
		return nil, err
	}
	trustedProxies := operatordir.ListPrefixes(config.TrustedProxies)
	i.server = api.NewWorkerServer(api.Config{Network: network, Logger: logger, TrustedProxies: trustedProxies, Scheduler: scheduler}, i, coordinatorURL)
	go func() {
		if err := i.server.Serve(listener); err != nil {
			logger.Error("the API has stopped", "error", err)
		}
	}()
	return i, nil
}

func (i *intake) attachLayout(layout *pool.Layout, distributor *inputrows.Distributor) (stop func()) {
	config := i.config
	config.Distributor = distributor
	started := admission.StartWorker(layout, config)
	i.reader.Store(parts.NewReader(layout))
	i.current.Store(started)
	i.layout.Store(layout)
	return func() {
		i.current.CompareAndSwap(started, nil)
		started.Close()
	}
}

// Submit implements api.WorkerBackend.
func (i *intake) Submit(ctx context.Context, submissions [][]byte) (results []wire.SubmitResult) {
	if current := i.current.Load(); current != nil {
		results = current.Submit(ctx, submissions)
	} else {
		results = slices.Repeat([]wire.SubmitResult{{Problem: admission.ProblemNoLayout}}, len(submissions))
	}
	for _, result := range results {
		label := "receipt"
		if result.Problem != nil {
			label = string(result.Problem.Code)
		}
		submissionCounts.WithLabelValues(label).Inc()
	}
	return results
}

// CheckReadiness implements api.WorkerBackend.
func (i *intake) CheckReadiness() *wire.Problem {
	if i.current.Load() == nil {
		return admission.ProblemNoLayout
	}
	return nil
}

// GetLayout implements api.WorkerBackend.
func (i *intake) GetLayout() *pool.Layout { return i.layout.Load() }

func (i *intake) close() {
	if i.sender.Close(); i.server != nil {
		ctx, cancel := context.WithTimeout(context.Background(), apiShutdownTimeout)
		defer cancel()
		i.server.Shutdown(ctx)
	}
}
