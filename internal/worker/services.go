package worker

import (
	"context"
	"io"
	"log/slog"
	"math"
	"net/http"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/internal/service/mixer"
	"petrel.example/petrel/internal/service/replication"
	"petrel.example/petrel/protocol"
)

// Services holds what a worker's services share across layouts, in a worker process or in the coordinator's.
type Services struct {
	Network  *protocol.Network
	Operator int // The roster index.
	// Files holds the work files of the current layout, which Server serves to peers.
	Files  *bulk.Store
	Server *bulk.Server
	Client bulk.EndpointClient
	Parts  parts.Store
	Logger *slog.Logger

	// Transport is nil in the coordinator's process, where the archive uploads and replication fetches.
	Transport *transport.Transport
	// StartIntake is nil in the coordinator's process, where the admission service does that work.
	StartIntake func(*pool.Layout, *inputrows.Distributor) (stop func())

	// These are optional, as in operator.Options.
	WrapOutput        func(job.File, io.Writer) io.Writer
	WrapFileServer    func(*bulk.Store) http.Handler
	MaxCachedRowCount int
}

// Attach starts the services of one layout. It is a membership.Attach.
func (s *Services) Attach(layout *pool.Layout) (detach func(), err error) {
	rows := inputrows.StartWorker(layout)
	stopIntake := func() {}
	if s.StartIntake != nil {
		stopIntake = s.StartIntake(layout, rows.Distributor)
	}
	mixWorker := mixer.StartWorker(layout, mixer.WorkerConfig{
		NetworkID:         s.Network.ID,
		Quorums:           s.Network,
		Operator:          s.Operator,
		Files:             s.Files,
		Downloader:        bulk.NewDownloader(s.Client, layout),
		Parts:             s.Parts,
		FindInputList:     rows.FindList,
		WrapOutput:        s.WrapOutput,
		MaxCachedRowCount: s.MaxCachedRowCount,
		Logger:            s.Logger,
	})
	s.Parts.RegisterWorker(layout)
	if s.Transport != nil {
		scheduler := s.Transport.GetScheduler()
		parts.RegisterUploader(layout, NewUploadPacer(scheduler))
		replication.StartWorker(layout, replication.WorkerConfig{
			Network: s.Network, Client: s.Transport, Parts: s.Parts, GetQueueDelay: scheduler.GetIncomingDelay,
		})
	}
	var fileServer http.Handler = s.Files
	if s.WrapFileServer != nil {
		fileServer = s.WrapFileServer(s.Files)
	}
	s.Server.ServeLayout(layout, fileServer)
	return func() {
		mixWorker.Close()
		stopIntake()
		rows.Close()
		if err := s.Files.Reset(); err != nil {
			s.Logger.Warn("cannot remove the work files of a layout", "error", err)
		}
	}, nil
}

// NewUploadPacer returns a pacer that gives uploads to a bucket the priority of public downloads.
func NewUploadPacer(scheduler *link.Scheduler) objectstore.Pacer {
	return func(ctx context.Context, data []byte) error {
		flow := link.Flow{Scheduler: scheduler, Peer: link.Public, Class: link.Spare}
		size, err := flow.Write(ctx, io.Discard, data)
		scheduler.CountPublicBytes(size)
		return err
	}
}

// GetCapacity returns that of this process.
func GetCapacity() membership.Capacity {
	return membership.Capacity{CoreCount: parallel.CountWorkers(math.MaxInt), MaxRowCount: mixer.GetMaxRowCount()}
}

// SetPeerAddresses makes the later connections of peers use addresses.
func SetPeerAddresses(peers *transport.Transport, addresses []membership.PeerAddress) {
	for _, peer := range addresses {
		peers.SetAddresses(peer.Operator, peer.Address, peer.FallbackAddress)
	}
}
