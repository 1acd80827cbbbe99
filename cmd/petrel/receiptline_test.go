package main

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"petrel.example/petrel/internal/testing/testnet"
)

// Whatever parseReceiptLine accepts, package json must decode to the same receipt.
func TestParseReceiptLineAgreesWithJSON(t *testing.T) {
	network := testnet.New(3)
	for _, count := range []int{1, 5} {
		receipt := network.NewReceipts(network.NewBatch(1, network.GenerateSubmissions(1, count)))[count-1]
		for _, publishedRound := range []uint64{0, 2} {
			text, _ := appendReceiptLine(nil, receiptLine{&receipt, publishedRound})
			if parseReceiptLine(text) == nil {
				t.Fatalf("the line %s was not parsed", text)
			}
			for index := range text {
				variants := [][]byte{text[:index], slices.Concat(text[:index], text[index+1:])}
				for _, character := range []byte(`7aA-", `) {
					variants = append(variants, slices.Concat(text[:index], []byte{character}, text[index+1:]))
				}
				for _, variant := range variants {
					var expected receiptLine
					parsed := parseReceiptLine(variant)
					if parsed != nil && (json.Unmarshal(variant, &expected) != nil || !reflect.DeepEqual(parsed, expected.Receipt)) {
						t.Fatalf("the line %s gave %+v, expected %+v", variant, parsed, expected.Receipt)
					}
				}
			}
		}
	}
}
