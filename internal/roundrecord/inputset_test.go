package roundrecord_test

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func newSizeConfiguration(minRoundSize int, ceremonyID protocol.Hash) *protocol.Configuration {
	network := &protocol.Network{CeremonyID: ceremonyID}
	network.MinRoundSize, network.MaxRoundSize = minRoundSize, protocol.MaxRoundSizeLimit
	return protocol.NewConfiguration(network)
}

// A receipt guarantees only that the submission, and min_round_size of its label where
// that is enforced, are under the decided tips of the last round that can publish it.
func TestReceiptsAreHonouredWithoutSmallRounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.IntRange(1, 5)
		ceremonyID := rapid.SampledFrom([]protocol.Hash{{}, protocol.NewCeremonyID(protocol.Hash{}, protocol.MinSizeMarker)}).Draw(t, "ceremony_id")
		finalRound := rapid.Uint64Range(5, 7).Draw(t, "final_round")
		configuration := newSizeConfiguration(sizes.Draw(t, "min_round_size"), ceremonyID).AdoptAmendments(1, []protocol.Amendment{protocol.MinSizeMarker.Amendment()})
		configuration = configuration.AdoptAmendments(2, []protocol.Amendment{
			protocol.Amendment{Version: 1, ExpiryRound: 2, FinalRound: finalRound, MinRoundSize: sizes.Draw(t, "amended min_round_size")}})
		drawIDs := func(label uint64) (ids []protocol.SubmissionID) {
			for _, number := range rapid.SliceOfNDistinct(rapid.IntRange(0, 15), 0, 12, rapid.ID).Draw(t, "IDs") {
				ids = append(ids, newID(label, number))
			}
			return ids
		}
		var receipts []protocol.SubmissionID
		candidates := map[uint64][]protocol.SubmissionID{}
		for label := uint64(1); label <= finalRound; label++ {
			own, last := drawIDs(label), drawIDs(label)
			if label == finalRound {
				last = own
			}
			candidates[label], candidates[label+1] = append(candidates[label], own...), slices.Concat(own, last)
			if settings := configuration.Settings(label); len(last) >= settings.MinRoundSize || !settings.IsMinSizeEnforced {
				receipts = append(receipts, last...)
			}
		}
		var inputs []protocol.SubmissionID
		selectionCounts := map[protocol.SubmissionID]int{}
		for round := uint64(1); round <= finalRound+1; round++ {
			inputs = roundrecord.SelectInputSet(configuration, round, candidates[round], inputs)
			minCount := min(configuration.Settings(round-1).MinRoundSize, configuration.Settings(round).MinRoundSize)
			for _, id := range inputs {
				selectionCounts[id]++
				isExposed := len(inputs) < minCount && configuration.Settings(id.Label).IsMinSizeEnforced
				if isExposed || selectionCounts[id] > 1 || len(inputs) < roundrecord.GetMinInputCount(configuration, round, inputs[len(inputs)-1].Label) ||
					!slices.IsSortedFunc(inputs, protocol.SubmissionID.Compare) {
					t.Fatalf("round %d has the inputs %v", round, inputs)
				}
			}
		}
		for _, id := range receipts {
			if selectionCounts[id] != 1 {
				t.Errorf("%s was selected %d times", id, selectionCounts[id])
			}
		}
	})
}

