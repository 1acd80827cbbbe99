package admission

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// StepSeconds shows where the batches of this process wait. It is in the default registry.
var StepSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "petrel_intake_step_seconds", Help: "Duration of one step on the way to a receipt, for one pass or batch.",
	Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
}, []string{"step"})

// step is a value of the label of StepSeconds.
type step string

// The steps of clients' submissions, and then those of peers' batches, in order.
const (
	queueStep     step = "queue"
	screenStep    step = "screen"
	verifyStep    step = "verify"
	storeStep     step = "store"
	appendStep    step = "append"
	signatureStep step = "signature"
	acksStep      step = "acks"

	peerQueueStep  step = "peer_queue"
	peerVerifyStep step = "peer_verify"
	peerStoreStep  step = "peer_store"
	peerReportStep step = "peer_report"
)

// recordDuration returns the end of the step that began at startTime, which is now.
func (s step) recordDuration(startTime time.Time) (endTime time.Time) {
	endTime = time.Now()
	StepSeconds.WithLabelValues(string(s)).Observe(endTime.Sub(startTime).Seconds())
	return endTime
}
