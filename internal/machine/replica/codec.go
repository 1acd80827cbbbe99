package replica

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/machine/rotation"
)

// ErrUnknownMessage marks a frame that starts with no known message kind.
var ErrUnknownMessage = errors.New("unknown message kind")

// kindTerminator separates a message's kind from its CBOR encoding.
var kindTerminator = []byte{0}

var messageTypes = func() map[string]reflect.Type {
	types := make(map[string]reflect.Type)
	for _, message := range listMessages() {
		types[message.MessageKind()] = reflect.TypeOf(message)
	}
	return types
}()

func listMessages() []machine.Message {
	return slices.Concat(liveness.Messages(), recovery.Messages(), intake.Messages(), agreement.Messages(),
		release.Messages(), cascade.Messages(), publish.Messages(), rotation.Messages(), []machine.Message{Approvals{}})
}

// EncodeMessage returns the frame that carries message. It is safe for concurrent use.
func EncodeMessage(message machine.Message) []byte {
	return slices.Concat([]byte(message.MessageKind()), kindTerminator, machine.Encode(message))
}

// DecodeMessage parses an untrusted frame. It is safe for concurrent use.
func DecodeMessage(frame []byte) (machine.Message, error) {
	kind, encoded, _ := bytes.Cut(frame, kindTerminator)
	messageType, ok := messageTypes[string(kind)]
	if !ok {
		return nil, fmt.Errorf("%w %.40q", ErrUnknownMessage, kind)
	}
	target := reflect.New(messageType)
	if err := machine.DecodeUntrusted(encoded, target.Interface()); err != nil {
		return nil, fmt.Errorf("decode %s message: %w", kind, err)
	}
	return target.Elem().Interface().(machine.Message), nil
}
