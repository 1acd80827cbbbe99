package operator

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/service/admission"
)

const receiptResult = "receipt"

// metrics is the operator's Prometheus registry. Counters and histograms are
// updated by events, and gauges are read from the current node at each scrape.
type metrics struct {
	operator           *Operator
	registry           *prometheus.Registry
	publicationSeconds prometheus.Histogram
	syncSeconds        prometheus.Histogram
	publishedInputs    prometheus.Counter
	submitSeconds      prometheus.Histogram
	submissions        *prometheus.CounterVec
	// shuffleCount has no labels. As a vector, it is absent until a round has been mixed.
	shuffleCount      *prometheus.GaugeVec
	skippedShuffles   *prometheus.CounterVec
	delayedSeals      *prometheus.CounterVec
	malformedMessages *prometheus.CounterVec
}

func newMetrics(operator *Operator) *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	m := &metrics{
		operator: operator,
		registry: registry,
		publicationSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "petrel_cutoff_to_publication_seconds", Help: "Time from a round's cutoff until this operator served it.",
			Buckets: []float64{1, 2.5, 5, 7.5, 10, 15, 20, 30, 60, 120, 180, 600},
		}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "petrel_store_sync_seconds", Help: "Duration of one group commit.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		publishedInputs: factory.NewCounter(prometheus.CounterOpts{
			Name: "petrel_published_inputs_total", Help: "Submissions in the rounds that this process published.",
		}),
		submitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "petrel_submit_request_seconds", Help: "Time from a request's arrival at admission until its receipts or refusals.",
			Buckets: []float64{0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10},
		}),
		submissions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "petrel_submissions_total", Help: "Submissions sent to this entry, by result: receipt, or the code of the refusal.",
		}, []string{"result"}),
		shuffleCount: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "petrel_last_round_shuffles", Help: "Shuffles in the last non-empty round that this operator decrypted.",
		}, nil),
		skippedShuffles: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "petrel_skipped_shuffles_total", Help: "Non-empty rounds whose chain lacks the named operator.",
		}, []string{"peer"}),
		delayedSeals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "petrel_delayed_seals_total", Help: "Rounds whose seal was delayed by a batch that the peer named and did not supply.",
		}, []string{"peer"}),
		malformedMessages: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "petrel_peer_malformed_messages_total", Help: "Control frames from the peer that did not parse.",
		}, []string{"peer"}),
	}
	for _, member := range operator.network.Operators {
		// A counter must start at 0 for its first increase to show.
		m.skippedShuffles.WithLabelValues(member.Name)
		m.delayedSeals.WithLabelValues(member.Name)
		m.malformedMessages.WithLabelValues(member.Name)
	}
	m.submissions.WithLabelValues(receiptResult)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "petrel_start_time_seconds", Help: "When the operator last started. Unlike process_start_time_seconds, it changes when the process restarts itself.",
	}).SetToCurrentTime()
	registry.MustRegister(admission.StepSeconds)
	registry.MustRegister(m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) observeSync(duration time.Duration) { m.syncSeconds.Observe(duration.Seconds()) }

func (m *metrics) observeSubmissions(results []wire.SubmitResult, duration time.Duration) {
	m.submitSeconds.Observe(duration.Seconds())
	for _, result := range results {
		label := receiptResult
		if result.Problem != nil {
			label = string(result.Problem.Code)
		}
		m.submissions.WithLabelValues(label).Inc()
	}
}

func (m *metrics) observeRound(round *wire.Round, delay time.Duration) {
	m.publishedInputs.Add(float64(round.InputCount))
	if round.Usage != nil { // Otherwise the operator was not running at the cutoff.
		m.publicationSeconds.Observe(delay.Seconds())
	}
	if len(round.Shufflers) == 0 {
		return
	}
	m.shuffleCount.WithLabelValues().Set(float64(len(round.Shufflers)))
	for _, member := range m.operator.network.Operators {
		if !slices.Contains(round.Shufflers, member.Index) {
			m.skippedShuffles.WithLabelValues(member.Name).Inc()
		}
	}
}

// sampleWriter emits the samples of one scrape, each with the same labels.
type sampleWriter struct {
	samples chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w sampleWriter) writeSample(kind prometheus.ValueType, name string, value float64, help string) {
	w.samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, w.labels), kind, value)
}

func (w sampleWriter) writeGauge(name string, value float64, help string) {
	w.writeSample(prometheus.GaugeValue, name, value, help)
}

func (w sampleWriter) writeCounter(name string, value uint64, help string) {
	w.writeSample(prometheus.CounterValue, name, float64(value), help)
}

func (w sampleWriter) writeFlag(name string, isSet bool, help string) {
	var value float64
	if isSet {
		value = 1
	}
	w.writeGauge(name, value, help)
}

