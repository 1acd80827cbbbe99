package store

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// sumMerger adds uvarint operands. It has the name of Pebble's default merger, which
// the databases of format versions 1 to 3 record although they hold no operand.
var sumMerger = &pebble.Merger{
	Name: pebble.DefaultMerger.Name,
	Merge: func(_, operand []byte) (pebble.ValueMerger, error) {
		sum := new(operandSum)
		return sum, sum.MergeNewer(operand)
	},
}

// operandSum implements pebble.ValueMerger.
type operandSum uint64

func (s *operandSum) MergeNewer(operand []byte) error {
	addend, _ := binary.Uvarint(operand)
	*s += operandSum(addend)
	return nil
}

func (s *operandSum) MergeOlder(operand []byte) error { return s.MergeNewer(operand) }

func (s *operandSum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendUvarint(nil, uint64(*s)), nil, nil
}
