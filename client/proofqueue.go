package client

import (
	"runtime"
	"sync"

	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// maxQueuedProofCount is the size from which a call gains nothing by sharing a batch.
const maxQueuedProofCount = 128

// coresPerRunner limits the concurrent batches. With one at a time, a batch grows until it fills several cores,
// and each call waits for two such batches.
const coresPerRunner = 2

// proofQueue verifies the submissions of concurrent calls in one batch, which costs a fraction of single checks.
// A call that is alone waits for nothing. The zero value is ready for one network.
type proofQueue struct {
	mutex       sync.Mutex
	next        *proofBatch // Nil if no call waits.
	runnerCount int
}

type proofBatch struct {
	submissions []*protocol.Submission
	verdicts    []error
	done        chan struct{}
}

// verifyProofs returns the result of protocol.Configuration.VerifySubmissionProofs.
func (q *proofQueue) verifyProofs(view *netview.View, submissions []*protocol.Submission) []error {
	if len(submissions) >= maxQueuedProofCount {
		return view.Configuration().VerifySubmissionProofs(submissions)
	}
	q.mutex.Lock()
	if q.next == nil {
		q.next = &proofBatch{done: make(chan struct{})}
	}
	batch, offset := q.next, len(q.next.submissions)
	batch.submissions = append(batch.submissions, submissions...)
	if q.runnerCount < max(1, runtime.GOMAXPROCS(0)/coresPerRunner) && offset == 0 {
		q.runnerCount++
		go q.runBatches(view)
	}
	q.mutex.Unlock()
	<-batch.done
	return batch.verdicts[offset:][:len(submissions)]
}

func (q *proofQueue) runBatches(view *netview.View) {
	for batch := q.takeBatch(); batch != nil; batch = q.takeBatch() {
		batch.verdicts = view.Configuration().VerifySubmissionProofs(batch.submissions)
		close(batch.done)
	}
}

// takeBatch first yields, because callers that are runnable on busy cores could otherwise never join a batch.
func (q *proofQueue) takeBatch() (batch *proofBatch) {
	runtime.Gosched()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.next = q.next, nil
	if batch == nil {
		q.runnerCount--
	}
	return batch
}
