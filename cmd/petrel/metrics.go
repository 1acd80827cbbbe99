package main

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
)

const metricsRequestTimeout = 30 * time.Second

// addMetricsFlag adds --metrics-listen, and returns a function that serves collector there if the flag is set.
func addMetricsFlag(command *cobra.Command) (serveMetrics func(collector prometheus.Collector) (stopServer func(), err error)) {
	address := command.Flags().String("metrics-listen", "", "serve Prometheus metrics at `HOST:PORT`, under /metrics")
	return func(collector prometheus.Collector) (func(), error) {
		if *address == "" {
			return func() {}, nil
		}
		listener, err := net.Listen("tcp", *address)
		if _, isMalformed := errors.AsType[*net.AddrError](err); isMalformed {
			return nil, newUsageError("--metrics-listen: %w", err)
		} else if err != nil {
			return nil, fmt.Errorf("--metrics-listen: %w", err)
		}
		registry, mux := prometheus.NewRegistry(), http.NewServeMux()
		registry.MustRegister(collector, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
		server := &http.Server{Handler: mux, ReadTimeout: metricsRequestTimeout, WriteTimeout: metricsRequestTimeout}
		go server.Serve(listener)
		return func() { server.Close() }, nil
	}
}
