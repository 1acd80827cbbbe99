package sqlstore

import (
	"context"
	"database/sql"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const collectionTimeout = 5 * time.Second

var (
	paymentCountDescription = prometheus.NewDesc("petrel_payout_outbox_payments",
		"Payments and refunds in the outbox, refused ones included.", nil, nil)
	refusedCountDescription = prometheus.NewDesc("petrel_payout_outbox_refused_payments",
		"Payments and refunds in the outbox that the wallet has refused.", nil, nil)
	oldestAgeDescription = prometheus.NewDesc("petrel_payout_outbox_oldest_seconds",
		"Age of the oldest payment or refund in the outbox that the wallet has not refused, or 0.", nil, nil)
)

func newChargeHistogram() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "petrel_payout_charge_duration_seconds",
		Help:    "Duration of the calls of AddCharge, whatever their result.",
		Buckets: []float64{.005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10},
	})
}

func (s *Store) observeCharge(start time.Time) { s.chargeDuration.Observe(time.Since(start).Seconds()) }

// Describe implements prometheus.Collector.
func (s *Store) Describe(descriptions chan<- *prometheus.Desc) {
	s.chargeDuration.Describe(descriptions)
}

// Collect implements prometheus.Collector.
func (s *Store) Collect(metrics chan<- prometheus.Metric) { s.chargeDuration.Collect(metrics) }

// Backlog describes the payments and refunds that wait in the outbox.
type Backlog struct {
	PaymentCount int // It includes RefusedCount.
	RefusedCount int
	// OldestAge is the time since the oldest one that is not refused was staged, or 0.
	OldestAge time.Duration
}

// GetBacklog counts the outbox.
func (o *Outbox) GetBacklog(ctx context.Context) (backlog Backlog, err error) {
	var oldest sql.NullInt64
	err = o.runLocked(ctx, "", func(tx *sql.Tx) error {
		return tx.QueryRowContext(ctx, `SELECT CAST(coalesce(sum(payment_count), 0) AS BIGINT),
			count(*) FILTER (WHERE attempt_count > 0), min(created_at) FILTER (WHERE attempt_count = 0)
			FROM (SELECT output_count AS payment_count, 0 AS attempt_count, created_at
			FROM petrel_outbox_ranges WHERE is_committed = 1
			UNION ALL SELECT 1, attempt_count, created_at FROM petrel_outbox) AS payments`).
			Scan(&backlog.PaymentCount, &backlog.RefusedCount, &oldest)
	})
	if oldest.Valid {
		backlog.OldestAge = max(time.Since(time.UnixMilli(oldest.Int64)), 0)
	}
	return backlog, err
}

// Describe implements prometheus.Collector.
func (o *Outbox) Describe(descriptions chan<- *prometheus.Desc) {
	o.Store.Describe(descriptions)
	descriptions <- paymentCountDescription
	descriptions <- refusedCountDescription
	descriptions <- oldestAgeDescription
}

// Collect implements prometheus.Collector. It queries the database, and omits
// the outbox's metrics if that fails, so that the process's other metrics stay available.
func (o *Outbox) Collect(metrics chan<- prometheus.Metric) {
	o.Store.Collect(metrics)
	ctx, cancel := context.WithTimeout(context.Background(), collectionTimeout)
	defer cancel()
	if backlog, err := o.GetBacklog(ctx); err == nil {
		metrics <- prometheus.MustNewConstMetric(paymentCountDescription, prometheus.GaugeValue,
			float64(backlog.PaymentCount))
		metrics <- prometheus.MustNewConstMetric(refusedCountDescription, prometheus.GaugeValue,
			float64(backlog.RefusedCount))
		metrics <- prometheus.MustNewConstMetric(oldestAgeDescription, prometheus.GaugeValue, backlog.OldestAge.Seconds())
	}
}
