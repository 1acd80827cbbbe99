package byzantinetest

import (
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/peer/bulk"
)

// node intercepts what one operator sends to its peers and writes to its file store.
type node struct {
	// Calls on these two bypass the behaviour.
	operator.Sender
	store *bulk.Store

	uploader bulk.Uploader
	dataPath string
	peers    map[int]*node // By roster index.
	// The behaviour does not apply to the files of a pool's workers.
	isPool        bool
	workers       []*poolWorker
	hasLostWorker atomic.Bool

	mutex     sync.Mutex
	behaviour behaviour
	messages  []machine.Message // Before they were rewritten.
	files     []*observedFile
	downloads [][]byte // The complete files of pools.
}

// behaviour is a deviation from the protocol. The zero value is honest.
type behaviour struct {
	// rewriteMessage returns the message to send instead, or nil. It must not modify
	// memory that its argument refers to.
	rewriteMessage func(machine.Message) machine.Message
	// filterInbound is rewriteMessage for what the operator receives.
	filterInbound func(machine.Message) machine.Message
	// alterFile modifies one write of a job, before the file is hashed and signed.
	alterFile func(kind job.FileKind, offset int, data []byte)
	// serveFile modifies the copy of a complete file that goes to one peer, or returns false
	// to withhold it. Peers are numbered from 0 in the order of their first request for the file.
	serveFile    func(file job.File, requester int, content []byte) bool
	dropsBatches bool
}

func (n *node) wrapSender(sender operator.Sender) operator.Sender {
	n.Sender = sender
	return n
}

func (n *node) setBehaviour(behaviour behaviour) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.behaviour = behaviour
}

func (n *node) getBehaviour() behaviour {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.behaviour
}

// SendMessage implements operator.Sender.
func (n *node) SendMessage(envelope machine.Envelope) {
	// Without round trip times, which a busy machine distorts, the operators shuffle in roster order.
	if _, ok := envelope.Message.(cascade.ClockOffsets); ok {
		return
	}
	n.mutex.Lock()
	n.messages = append(n.messages, envelope.Message)
	n.mutex.Unlock()
	if rewrite := n.getBehaviour().rewriteMessage; rewrite != nil {
		envelope.Message = rewrite(envelope.Message)
	}
	for index, peer := range n.peers {
		if envelope.Message == nil || (envelope.Recipient != index && envelope.Recipient != machine.AllPeers) {
			continue
		}
		delivered := envelope
		if filter := peer.getBehaviour().filterInbound; filter != nil {
			delivered.Message = filter(envelope.Message)
		}
		delivered.Recipient = index
		n.Sender.SendMessage(delivered)
	}
}

// SendFrame implements operator.Sender.
func (n *node) SendFrame(recipient int, frame []byte, isReply bool) {
	if !n.getBehaviour().dropsBatches {
		n.Sender.SendFrame(recipient, frame, isReply)
	}
}

// injectMessage sends a message that the operator's replica did not produce.
func (n *node) injectMessage(recipients []int, message machine.Message) {
	for _, recipient := range recipients {
		n.Sender.SendMessage(machine.Envelope{Recipient: recipient, Message: message})
	}
}

// listMessages returns the messages of type Message that n's replica has produced, in order.
func listMessages[Message machine.Message](n *node) (messages []Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, message := range n.messages {
		if message, ok := message.(Message); ok {
			messages = append(messages, message)
		}
	}
	return messages
}

// newRewriter returns a rewriteMessage function that changes only messages of type Message.
func newRewriter[Message machine.Message](rewrite func(Message) machine.Message) func(machine.Message) machine.Message {
	return func(message machine.Message) machine.Message {
		if message, ok := message.(Message); ok {
			return rewrite(message)
		}
		return message
	}
}
