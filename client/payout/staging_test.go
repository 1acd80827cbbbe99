package payout

import (
	"bytes"
	"context"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// chargelessStore has no charge for any input, as that of a wallet with tokens.
type chargelessStore struct{ StagingStore }

func (chargelessStore) StageRange(_ context.Context, staged Range) ([]protocol.SubmissionID, error) {
	return staged.InputIDs, nil
}

func TestWorkerWithTokensKeepsInputIDsOnlyOfARoundThatItMaySkip(t *testing.T) {
	root := client.New(testnet.New(3).Network, client.Options{})
	defer root.Close()
	header := protocol.Header{NetworkID: root.Network().ID, Round: 7, InputCount: 1}
	lists := transcript.Lists{Inputs: bytes.NewReader(protocol.SubmissionID{Label: 7}.AppendTo(nil))}
	for _, test := range []struct {
		options       Options
		expectedCount int
	}{
		{Options{}, 1},
		{Options{UsesTokens: true, SkipRounds: []uint64{7}}, 1},
		{Options{UsesTokens: true, SkipRounds: []uint64{6}}, 0},
	} {
		w := &worker{root: root, stagingStore: chargelessStore{}, options: test.options}
		if ids, err := w.stageLists(t.Context(), header, "", lists); err != nil || len(ids) != test.expectedCount {
			t.Errorf("%+v: %d IDs and the error %v", test, len(ids), err)
		}
	}
}
