package roundrecord

import (
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// EncodeIDs concatenates the encodings of ids, as in a transcript's input ID files.
func EncodeIDs(ids []protocol.SubmissionID) []byte {
	e := make(canonical.Encoder, 0, len(ids)*protocol.SubmissionIDSize)
	for _, id := range ids {
		e = id.AppendTo(e)
	}
	return e
}

// DecodeIDs is the inverse of EncodeIDs.
func DecodeIDs(encoded []byte) ([]protocol.SubmissionID, error) {
	if len(encoded)%protocol.SubmissionIDSize != 0 {
		return nil, canonical.NewMalformedError("ID list: %d bytes, expected a multiple of %d", len(encoded), protocol.SubmissionIDSize)
	}
	ids := make([]protocol.SubmissionID, 0, len(encoded)/protocol.SubmissionIDSize)
	for record := range slices.Chunk(encoded, protocol.SubmissionIDSize) {
		ids = append(ids, DecodeID(record))
	}
	return ids, nil
}

// DecodeInputIDs is DecodeIDs for a round's input set. It requires strictly ascending IDs: the
// input root does not imply that order, and a search in an unsorted list misses published IDs.
func DecodeInputIDs(encoded []byte) ([]protocol.SubmissionID, error) {
	ids, err := DecodeIDs(encoded)
	for i := 1; i < len(ids); i++ {
		if ids[i-1].Compare(ids[i]) >= 0 {
			return nil, canonical.NewMalformedError("ID list: the IDs are not strictly ascending at index %d", i)
		}
	}
	return ids, err
}

// DecodeID decodes the first SubmissionIDSize bytes of encoded.
func DecodeID(encoded []byte) protocol.SubmissionID {
	return protocol.SubmissionID{Label: binary.BigEndian.Uint64(encoded), Hash: protocol.Hash(encoded[8:protocol.SubmissionIDSize])}
}
