package demo

import (
	"crypto/ed25519"
	"errors"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/protocol"
)

const (
	// sampleSize is the number of submissions that estimateIntakeTime processes.
	sampleSize = 2048
	// startupTime allows for key generation and for the start of the operators.
	startupTime = 6 * time.Second
	// intakeMargin multiplies the time for cryptography, to allow for HTTP, TLS and disk.
	intakeMargin = 2
)

// newParameters returns parameters under which round 1 publishes all of submissionCount
// submissions that have receipts by its cutoff.
func newParameters(submissionCount int, roundDuration time.Duration) protocol.Parameters {
	parameters := protocol.NewDefaultParameters()
	parameters.RoundDuration = roundDuration
	parameters.MinRoundSize = min(parameters.MinRoundSize, submissionCount)
	parameters.MaxRoundSize = max(parameters.MaxRoundSize, 2*submissionCount)
	return parameters
}

// ChooseRoundDuration returns a time in which this machine can start operatorCount operators
// and take submissionCount submissions. The duration is part of the network ID, so
// it has to be chosen before the network's key exists.
func ChooseRoundDuration(submissionCount, operatorCount int) (time.Duration, error) {
	intakeTime, err := estimateIntakeTime(submissionCount, operatorCount)
	return (startupTime + intakeMargin*intakeTime).Round(time.Second), err
}

// estimateIntakeTime extrapolates from a sample how long it takes to encrypt
// submissionCount submissions and to verify each at every operator.
func estimateIntakeTime(submissionCount, operatorCount int) (time.Duration, error) {
	issuer, issuerKey, _ := ed25519.GenerateKey(nil)
	// The sample is discarded, so random points serve as its encryption key.
	dealing := protocol.Dealing{EncryptedShares: make([]protocol.HexBytes, 1)}
	for _, scalar := range batch.DrawScalars(protocol.KeyCount) {
		dealing.Commitments = append(dealing.Commitments, []protocol.Point{protocol.Point(batch.MultiplyGenerator(&scalar).Bytes())})
	}
	network := &protocol.Network{Dealings: []protocol.Dealing{dealing}}
	network.Operators, network.Issuers = make([]protocol.Operator, 1), []protocol.PublicKey{protocol.PublicKey(issuer)}
	network.ID = network.ComputeID() // It identifies the key.
	wallet, payloads := client.New(network, client.Options{}), make([]protocol.Payload, min(submissionCount, sampleSize))

	start := time.Now()
	sample, err := wallet.Encrypt(1, payloads, issuerKey)
	if err != nil {
		return 0, err
	}
	encrypted := time.Now()
	err = errors.Join(wallet.Configuration().VerifySubmissions(sample)...)
	sampleTime := encrypted.Sub(start) + time.Duration(operatorCount)*time.Since(encrypted)
	return sampleTime / time.Duration(len(sample)) * time.Duration(submissionCount), err
}
