package byzantinetest

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// dropCheckShares delays a round just before its end. Peers ask again for what they lack.
var dropCheckShares = newRecordRewriter(func(record recordlog.Record) recordlog.Record {
	record.CheckShare = nil
	return record
})

// dropPublicationMessages delays a round after its decryption.
func dropPublicationMessages(message machine.Message) machine.Message {
	if strings.HasPrefix(message.MessageKind(), "publish/") {
		return nil
	}
	return message
}

// closeRoundUntilEvidence passes the honest messages through delayRound until each honest operator has evidence.
func (c *cluster) closeRoundUntilEvidence(delayRound func(machine.Message) machine.Message) {
	c.setRewriter(c.honest, delayRound)
	c.closeRound(1)
	c.waitForEach(c.honest, "evidence", func(index int) bool { return c.getStatus(index).EvidenceCount > 0 })
	c.setRewriter(c.honest, nil)
}

func TestBadSharesAreReplaced(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func([]byte){"altered point": tagPoint, "non-canonical point": cryptotest.SetHighBit, "encrypted share": tagPoint} {
		t.Run(name, func(t *testing.T) {
			c := startAlternatingCluster(t)
			c.alterFiles(job.ShareFile, alterAt(0, alter))
			selectForm := newRewriter(func(status gossip.Status) machine.Message {
				if name != "encrypted share" {
					status.PlainSharers = machinetest.NewOperatorSet(c.malicious...)
				}
				return status
			})
			// A combiner finds a bad share once its own plaintexts have failed their check row.
			c.closeRoundUntilEvidence(func(message machine.Message) machine.Message { return dropPublicationMessages(selectForm(message)) })
			c.expectShufflers(testnet.ListOperators(operatorCount))
			c.verifyEvidence(protocol.EvidenceBadSliceShare)
		})
	}
}

func TestBadCheckSharesAreReplaced(t *testing.T) {
	c := startAlternatingCluster(t)
	c.setRewriter(c.malicious, newRecordRewriter(func(record recordlog.Record) recordlog.Record {
		if record.CheckShare == nil || !slices.Contains(c.malicious, record.CheckShare.Operator) {
			return record
		}
		share := *record.CheckShare
		share.Data = append(make([]byte, elgamal.PointSize), share.Data[elgamal.PointSize:]...)
		share.Signature = c.network.GetKeys(share.Operator).Sign(share.Statement())
		return recordlog.Record{CheckShare: &share}
	}))
	// The bad shares arrive first, so that every honest operator tries them.
	c.closeRoundUntilEvidence(dropCheckShares)
	if decrypters := c.expectShufflers(testnet.ListOperators(operatorCount)).Decrypters; !slices.Equal(decrypters, c.honest) {
		t.Errorf("decrypters %v, expected %v", decrypters, c.honest)
	}
	c.verifyEvidence(protocol.EvidenceBadCheckShare)
}

// Each malicious combiner sends one peer the true plaintexts, one nothing, one bytes that do
// not decode, and every other one its own false plaintexts.
func TestDifferentPlaintextsForDifferentPeersBlameNobody(t *testing.T) {
	c := startAlternatingCluster(t)
	var falseFileCount atomic.Int64
	c.setMaliciousBehaviour(func(int) behaviour {
		return behaviour{serveFile: func(file job.File, requester int, content []byte) bool {
			switch {
			case file.Kind != job.PlaintextFile || requester == 0:
			case requester == 1:
				return false
			case requester == 2:
				cryptotest.SetHighBit(content)
			default:
				tagPoint(content[requester%elgamal.KeyCount*elgamal.PointSize:])
				falseFileCount.Add(1)
			}
			return true
		}}
	})
	c.closeRound(1)
	c.expectShufflers(testnet.ListOperators(operatorCount))
	c.expectNoEvidence()
	if falseFileCount.Load() == 0 {
		t.Error("no false plaintexts were sent")
	}
}

// Here the false plaintexts get a quorum of valid check shares, so only the check row rejects them.
func TestEqualFalsePlaintextsAreNotPublished(t *testing.T) {
	c := startAlternatingCluster(t)
	c.setMaliciousBehaviour(func(int) behaviour {
		return behaviour{serveFile: func(file job.File, _ int, content []byte) bool {
			if file.Kind == job.PlaintextFile {
				tagPoint(content)
			}
			return true
		}}
	})
	c.closeRound(1)
	c.expectShufflers(testnet.ListOperators(operatorCount))
	c.expectNoEvidence()
}

// Each malicious combiner announces the true plaintexts, so every operator answers their check
// row. It then serves false ones that have the same sum under the weights of that row.
func TestAnswersToAnAnnouncedHashAcceptNoOtherPlaintexts(t *testing.T) {
	c := startAlternatingCluster(t)
	var falseFileCount atomic.Int64
	c.setMaliciousBehaviour(func(int) behaviour {
		return behaviour{serveFile: func(file job.File, _ int, content []byte) bool {
			if file.Kind != job.PlaintextFile || file.RowCount < 2 {
				return true
			}
			records := c.listRecords()
			last := records[slices.IndexFunc(records, func(r recordlog.Record) bool { return r.Stage != nil && r.Stage.Stage.ID() == file.Scope })].Stage.Stage
			slice := last.GetSlice(c.network.ID, recordlog.ListSlices(last.RowCount, last.Position)[file.Slice])
			weights := prooftest.DeriveCheckWeights(slice, contenthash.Sum(content))
			cryptotest.AddCancellingErrors(content, &weights[0], content[decrypt.PlaintextRowSize:], &weights[1])
			falseFileCount.Add(1)
			return true
		}}
	})
	c.closeRound(1)
	if c.expectShufflers(testnet.ListOperators(operatorCount)); falseFileCount.Load() == 0 {
		t.Error("no false plaintexts were sent")
	}
}
