package pool

import (
	"context"
	"fmt"
	"sync"

	"petrel.example/petrel/internal/crypto/partition"
)

// JobID identifies one computation of the workers. The coordinator uses each once in a layout.
type JobID uint64

// messageKey identifies a message to one worker.
type messageKey struct {
	Job    JobID
	Step   string
	Sender int
}

type message struct {
	Key  messageKey
	Data []byte
}

const deliverMethod Method[message, Empty] = "pool.deliver"

// Mailbox passes the messages of the workers' exchanges. A sender waits until its message is taken, so
// nothing is stored for a job that has ended or never starts. Messages stay in memory, since they can
// reveal a permutation.
type Mailbox struct {
	layout *Layout

	mutex    sync.Mutex
	channels map[messageKey]*sharedChannel
}

type sharedChannel struct {
	messages  chan []byte
	userCount int
}

// NewMailbox registers the mailbox of the worker that has layout.
func NewMailbox(layout *Layout) *Mailbox {
	m := &Mailbox{layout: layout, channels: map[messageKey]*sharedChannel{}}
	deliverMethod.Handle(layout.Mux, m.deliverMessage)
	return m
}

// NewPart returns this worker's part of ranges. It serves one job.
func (m *Mailbox) NewPart(job JobID, ranges partition.Partition) partition.Part {
	return partition.Part{Partition: ranges, Index: m.layout.Index, Exchanger: &exchanger{mailbox: m, job: job}}
}

func (m *Mailbox) openChannel(key messageKey) (messages chan []byte, release func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.channels[key] == nil {
		m.channels[key] = &sharedChannel{messages: make(chan []byte)}
	}
	channel := m.channels[key]
	channel.userCount++
	return channel.messages, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if channel.userCount--; channel.userCount == 0 {
			delete(m.channels, key)
		}
	}
}

func (m *Mailbox) deliverMessage(ctx context.Context, request message) (Empty, error) {
	messages, release := m.openChannel(request.Key)
	defer release()
	select {
	case messages <- request.Data:
		return Empty{}, nil
	case <-ctx.Done():
		return Empty{}, ctx.Err()
	}
}

func (m *Mailbox) takeMessage(ctx context.Context, key messageKey) ([]byte, error) {
	messages, release := m.openChannel(key)
	defer release()
	select {
	case data := <-messages:
		return data, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// exchanger implements partition.Exchanger.
type exchanger struct {
	mailbox   *Mailbox
	job       JobID
	usedSteps sync.Map
}

func (e *exchanger) Exchange(ctx context.Context, step string, messages [][]byte) ([][]byte, error) {
	if _, isUsed := e.usedSteps.LoadOrStore(step, true); isUsed {
		return nil, fmt.Errorf("pool: job %d repeats step %q", e.job, step)
	}
	layout, count := e.mailbox.layout, len(messages)
	// The first count tasks receive, and the others send.
	results, err := RunTasks(ctx, 2*count, func(ctx context.Context, task int) ([]byte, error) {
		switch index := task % count; {
		case index == layout.Index:
			return messages[index], nil
		case task < count:
			return e.mailbox.takeMessage(ctx, messageKey{e.job, step, index})
		default:
			_, err := deliverMethod.Call(ctx, layout.Workers[index], message{messageKey{e.job, step, layout.Index}, messages[index]})
			return nil, err
		}
	})
	if err != nil {
		return nil, fmt.Errorf("exchange %q: %w", step, err)
	}
	return results[:count], nil
}
