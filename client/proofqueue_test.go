package client_test

import (
	"errors"
	"sync"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// Each call has two submissions, and in every seventh the second one is damaged.
func TestConcurrentAuthorizationsHaveTheirOwnVerdicts(t *testing.T) {
	t.Parallel()
	const callCount = 300
	cluster := apitest.Start(t, 3)
	c, submissions := newClient(t, cluster, client.Options{}), cluster.Encryptor.Encrypt(1, testnet.GeneratePayloads(2*callCount))
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Go(func() {
			pair, isDamaged := submissions[2*index:][:2], index%7 == 0
			if isDamaged {
				pair[1][100] ^= 1
			}
			err := c.Authorize(1, pair, cluster.IssuerKey)
			failure, hasFailed := errors.AsType[*client.SubmissionError](err)
			if hasFailed != isDamaged || pair[0].IsSigned() == isDamaged || pair[1].IsSigned() == isDamaged ||
				(hasFailed && (failure.Index != 1 || !errors.Is(err, protocol.ErrInvalidSubmission))) {
				t.Errorf("call %d: error %v, expected a failure of its second submission: %t", index, err, isDamaged)
			}
		})
	}
	calls.Wait()
}
