package operator

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/pool/membership"
)

func (n *node) listPublicWorkers() (workers []wire.WorkerStatus) {
	for _, w := range n.pool.ListWorkers() {
		workers = append(workers, wire.WorkerStatus{
			Name: w.Name, State: w.State, CoreCount: w.CoreCount, MemoryLimitBytes: w.MemoryLimitBytes,
			DiskFreeBytes: w.FreeDiskBytes, PeakRSSBytes: w.Usage.PeakRSSBytes,
			LANBytesSent: w.LANBytesSent, LANBytesReceived: w.LANBytesReceived,
		})
	}
	return workers
}

func (n *node) collectPool(samples chan<- prometheus.Metric) {
	w := sampleWriter{samples, nil}
	joined := slices.DeleteFunc(n.pool.ListWorkers(), func(s membership.WorkerStatus) bool { return !s.HasJoined() })
	inactiveCount := 0
	for _, status := range joined {
		if status.State != wire.WorkerActive {
			inactiveCount++
		}
	}
	w.writeGauge("petrel_inactive_workers", float64(inactiveCount), "Workers that have joined and take no part in rounds.")
	if n.operator.options.Directory.Config.PoolListen == "" {
		return
	}
	sentBytes, receivedBytes := n.pool.GetLANBytes()
	w.writeCounter("petrel_lan_sent_bytes_total", sentBytes, "Bytes that the coordinator sent to its workers.")
	w.writeCounter("petrel_lan_received_bytes_total", receivedBytes, "Bytes that the coordinator received from them.")
	for _, status := range joined {
		w := sampleWriter{samples, prometheus.Labels{"worker": status.Name}}
		w.writeFlag("petrel_worker_active", status.State == wire.WorkerActive, "1 if the worker takes part in rounds.")
		if status.State != wire.WorkerDisconnected {
			collectWorkerReport(w, status.Report)
		}
	}
}

func collectWorkerReport(w sampleWriter, report membership.Report) {
	w.writeGauge("petrel_worker_cores", float64(report.CoreCount), "The worker's cores, which set its share of the rows.")
	w.writeGauge("petrel_worker_memory_limit_bytes", float64(report.MemoryLimitBytes), "The worker's memory limit.")
	w.writeGauge("petrel_worker_peak_rss_bytes", float64(report.Usage.PeakRSSBytes), "The worker's peak memory.")
	w.writeGauge("petrel_worker_disk_free_bytes", float64(report.FreeDiskBytes), "Free space for the worker's data.")
	w.writeSample(prometheus.CounterValue, "petrel_worker_cpu_seconds_total", report.Usage.CPUSeconds, "The worker's CPU time.")
	w.writeCounter("petrel_worker_lan_sent_bytes_total", report.LANBytesSent, "Bytes sent within the pool.")
	w.writeCounter("petrel_worker_lan_received_bytes_total", report.LANBytesReceived, "Bytes received within the pool.")
	w.writeCounter("petrel_worker_peer_sent_bytes_total", report.Usage.BytesSent, "Bytes sent to other operators.")
	w.writeCounter("petrel_worker_peer_received_bytes_total", report.Usage.BytesReceived, "Bytes received from them.")
}
