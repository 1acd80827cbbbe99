package inputset

import (
	"crypto/rand"
	"fmt"
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func BenchmarkSortIDs(b *testing.B) {
	for _, idCount := range []int{60_000, 2_000_000} {
		var table idTable
		ids := make([]protocol.SubmissionID, 100)
		for range idCount / len(ids) {
			for i := range ids {
				ids[i].Label = 7
				rand.Read(ids[i].Hash[:])
			}
			table = append(table, roundrecord.EncodeIDs(ids))
		}
		b.Run(fmt.Sprint(idCount), func(b *testing.B) {
			for b.Loop() {
				table.sortIDs(b.Context(), 7, newPreallocation())
			}
		})
	}
}
