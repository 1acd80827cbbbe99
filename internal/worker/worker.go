// Package worker is one worker process of an operator's pool. The coordinator's in-process
// worker starts the same services.
package worker

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/descriptors"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/memorylimit"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/service/batchstore"
)

const (
	lockName = ".lock"
	// batchesName is the entry of the data directory for the bodies of batches.
	batchesName = "batches"
)

func newMembershipConfig(directory *operatordir.WorkerDirectory) membership.WorkerConfig {
	config := directory.Config
	return membership.WorkerConfig{
		Key: directory.Key, ListenAddress: config.LANListen,
		Coordinator: membership.Target{Address: config.Coordinator, Key: config.CoordinatorKey, NetworkID: config.NetworkID},
	}
}

// Join enters the worker in its coordinator's member list, completes directory, and returns the worker's name.
// After an interruption it can be repeated with the same secret.
func Join(ctx context.Context, directory *operatordir.WorkerDirectory, secret membership.TokenSecret) (string, error) {
	name, err := membership.Join(ctx, newMembershipConfig(directory), secret)
	if err != nil {
		return "", err
	}
	return name, directory.SaveConfig()
}

// Run works for the coordinator until ctx is done, and then returns nil. It waits for a coordinator that is down,
// and returns the cause if that refuses the worker.
func Run(ctx context.Context, directory *operatordir.WorkerDirectory, logger *slog.Logger) error {
	lock := flock.New(directory.GetPath(lockName))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("another worker is running in %s", directory.Path)
	}
	defer lock.Unlock()
	if err := durable.MakeDirectory(directory.GetPath(operatordir.DataName), 0o700); err != nil {
		return err
	}
	logger.Info("starting", "network_id", directory.Config.NetworkID, "release", membership.GetRelease(),
		"kernel", field.GetKernelName(), "gomaxprocs", runtime.GOMAXPROCS(0), "gomemlimit", memorylimit.GetLimit())
	if warning := field.GetKernelWarning(); warning != "" {
		logger.Warn(warning)
	}
	descriptors.GrowTable()
	if address := directory.Config.AdminListen; address != "" {
		listener, err := operatordir.Listen("admin_listen", address)
		if err != nil {
			return err
		}
		server := &http.Server{Handler: NewAdminMux(promhttp.Handler()), ReadHeaderTimeout: 10 * time.Second}
		defer server.Close()
		go server.Serve(listener)
	}
	// A worker whose batches are unreadable must leave the layout, so that the coordinator copies them again.
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	batches, err := batchstore.OpenDisk(filepath.Join(directory.GetPath(operatordir.DataName), batchesName), fail)
	if err != nil {
		return err
	}
	defer batches.Close()
	config := newMembershipConfig(directory)
	config.Logger = logger
	config.StartServices = func(setup membership.Setup) (membership.Services, error) {
		return startSession(directory, setup, batches, logger)
	}
	if err := membership.RunWorker(running, config); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(running)
}

// NewAdminMux returns the routes that the admin listeners of all processes have.
func NewAdminMux(metrics http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metrics)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}
