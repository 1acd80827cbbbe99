package client_test

import (
	"errors"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestLatestRoundNeedsAQuorumOrARecentHeader(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3, apitest.WithOpenRound(3))
	for number := range uint64(3) {
		for _, downOperators := range [][]int{{1}, {1, 2}} {
			cluster.SetFaults(apitest.Faults{})
			cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, downOperators...)
			latest := requireValue(newClient(t, cluster, client.Options{}).FetchLatestRound(t.Context()))
			isUnconfirmed := len(downOperators) == 2 && number < 2
			if latest.Number != number || errors.Is(latest.UnconfirmedErr, client.ErrUnreachable) != isUnconfirmed {
				t.Errorf("round %d with operators %v down: got %+v", number, downOperators, latest)
			}
		}
		cluster.PublishRound()
	}
}
