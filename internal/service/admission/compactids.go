package admission

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"petrel.example/petrel/protocol"
)

const (
	idHashSize  = len(protocol.Hash{})
	idLabelSize = protocol.SubmissionIDSize - idHashSize
)

// compactIDs is encoded IDs, which are most of a coordinator's LAN bytes. They travel
// as runs with one label: that label, the number of IDs in four bytes, and their hashes.
type compactIDs []byte

// MarshalBinary implements encoding.BinaryMarshaler.
func (ids compactIDs) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(ids))
	for len(ids) > 0 {
		label, countOffset, count := ids[:idLabelSize], len(data)+idLabelSize, 0
		data = append(append(data, label...), 0, 0, 0, 0)
		for ; bytes.HasPrefix(ids, label); ids = ids[protocol.SubmissionIDSize:] {
			data, count = append(data, ids[idLabelSize:protocol.SubmissionIDSize]...), count+1
		}
		binary.BigEndian.PutUint32(data[countOffset:], uint32(count))
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (ids *compactIDs) UnmarshalBinary(data []byte) error {
	const headSize = idLabelSize + 4
	*ids = make(compactIDs, 0, len(data)/idHashSize*protocol.SubmissionIDSize)
	for len(data) >= headSize {
		label, count := data[:idLabelSize], int(binary.BigEndian.Uint32(data[idLabelSize:]))
		if count > (len(data)-headSize)/idHashSize {
			break
		}
		for data = data[headSize:]; count > 0; count-- {
			*ids, data = append(append(*ids, label...), data[:idHashSize]...), data[idHashSize:]
		}
	}
	if len(data) > 0 {
		return fmt.Errorf("the last %d bytes are no complete run of IDs", len(data))
	}
	return nil
}
