package verify_test

import (
	"errors"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
)

// A network file without marker 3 does not show whether the network has adopted it since.
func TestEvidenceNeedsAProofOfTheFirstKey(t *testing.T) {
	evaluate := func(file *evidenceVectors, input evidenceInput) (bool, error) {
		isUnrefuted, err := evaluateEvidence(file, input)
		return isUnrefuted && !errors.Is(err, protocol.ErrUnknownKey), err
	}
	vectorfile.RunCases(t, "key-epochs/activation-evidence.json", addActivationEvidenceCases, evaluate)
}

func addActivationEvidenceCases(n *testnet.Network, file *evidenceVectors) {
	const expiryRound, firstLabel = 5, 5 + protocol.KeyDelay
	second, _ := n.RotateKey(expiryRound)
	c := evidenceCases{n, file}
	addBatchCase := func(name, message string, label uint64, header *protocol.SignedHeader) {
		batch := n.NewBatch(1, second.GenerateSubmissions(label, 1))
		evidence := roundrecord.NewInvalidBatchEvidence(batch.SignedBatchHeader)
		evidence.KeyHeader = header
		c.addCase(name, message, evidence, roundrecord.JoinSubmissions(batch.Submissions))
	}
	addBatchCase("batch that a later key makes valid", "key is unknown", firstLabel, nil)
	addBatchCase("label that always has the first key", "", protocol.KeyDelay, nil)
	addBatchCase("header that proves the first key", "", firstLabel, &n.RunEmptyRounds(nil, expiryRound).Header)

	list := []byte{1}
	stage := roundrecord.Stage{Round: firstLabel, RowCount: 1, Position: 1, Operator: 1}
	stage.OutputList = contenthash.Sum(list)
	signed := roundrecord.SignedStage{Stage: stage, Signature: n.GetKeys(1).Sign(stage.Statement())}
	c.addCase("list that is invalid under any key", "", roundrecord.NewBadListEvidence(signed), list)
}