// Describe implements prometheus.Collector. It describes nothing, which makes this an unchecked collector.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	o, n := m.operator, m.operator.node.Load()
	status, internal := o.getPublicStatus(n), n.loop.GetStatus()
	sampleWriter{samples, prometheus.Labels{"name": o.getOperatorName(status.Operator), "version": status.Version, "kernel": status.Kernel}}.
		writeGauge("petrel_info", 1, "This operator's name, release and arithmetic kernel.")
	for _, state := range []wire.State{wire.StateReady, wire.StateRecovering, wire.StateNoQuorum, wire.StateHalted} {
		sampleWriter{samples, prometheus.Labels{"state": string(state)}}.
			writeFlag("petrel_state", status.State == state, "1 for this operator's current state.")
	}
	sampleWriter{samples, prometheus.Labels{"reason": string(status.Reason)}}.
		writeFlag("petrel_unready", status.State != wire.StateReady, "1, with the reason as a label, unless this operator can vote, mix and sign.")

	var overdueTime time.Duration
	if !hasNetworkEnded(internal) {
		overdueTime = max(0, o.options.GetTime().Sub(o.network.Cutoff(status.LatestRound+1)))
	}
	w := sampleWriter{samples, nil}
	w.writeGauge("petrel_published_round", float64(status.LatestRound), "The last round that this operator serves.")
	w.writeGauge("petrel_unpublished_round_age_seconds", overdueTime.Seconds(), "Time since the cutoff of the oldest unpublished round, or 0.")
	w.writeGauge("petrel_open_round_submissions", float64(status.OpenRoundSize), "Distinct submissions with the open round's label.")
	w.writeGauge("petrel_round_capacity_submissions", float64(admission.GetRoundCapacity(internal.RowTime, internal.MaxRowCount)),
		"The largest round that fits the operators' speed and memory, without a backlog.")
	capacity, refusal := n.admission.GetOpenCapacity()
	sampleWriter{samples, prometheus.Labels{"limit": cmp.Or(string(refusal.Reason), string(refusal.Code))}}.
		writeGauge("petrel_admissible_submissions", float64(capacity), "How many more submissions the open round can take, with the limit as a label.")
	w.writeGauge("petrel_operators", float64(o.network.OperatorCount()), "Size of the roster.")
	w.writeGauge("petrel_quorum", float64(o.network.Quorum()), "Operators needed for a receipt or a round, and the minimum of shuffles.")
	w.writeGauge("petrel_quorum_margin", float64(status.FailureMargin), "How many more operators may fail. It is negative without a quorum.")
	w.writeGauge("petrel_evidence", float64(status.EvidenceCount), "Stored proofs of misbehaviour.")
	w.writeGauge("petrel_pending_amendments", float64(len(internal.PendingAmendments)), "Amendments with an approval that no round has adopted.")
	w.writeGauge("petrel_archive_pending_repairs", float64(n.replication.CountPendingRepairs()), "Queued checks and downloads of published rounds.")
	w.writeGauge("petrel_transcripts_missing", float64(status.Transcripts.MissingCount), "Retained transcripts that are missing or damaged here.")
	w.writeGauge("petrel_transcripts_backfilling", float64(status.Transcripts.BackfillCount), "Missing transcripts that are being fetched from peers.")
	w.writeGauge("petrel_transcripts_under_replicated", float64(status.Transcripts.UnderReplicatedCount), "Retained transcripts with a reachable copy, but fewer than they should have.")
	w.writeGauge("petrel_disk_free_bytes", float64(status.DiskFreeBytes), "Free space on the fullest file system of the data directory.")
	if status.DiskDaysLeft != nil {
		w.writeGauge("petrel_disk_remaining_seconds", *status.DiskDaysLeft*24*3600, "Time until rounds of the recent mean size fill the disk.")
	}
	w.writeFlag("petrel_awaiting_handover", m.operator.isAwaitingHandover.Load(), "1 while a successor that has opened refuses submissions for lack of the proof of its handover.")
	w.writeFlag("petrel_abstaining", internal.AbstainThroughRound > 0, "1 while this operator casts no votes after a loss of data.")
	if o.tls != nil {
		certificate, _ := o.tls.getCertificate(nil)
		w.writeGauge("petrel_tls_certificate_expiry_timestamp_seconds", float64(certificate.Leaf.NotAfter.Unix()), "When the HTTPS certificate expires.")
	}
	o.collectPeers(n, status.Peers, samples)
	n.collectPool(samples)
	n.collectKey(status, samples)
}

func (o *Operator) collectPeers(n *node, peers []wire.PeerStatus, samples chan<- prometheus.Metric) {
	for _, peer := range peers {
		w := sampleWriter{samples, prometheus.Labels{"peer": o.getOperatorName(peer.Operator)}}
		w.writeFlag("petrel_peer_suspected", peer.IsSuspected, "1 if the peer is silent, recovering or poorly connected.")
		w.writeFlag("petrel_peer_ready", peer.IsReady, "1 if the peer counts toward the margin.")
		if peer.IsHeard {
			w.writeGauge("petrel_peer_clock_offset_seconds", peer.ClockOffsetSeconds, "The peer's clock minus this operator's, while the peer is heard.")
		}
	}
	for _, peer := range n.transport.GetPeerStatuses() {
		w := sampleWriter{samples, prometheus.Labels{"peer": o.getOperatorName(peer.Index)}}
		w.writeFlag("petrel_peer_connected", peer.IsConnected, "1 if the control stream to the peer is open.")
		w.writeCounter("petrel_peer_sent_bytes_total", peer.BytesSent, "Bytes sent to the peer.")
		w.writeCounter("petrel_peer_received_bytes_total", peer.BytesReceived, "Bytes received from the peer.")
		w.writeCounter("petrel_peer_dropped_frames_total", peer.DroppedFrames, "Frames for the peer that were dropped unsent.")
		w.writeCounter("petrel_peer_twin_refusals_total", peer.DuplicateRefusals, "Refused connections from a second process with the peer's key.")
	}
}
