package byzantinetest

import (
	"bytes"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/protocol"
)

const listSize = rowCount * elgamal.RowSize

// dropShares delays a round just before decryption. Peers ask again for what they lack.
var dropShares = newRewriter(func(records cascade.Records) machine.Message {
	records.Shares = nil
	return records
})

// alterFiles has the malicious operators alter each file of size bytes that they compute.
func (c *cluster) alterFiles(size int64, alter func(data []byte)) {
	for _, index := range malicious {
		c.nodes[index].setBehaviour(behaviour{alterFile: func(data []byte) {
			if isInputList := bytes.Contains(data, c.inputs[0].Ciphertext()); int64(len(data)) == size && !isInputList {
				alter(data)
			}
		}})
	}
}

// listReadProofs returns the operators whose proof of round 1 an honest operator began to verify.
func (c *cluster) listReadProofs() (provers machine.OperatorSet) {
	for _, index := range honest {
		published, err := c.client.GetOperator(index).GetRound(c.Context(), 1)
		c.requireNoError(err)
		for _, event := range published.Timeline {
			if event.Name == cascade.EventProofAbsorbed {
				provers.Add(event.Operator)
			}
		}
	}
	return provers
}

func repeatRow(data []byte)       { copy(data[:elgamal.RowSize], data[elgamal.RowSize:]) }
func replacePoint(data []byte)    { copy(data[:elgamal.PointSize], data[elgamal.PointSize:]) }
func invalidatePoint(data []byte) { data[elgamal.PointSize-1] = 0xff }

func TestBadShufflesAreLeftOut(t *testing.T) {
	for name, test := range map[string]struct {
		fileSize int64
		alter    func([]byte)
	}{
		"repeated row":        {listSize, repeatRow},
		"non-canonical list":  {listSize, invalidatePoint},
		"altered proof":       {wikstrom.GetProofSize(rowCount), replacePoint},
		"non-canonical proof": {wikstrom.GetProofSize(rowCount), invalidatePoint},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.alterFiles(test.fileSize, test.alter)
			c.closeRound(1)
			shufflers := c.expectOutputs(1, c.payloads).Shufflers
			if slices.Sort(shufflers); !slices.Equal(shufflers, honest) {
				t.Errorf("shufflers %v, expected %v", shufflers, honest)
			}
			// On an overloaded machine a cheater can time out before any operator reads its proof.
			accused, read := c.verifyEvidence(protocol.EvidenceBadShuffle), c.listReadProofs()
			for _, index := range malicious {
				if !slices.Contains(accused, index) && (len(accused) == 0 || read.Contains(index)) {
					t.Errorf("evidence against operators %v, expected also %d", accused, index)
				}
			}
		})
	}
}

func TestBadSharesAreReplaced(t *testing.T) {
	for name, alter := range map[string]func([]byte){"altered point": replacePoint, "non-canonical point": invalidatePoint} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.alterFiles(decrypt.GetShareSizeV1(rowCount), alter)
			// The bad shares arrive first, so that every honest operator tries them.
			c.setRewriter(honest, dropShares)
			c.closeRound(1)
			c.waitForEach(honest, "evidence", func(index int) bool { return c.getStatus(index).EvidenceCount > 0 })
			c.setRewriter(honest, nil)

			if decrypters := c.expectOutputs(1, c.payloads).Decrypters; !slices.Equal(decrypters, honest) {
				t.Errorf("decrypters %v, expected %v", decrypters, honest)
			}
			c.verifyEvidence(protocol.EvidenceBadShare)
		})
	}
}
