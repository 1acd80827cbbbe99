package demo

import (
	"testing"

	"petrel.example/petrel/protocol"
)

func TestCheckOutputsRequiresEachPayloadOnce(t *testing.T) {
	first, second, other := protocol.Payload{1}, protocol.Payload{2}, protocol.Payload{0: 2, 255: 1}
	for name, outputs := range map[string][][]byte{
		"equal":    {first[:], second[:]},
		"missing":  {first[:]},
		"repeated": {first[:], first[:]},
		"altered":  {first[:], other[:]},
		"added":    {first[:], second[:], other[:]},
	} {
		if err := checkOutputs(outputs, []protocol.Payload{second, first}); (err == nil) != (name == "equal") {
			t.Errorf("%s: error %v", name, err)
		}
	}
}
