package verify_test

import (
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func TestHeaderChain(t *testing.T) {
	network := testnet.New(9)
	signHeader := func(round uint64, previous protocol.Hash, inputCount int) protocol.SignedHeader {
		return network.SignHeader(roundrecord.NewHeader(protocol.NewConfiguration(network.Network), round, previous, inputCount, protocol.Hash{}, protocol.Hash{}))
	}
	first, forkedFirst := signHeader(1, protocol.Hash{}, 0), signHeader(1, protocol.Hash{}, 1)
	second := signHeader(2, first.HeaderHash, 0)
	third := signHeader(3, second.HeaderHash, 0)
	for _, testCase := range []struct {
		name     string
		headers  []protocol.SignedHeader
		expected verify.Class // For the last header.
	}{
		{"any order with repeats", []protocol.SignedHeader{third, first, second, first}, ""},
		{"two headers of one round", []protocol.SignedHeader{first, forkedFirst}, verify.ClassFork},
		{"successor of another header", []protocol.SignedHeader{forkedFirst, second}, verify.ClassFork},
		{"predecessor of another header", []protocol.SignedHeader{second, forkedFirst}, verify.ClassFork},
		{"round 1 with a predecessor", []protocol.SignedHeader{signHeader(1, protocol.Hash{1}, 0)}, verify.ClassFork},
		{"four signatures", []protocol.SignedHeader{first, roundrecord.NewSignedHeader(forkedFirst.Header, forkedFirst.Signatures[1:])}, verify.ClassHeader},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			chain := verify.NewHeaderChain(network.Network)
			var err error
			for _, header := range testCase.headers {
				if err != nil {
					t.Fatalf("error before the last header: %v", err)
				}
				err = chain.AddHeader(header)
			}
			if getFailureClass(err) != testCase.expected {
				t.Errorf("error %v, expected class %q", err, testCase.expected)
			}
		})
	}
}
