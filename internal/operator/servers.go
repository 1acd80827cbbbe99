package operator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/operator/rosterchange"
)

const (
	shutdownTimeout           = 3 * time.Second
	certificateReloadInterval = time.Minute
)

// startServers starts the public API and the admin listener. fail is called if
// either stops by itself. The returned function can be called more than once.
func (o *Operator) startServers(fail func(error)) (stopServers func(), err error) {
	directory := o.options.Directory
	apiListener, err := o.apiListener.open(directory.Config.APIListen)
	if err != nil {
		return nil, err
	}
	adminListener, err := operatordir.Listen("admin_listen", directory.Config.AdminListen)
	if err != nil {
		return nil, errors.Join(err, apiListener.Close())
	}
	if err := os.WriteFile(getAdminAddressPath(directory), []byte(adminListener.Addr().String()), 0o600); err != nil {
		return nil, errors.Join(err, apiListener.Close(), adminListener.Close())
	}

	config := o.createAPIConfig(o.node.Load().exchange)
	config.Backend, config.Scheduler = backend{o}, o.node.Load().transport.GetScheduler()
	successor := &successorBackend{backend: backend{o}}
	if !o.network.Predecessor.IsZero() {
		config.Backend = successor
	}
	apiServer := api.New(config)
	successor.server = apiServer
	o.apiServer.Store(apiServer)
	o.submissionFilter.Store(config.Backend)
	adminServer := &http.Server{Handler: o.newAdminHandler(), ReadHeaderTimeout: 10 * time.Second}
	var servers sync.WaitGroup
	followContext, stopFollowing := context.WithCancel(context.Background())
	servers.Go(func() { successor.followPredecessors(followContext) })
	servers.Go(func() { apiServer.IndexRounds(followContext) })
	if o.tls != nil {
		servers.Go(func() {
			if o.tls.waitForStaleCredential(followContext) {
				fail(errStaleCredential)
			}
		})
	}
	servers.Go(func() {
		if err := apiServer.Serve(apiListener); err != nil {
			fail(fmt.Errorf("serve the API: %w", err))
		}
	})
	servers.Go(func() {
		if err := adminServer.Serve(adminListener); !errors.Is(err, http.ErrServerClosed) {
			fail(fmt.Errorf("serve the admin listener: %w", err))
		}
	})
	o.logger.Info("listening", "api", apiListener.Addr().String(), "https", o.tls != nil,
		"peer", o.node.Load().transport.GetListenAddress(), "admin", adminListener.Addr().String())
	return sync.OnceFunc(func() {
		stopFollowing()
		ctx, cancel := context.WithTimeout(context.Background(), o.apiListener.getShutdownTimeout())
		defer cancel()
		if err := errors.Join(apiServer.Shutdown(ctx), adminServer.Close()); err != nil {
			o.logger.Warn("closed connections with unfinished requests", "error", err)
		}
		servers.Wait()
	}), nil
}

// createAPIConfig returns what the API of a member and that of a joining operator have in common.
func (o *Operator) createAPIConfig(exchange *rosterchange.Exchange) api.Config {
	directory := o.options.Directory
	config := api.Config{
		Network: o.network, Rosters: rosterBackend{o.rosters, exchange}, Logger: o.logger,
		SuccessorPath:        directory.GetPath(operatordir.SuccessorName),
		PredecessorDirectory: directory.GetPath(operatordir.PredecessorsName),
		TrustedProxies:       operatordir.ListPrefixes(directory.Config.TrustedProxies),
	}
	if o.tls != nil {
		config.TLS = &tls.Config{GetCertificate: o.tls.getCertificate}
	}
	return config
}

// certificateLoader rereads the HTTPS certificate, so that a renewal needs no restart.
type certificateLoader struct {
	directory *operatordir.Directory
	logger    *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadedAt    time.Time
}

// newCertificateLoader returns nil if the configuration names no certificate.
func newCertificateLoader(directory *operatordir.Directory, logger *slog.Logger) (*certificateLoader, error) {
	if directory.Config.TLSCertificate == "" {
		return nil, nil
	}
	loader := &certificateLoader{directory: directory, logger: logger}
	return loader, loader.loadCertificate()
}

func (l *certificateLoader) loadCertificate() error {
	l.loadedAt = time.Now()
	certificate, err := l.directory.LoadCertificate()
	if err != nil {
		return err
	}
	l.certificate = certificate
	return nil
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadedAt) >= certificateReloadInterval {
		if err := l.loadCertificate(); err != nil {
			l.logger.Warn("keeping the previous HTTPS certificate", "error", err)
		}
	}
	return l.certificate, nil
}