// The network changes its rules at label 4, and its minimum at every label from there on. The test
// gives receipts by the ack rules, and checks the promises to their users without the rule under test.
func TestOnTimeReceiptsAreInTheirRoundAtEveryLabelsMinimum(t *testing.T) {
	const firstNewLabel, lastLabel = 4, 8
	rapid.Check(t, func(t *rapid.T) {
		sizes, genesisMarker := rapid.IntRange(1, 6), protocol.Marker(rapid.IntRange(0, 2).Draw(t, "marker"))
		minimums := slices.Repeat([]int{sizes.Draw(t, "min_round_size")}, firstNewLabel)
		configuration := newSizeConfiguration(minimums[0], protocol.NewCeremonyID(protocol.Hash{}, genesisMarker)).
			AdoptAmendments(1, []protocol.Amendment{protocol.MinSizeMarker.Amendment(), protocol.OnTimeMarker.Amendment()})
		var inputs, sealed, dueReceipts []protocol.SubmissionID // sealed has the previous label.
		isPublished := map[protocol.SubmissionID]bool{}
		for round := uint64(1); round <= lastLabel; round++ {
			minimums = append(minimums, sizes.Draw(t, "amended min_round_size"))
			configuration = configuration.AdoptAmendments(round, []protocol.Amendment{{Version: 1, ExpiryRound: round, MinRoundSize: minimums[round+3]}})
			var ids []protocol.SubmissionID
			for number := range rapid.IntRange(0, 9).Draw(t, "submission count") {
				ids = append(ids, newID(round, number))
			}
			onTime := ids[:rapid.IntRange(0, len(ids)).Draw(t, "on-time count")]
			isNew := round >= firstNewLabel || genesisMarker == protocol.OnTimeMarker
			unpublished := slices.DeleteFunc(slices.Concat(sealed, onTime), func(id protocol.SubmissionID) bool { return isPublished[id] })
			if isNew && len(unpublished) >= max(minimums[round-1], minimums[round]) {
				dueReceipts = append(dueReceipts, unpublished...)
			}
			inputs = roundrecord.SelectInputSet(configuration, round, slices.Concat(sealed, onTime), inputs)
			for _, id := range inputs {
				isWaived := genesisMarker == 0 && id.Label < firstNewLabel
				if isPublished[id] || (!isWaived && len(inputs) < minimums[id.Label]) ||
					len(inputs) < roundrecord.GetMinInputCount(configuration, round, inputs[len(inputs)-1].Label) {
					t.Fatalf("round %d has the inputs %v, with the minimums %v", round, inputs, minimums)
				}
				isPublished[id] = true
			}
			for _, id := range dueReceipts {
				if !isPublished[id] {
					t.Fatalf("%s has a receipt and is unpublished after round %d", id, round)
				}
			}
			if sealed, dueReceipts = ids, nil; !isNew && (genesisMarker == 0 || len(ids) >= minimums[round]) {
				dueReceipts = slices.Clone(ids)
			}
		}
	})
}

func TestReserveHasLowestRanks(t *testing.T) {
	var ids []protocol.SubmissionID
	for number := range 10_000 {
		ids = append(ids, newID(1, number))
	}
	slices.SortFunc(ids, protocol.SubmissionID.Compare)
	seed, ranks := roundrecord.ComputeIDRoot(ids), map[protocol.SubmissionID]protocol.Hash{}
	for i, id := range ids {
		ranks[id] = sha256.Sum256(slices.Concat([]byte{7: 17}, []byte("petrel/v1/reserve"), seed[:], roundrecord.EncodeIDs(ids[i:i+1])))
	}
	slices.SortFunc(ids, func(a, b protocol.SubmissionID) int { return ranks[a].Compare(ranks[b]) })
	for _, minRoundSize := range []int{2, 100, 5000} {
		inputs := roundrecord.SelectInputSet(newSizeConfiguration(minRoundSize, protocol.NewCeremonyID(protocol.Hash{}, protocol.MinSizeMarker)), 1, slices.Clone(ids), nil)
		if !slices.Equal(inputs, slices.SortedFunc(slices.Values(ids[minRoundSize:]), protocol.SubmissionID.Compare)) {
			t.Errorf("min_round_size %d: the %d inputs are not those with the highest ranks", minRoundSize, len(inputs))
		}
	}
}

func newID(label uint64, number int) protocol.SubmissionID {
	id := protocol.SubmissionID{Label: label}
	binary.BigEndian.PutUint32(id.Hash[:], uint32(number)<<8)
	return id
}
