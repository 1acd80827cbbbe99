package protocol_test

import (
	"errors"
	"fmt"
	"testing"

	"petrel.example/petrel/internal/crypto/field/fieldtest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// BenchmarkVerifySubmissions reports the CPU time for each submission of a pass.
func BenchmarkVerifySubmissions(b *testing.B) {
	network := testnet.New(3)
	configuration, submissions := protocol.NewConfiguration(network.Network), network.GenerateSubmissions(1, 1024)
	for _, count := range []int{1, 4, 16, 48, 128, 1024} {
		fieldtest.MeasureCPU(b, fmt.Sprint(count), count, func() {
			if err := errors.Join(configuration.VerifySubmissions(submissions[:count])...); err != nil {
				b.Fatal(err)
			}
		})
	}
}
