package worker

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/machineusage"
	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// session is what a worker process runs while it is connected to its coordinator. It implements membership.Services.
type session struct {
	directory *operatordir.WorkerDirectory
	transport *transport.Transport
	services  Services
	intake    *intake
	meter     machineusage.Meter
}

func startSession(directory *operatordir.WorkerDirectory, setup membership.Setup, batches *batchstore.Disk, logger *slog.Logger) (*session, error) {
	network, err := protocol.ParseNetwork(setup.Network)
	if err == nil {
		network, err = network.ExtendRosters(setup.Rosters)
	}
	if err != nil {
		return nil, fmt.Errorf("the coordinator's network file: %w", err)
	}
	network = network.ForRound(protocol.MaxRound)
	files, err := bulk.NewStore(filepath.Join(directory.GetPath(operatordir.DataName), health.WorkName))
	if err != nil {
		return nil, err
	}
	peers, err := transport.Listen(transport.Config{
		Self:              setup.Operator,
		PrivateKey:        directory.Key,
		WorkerCertificate: setup.Certificate,
		Roster:            transport.NewRoster(network.Operators),
		Quorum:            network.Quorum(),
		Scope:             network.GetRosterID(),
		ListenAddress:     directory.Config.PeerListen,
		Overrides:         setup.PeerOverrides,
		EndpointRanges:    setup.EndpointRanges,
		Logger:            logger,
	})
	if err != nil {
		return nil, fmt.Errorf("peer_listen: %w", err)
	}
	s := &session{directory: directory, transport: peers}
	s.services = Services{
		Network: network, Operator: setup.Operator, Files: files, Server: new(bulk.Server), Client: peers, Logger: logger,
		Parts: parts.Store{DataPath: directory.GetPath(operatordir.DataName)},
	}
	s.meter = newMeter(peers, setup.LANTraffic, directory.GetPath(operatordir.DataName))
	if s.intake, err = startIntake(directory.Config, network, peers, batches, logger); err != nil {
		peers.Close()
		return nil, err
	}
	s.services.StartIntake, s.services.Transport = s.intake.attachLayout, peers
	peers.Handle(bulk.Pattern, s.services.Server)
	peers.Start()
	return s, nil
}

func (s *session) AttachSession(mux *pool.Mux) {
	s.services.Parts.Register(mux)
	s.intake.batches.ServeReads(mux)
}

func (s *session) AttachLayout(layout *pool.Layout) (func(), error) {
	serveTraces(layout, s.meter)
	return s.services.Attach(layout)
}

func (s *session) SetPeerAddresses(peers []membership.PeerAddress) {
	SetPeerAddresses(s.transport, peers)
}

func (s *session) GetReport() membership.Report {
	freeBytes, _ := store.GetFreeBytes(s.directory.GetPath(operatordir.DataName)) // A failed disk has no space.
	return membership.Report{
		EndpointAddress: s.directory.Config.PeerAddress, Capacity: GetCapacity(),
		MemoryLimitBytes: uint64(memorylimit.GetLimit()), FreeDiskBytes: freeBytes,
		Usage: MeasureUsage(s.transport.GetPeerStatuses()),
	}
}

func (s *session) Close() {
	s.intake.close()
	s.transport.Close()
	if err := s.services.Files.Close(); err != nil {
		s.services.Logger.Warn("cannot remove the work files", "error", err)
	}
}
