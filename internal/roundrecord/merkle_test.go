package roundrecord_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestTreesMatchReferenceImplementation(t *testing.T) {
	reference := testonly.New(rfc6962.DefaultHasher)
	var ids []protocol.SubmissionID
	for leafCount := range 1030 {
		tree, expectedRoot := roundrecord.NewIDTree(ids), protocol.Hash(reference.Hash())
		if tree.Root() != expectedRoot || roundrecord.ComputeIDRoot(ids) != expectedRoot {
			t.Fatalf("wrong root for %d leaves", leafCount)
		}
		for index := leafCount - 1; index >= 0; index -= 1 + leafCount/8 {
			expectedPath := cryptotest.Must(reference.InclusionProof(uint64(index), uint64(leafCount)))
			if !slices.EqualFunc(tree.Path(index), expectedPath, func(a protocol.Hash, b []byte) bool { return a == protocol.Hash(b) }) {
				t.Fatalf("wrong path for leaf %d of %d", index, leafCount)
			}
		}
		ids = append(ids, newID(1, leafCount))
		reference.AppendData(roundrecord.EncodeIDs(ids[leafCount:]))
	}
}

func TestReadRootReportsShortFile(t *testing.T) {
	if _, err := roundrecord.ReadRoot(bytes.NewReader(make([]byte, 79)), protocol.SubmissionIDSize, 2); !errors.Is(err, io.EOF) {
		t.Errorf("error %v, expected io.EOF", err)
	}
}
