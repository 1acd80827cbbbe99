package replica

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/machine"
)

// A later release can add message kinds and fields without a new protocol version.
func TestUnknownKindsAndFieldsAreTolerated(t *testing.T) {
	if _, err := DecodeMessage([]byte("later/message\x00\xa0")); !errors.Is(err, ErrUnknownMessage) {
		t.Errorf("error %v, expected %v", err, ErrUnknownMessage)
	}
	for _, message := range listMessages() {
		var fields map[any]cbor.RawMessage
		if err := machine.Decode(machine.Encode(message), &fields); err != nil {
			t.Fatalf("%s is not encoded as a map: %v", message.MessageKind(), err)
		}
		fields["LaterField"] = machine.Encode([]int{1, 2})
		decoded, err := DecodeMessage(slices.Concat([]byte(message.MessageKind()), kindTerminator, machine.Encode(fields)))
		if err != nil || !bytes.Equal(EncodeMessage(decoded), EncodeMessage(message)) {
			t.Errorf("%s with an unknown field decodes to %v with error %v", message.MessageKind(), decoded, err)
		}
	}
}
