package byzantinetest

import (
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// dropCheckShares delays a round just before its end. Peers ask again for what they lack.
var dropCheckShares = newRecordRewriter(func(record cascade.Record) cascade.Record {
	record.CheckShare = nil
	return record
})

// closeRoundUntilEvidence holds back the honest check shares until each honest operator has evidence.
func (c *cluster) closeRoundUntilEvidence() {
	c.setRewriter(c.honest, dropCheckShares)
	c.closeRound(1)
	c.waitForEach(c.honest, "evidence", func(index int) bool { return c.getStatus(index).EvidenceCount > 0 })
	c.setRewriter(c.honest, nil)
}

func TestBadSharesAreReplaced(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func([]byte){"altered point": tagPoint, "non-canonical point": cryptotest.SetHighBit} {
		t.Run(name, func(t *testing.T) {
			c := startAlternatingCluster(t)
			c.alterFiles(cascade.ShareFile, alterAt(0, alter))
			c.closeRoundUntilEvidence()
			c.expectShufflers(testnet.ListOperators(operatorCount))
			c.verifyEvidence(protocol.EvidenceBadSliceShare)
		})
	}
}

func TestBadCheckSharesAreReplaced(t *testing.T) {
	c := startAlternatingCluster(t)
	c.setRewriter(c.malicious, newRecordRewriter(func(record cascade.Record) cascade.Record {
		if record.CheckShare == nil || !slices.Contains(c.malicious, record.CheckShare.Operator) {
			return record
		}
		share := *record.CheckShare
		share.Data = append(make([]byte, elgamal.PointSize), share.Data[elgamal.PointSize:]...)
		share.Signature = c.network.GetKeys(share.Operator).Sign(share.Statement())
		return cascade.Record{CheckShare: &share}
	}))
	// The bad shares arrive first, so that every honest operator tries them.
	c.closeRoundUntilEvidence()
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
		return behaviour{serveFile: func(file cascade.File, requester int, content []byte) bool {
			switch {
			case file.Kind != cascade.PlaintextFile || requester == 0:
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
		return behaviour{serveFile: func(file cascade.File, _ int, content []byte) bool {
			if file.Kind == cascade.PlaintextFile {
				tagPoint(content)
			}
			return true
		}}
	})
	c.closeRound(1)
	c.expectShufflers(testnet.ListOperators(operatorCount))
	c.expectNoEvidence()
}
