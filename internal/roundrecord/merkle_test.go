package roundrecord_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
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

func TestSortOutputsMatchesPlainSort(t *testing.T) {
	for _, count := range []int{0, 1, 2, 4097, 20_011} {
		payloads := testnet.GeneratePayloads(count)
		for i := range payloads {
			// Zero prefixes of every length give ties in the sort keys, and equal payloads.
			clear(payloads[i][:i%(protocol.PayloadSize+1)])
		}
		outputs, root := testnet.SortOutputs(payloads)
		reference := testonly.New(rfc6962.DefaultHasher)
		var expected []byte
		for _, payload := range cryptotest.SortPayloads(payloads) {
			reference.AppendData(payload[:])
			expected = append(expected, payload[:]...)
		}
		if !bytes.Equal(outputs, expected) || root != protocol.Hash(reference.Hash()) {
			t.Errorf("wrong outputs or root for %d payloads", count)
		}
	}
}

func BenchmarkSortOutputs(b *testing.B) {
	for _, count := range []int{60_000, 2_000_000} {
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			payloads := testnet.GeneratePayloads(count)
			for b.Loop() {
				testnet.SortOutputs(payloads)
			}
		})
	}
}
