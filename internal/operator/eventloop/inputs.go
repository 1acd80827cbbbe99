package eventloop

import (
	"sync"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
)

// ReceiveMessage queues a control frame for the replica, and blocks while sender has used
// its share of the queue. It returns the error of replica.DecodeMessage.
func (l *Loop) ReceiveMessage(sender int, frame []byte) error {
	release, err := l.peerLimits.reserveInput(l.ctx, sender, len(frame))
	if err != nil {
		return nil // The loop has stopped.
	}
	message, err := replica.DecodeMessage(frame)
	if err != nil {
		release()
		return err
	}
	l.QueueCall(func(r *replica.Replica) {
		r.HandleMessage(sender, message)
		release()
	})
	return nil
}

// QueueCall has the loop run call, unless it stops first. It blocks while the
// queue is full, and blocked callers proceed in turn.
func (l *Loop) QueueCall(call func(*replica.Replica)) {
	select {
	case l.inputs <- func() { call(l.replica) }:
	case <-l.ctx.Done():
	}
}

// CallAndSync has the loop run call, and returns once its writes are synced. After
// ErrStopped, call may still be running.
func (l *Loop) CallAndSync(call func(*replica.Replica)) error {
	synced := make(chan struct{})
	l.QueueCall(func(r *replica.Replica) {
		call(r)
		l.syncWaiters = append(l.syncWaiters, synced)
	})
	select {
	case <-synced:
		return nil
	case <-l.ctx.Done():
		return ErrStopped
	}
}

// AddResult queues the result of a job. It never blocks.
func (l *Loop) AddResult(result machine.Result) { l.results.addResult(result) }

// WaitForSync returns once the writes of all queued results are synced, or the loop stops.
func (l *Loop) WaitForSync() { _ = l.CallAndSync(func(*replica.Replica) { l.handleResults() }) }

// resultQueue passes job results to the event loop in order. It never blocks,
// because Handlers.StartJob itself delivers some. The jobs bound its length.
type resultQueue struct {
	added   chan struct{}
	mutex   sync.Mutex
	results []machine.Result
}

func newResultQueue() *resultQueue { return &resultQueue{added: make(chan struct{}, 1)} }

func (q *resultQueue) addResult(result machine.Result) {
	q.mutex.Lock()
	q.results = append(q.results, result)
	q.mutex.Unlock()
	select {
	case q.added <- struct{}{}:
	default:
	}
}

func (q *resultQueue) takeResults() []machine.Result {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results := q.results
	q.results = nil
	return results
}
