package outputsort

import (
	"context"
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// sortKey refers to a payload of a payloadSet.
type sortKey struct {
	prefix       uint64
	block, index uint32
}

// payloadSet is blocks of payloads. Each is left where it was extracted or received.
type payloadSet []func(index int) *protocol.Payload

func (s payloadSet) getPayload(key sortKey) *protocol.Payload { return s[key.block](int(key.index)) }

func (s payloadSet) newKey(block, index int) sortKey {
	return sortKey{binary.BigEndian.Uint64(s[block](index)[:]), uint32(block), uint32(index)}
}

// addMessage adds the payloads of message, and returns their keys.
func (s *payloadSet) addMessage(message []byte) []sortKey {
	*s = append(*s, func(index int) *protocol.Payload {
		return (*protocol.Payload)(message[index*protocol.PayloadSize:])
	})
	keys := make([]sortKey, len(message)/protocol.PayloadSize)
	for index := range keys {
		keys[index] = s.newKey(len(*s)-1, index)
	}
	return keys
}

// packPayloads returns the payloads of keys, in the memory of buffer if they fit.
func (s payloadSet) packPayloads(ctx context.Context, buffer []byte, keys []sortKey) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], len(keys)*protocol.PayloadSize)[:len(keys)*protocol.PayloadSize]
	return buffer, parallel.ForBlocks(ctx, len(keys), 2048, func(_, start, end int) error {
		for i := start; i < end; i++ {
			copy(buffer[i*protocol.PayloadSize:], s.getPayload(keys[i])[:])
		}
		return nil
	})
}

// exchangePayloads sends the payloads of keys[k] to range k. It adds those that it
// receives, and returns their keys in the order of their senders.
func (s *payloadSet) exchangePayloads(ctx context.Context, part partition.Part, keys [][]sortKey) (_ []sortKey, err error) {
	messages := make([][]byte, len(keys))
	for index := range keys {
		if index == part.Index {
			continue
		} else if messages[index], err = s.packPayloads(ctx, nil, keys[index]); err != nil {
			return nil, err
		}
	}
	if messages, err = part.Exchange(ctx, "payloads", messages); err != nil {
		return nil, err
	}
	for index, message := range messages {
		if index != part.Index {
			keys[index] = s.addMessage(message)
		}
	}
	return slices.Concat(keys...), nil
}
