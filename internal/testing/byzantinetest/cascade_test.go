package byzantinetest

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

const columnSize = rowCount * elgamal.PointSize

// startAlternatingCluster is startCluster in which each malicious operator shuffles
// after an honest one, and one of them shuffles last.
func startAlternatingCluster(t *testing.T) *cluster { return startClusterWith(t, []int{1, 3, 5, 7}) }

// newRecordRewriter returns a rewriteMessage function for single cascade records. The zero record is not sent.
func newRecordRewriter(rewrite func(recordlog.Record) recordlog.Record) func(machine.Message) machine.Message {
	return newRewriter(func(message recordlog.Records) machine.Message {
		rewritten := recordlog.Records{Round: message.Round}
		for _, record := range message.Records {
			if record = rewrite(record); record != (recordlog.Record{}) {
				rewritten.Records = append(rewritten.Records, record)
			}
		}
		return rewritten
	})
}

// ignoreProofsAndComplaints keeps a cheater's production code from finding its own
// fault. It would withdraw, and the honest operators would have nothing left to detect.
func ignoreProofsAndComplaints(message machine.Message) machine.Message {
	if status, ok := message.(gossip.Status); ok {
		status.Complaint = protocol.Hash{}
		return status
	}
	return newRecordRewriter(func(record recordlog.Record) recordlog.Record {
		record.Proof = nil
		return record
	})(message)
}

// alterFiles has the malicious operators alter each write to a file of kind.
func (c *cluster) alterFiles(kind job.FileKind, alter func(offset int, data []byte)) {
	c.setMaliciousBehaviour(func(int) behaviour {
		cheater := behaviour{alterFile: func(fileKind job.FileKind, offset int, data []byte) {
			if fileKind == kind {
				alter(offset, data)
			} else if kind == job.ShareFile && fileKind == job.EncryptedShareFile {
				data[0] ^= 1 // No point has an odd encoding, so the combiner asks for the plain share.
			}
		}}
		if kind != job.ShareFile {
			cheater.filterInbound = ignoreProofsAndComplaints
		}
		return cheater
	})
}

// alterAt returns an alterFiles function for the write that starts at offset.
func alterAt(offset int, alter func(data []byte)) func(int, []byte) {
	return func(writeOffset int, data []byte) {
		if writeOffset == offset {
			alter(data)
		}
	}
}

func tagPoint(data []byte) { cryptotest.AddToPoint(data, batch.HashToPoint("tag")) }

// listEventOperators returns the operators that an honest timeline of round 1 names in an event.
func (c *cluster) listEventOperators(name string) (operators machine.OperatorSet) {
	for _, index := range c.honest {
		published, err := c.client.GetOperator(index).GetRound(c.Context(), 1)
		c.requireNoError(err)
		for _, event := range published.Timeline {
			if event.Name == name {
				operators.Add(event.Operator)
			}
		}
	}
	return operators
}

// expectShufflers is expectOutputs for round 1. It also checks that no honest operator
// was ever skipped, and that no operator but those of allowed is in the published chain.
func (c *cluster) expectShufflers(allowed []int) *verifiedRound {
	c.Helper()
	round, skipped := c.expectOutputs(1, c.payloads), c.listEventOperators(timeline.EventSkipped)
	for _, index := range testnet.ListOperators(operatorCount) {
		hasShuffled := slices.Contains(round.Shufflers, index)
		if slices.Contains(c.honest, index) && (skipped.Contains(index) || !hasShuffled) {
			c.Errorf("the honest operator %d was skipped; the shufflers are %v", index, round.Shufflers)
		} else if hasShuffled && !slices.Contains(allowed, index) {
			c.Errorf("operator %d is among the shufflers %v", index, round.Shufflers)
		}
	}
	return round
}

// expectEvidenceAgainstProvers checks that there is evidence against each malicious operator, of one of kinds.
func (c *cluster) expectEvidenceAgainstProvers(kinds ...protocol.EvidenceKind) {
	c.Helper()
	// On an overloaded machine a cheater can time out before any operator reads its proof.
	accused, read := c.verifyEvidence(kinds...), c.listEventOperators(timeline.EventProofReceived)
	for _, index := range c.malicious {
		if !slices.Contains(accused, index) && (len(accused) == 0 || read.Contains(index)) {
			c.Errorf("evidence against operators %v, expected also %d", accused, index)
		}
	}
}

func TestBadShufflesAreLeftOut(t *testing.T) {
	t.Parallel()
	// A wrong list between two stages shows as two projections. The last list has none.
	wrongList := []protocol.EvidenceKind{protocol.EvidenceBadOutputProjection, protocol.EvidenceBadShuffleProof}
	wrongProof := wrongList[1:]
	for name, test := range map[string]struct {
		kind     job.FileKind
		alter    func(offset int, data []byte)
		evidence []protocol.EvidenceKind
	}{
		"tagged column":       {job.ListFile, alterAt(5*columnSize, tagPoint), wrongList},
		"repeated row":        {job.ListFile, func(_ int, column []byte) { copy(column[:elgamal.PointSize], column[elgamal.PointSize:]) }, wrongList},
		"non-canonical list":  {job.ListFile, alterAt(9*columnSize, cryptotest.SetHighBit), []protocol.EvidenceKind{protocol.EvidenceBadList, protocol.EvidenceBadShuffleProof}},
		"altered proof":       {job.ProofFile, alterAt(0, tagPoint), wrongProof},
		"non-canonical proof": {job.ProofFile, alterAt(0, cryptotest.SetHighBit), wrongProof},
	} {
		t.Run(name, func(t *testing.T) {
			c := startAlternatingCluster(t)
			c.alterFiles(test.kind, test.alter)
			c.closeRound(1)
			c.expectShufflers(c.honest)
			c.expectEvidenceAgainstProvers(test.evidence...)
		})
	}
}

func TestFalseProjectionsAreLeftOut(t *testing.T) {
	t.Parallel()
	for _, kind := range []protocol.EvidenceKind{protocol.EvidenceBadInputProjection, protocol.EvidenceBadOutputProjection} {
		t.Run(string(kind), func(t *testing.T) {
			c := startClusterWith(t, []int{3, 5, 7, 9})
			c.setMaliciousBehaviour(func(index int) behaviour {
				return behaviour{
					filterInbound: ignoreProofsAndComplaints,
					serveFile: func(file job.File, _ int, content []byte) bool {
						if file.Kind == job.ColumnBFile && file.Operator == index && kind == protocol.EvidenceBadOutputProjection {
							tagPoint(content)
						}
						return true
					},
					rewriteMessage: newRecordRewriter(func(record recordlog.Record) recordlog.Record {
						if record.Proof == nil || record.Proof.Operator != index {
							return record
						}
						proof := *record.Proof
						if kind == protocol.EvidenceBadInputProjection {
							proof.Input.B = proof.Input.A
						} else {
							column := c.nodes[index].findFile(func(f *observedFile) bool {
								return f.Kind == job.ColumnBFile && f.Scope == proof.Chain && len(f.written) > 0
							})
							tagged := slices.Clone(column.written)
							tagPoint(tagged)
							proof.Output.B = contenthash.Sum(tagged)
						}
						proof.Signature = c.network.GetKeys(index).Sign(proof.Statement())
						return recordlog.Record{Proof: &proof}
					}),
				}
			})
			c.closeRound(1)
			c.expectShufflers(c.honest)
			// The proof does not hold for the false projection either, and may be checked first.
			c.expectEvidenceAgainstProvers(kind, protocol.EvidenceBadShuffleProof)
		})
	}
}

// Operator 3 sends a tagged list to everybody, and the others only to their successors. All sign the true one.
func TestUnsignedListCausesRedoWithFreshSecrets(t *testing.T) {
	c := startAlternatingCluster(t)
	isWrittenList := func(file *observedFile) bool { return file.Kind == job.ListFile && len(file.written) > 0 }
	c.setMaliciousBehaviour(func(index int) behaviour {
		// With the signed hash of operator 5, operator 6 could reject the tagged list before shuffling any of it.
		delayStage := newRecordRewriter(func(record recordlog.Record) recordlog.Record {
			if record.Stage != nil && record.Stage.Stage.Operator == 5 && c.nodes[6].findFile(isWrittenList) == nil {
				return recordlog.Record{}
			}
			return record
		})
		return behaviour{rewriteMessage: delayStage, serveFile: func(file job.File, requester int, content []byte) bool {
			if file.Kind == job.ListFile && file.Operator == index && (requester == 0 || index == 3) {
				tagPoint(content[9*columnSize:])
			}
			return true
		}}
	})
	c.closeRound(1)
	c.expectShufflers(append([]int{1, 5, 7}, c.honest...))
	c.expectNoEvidence()

	// The two inputs of a redo differ in one point, so a pad that is used twice gives one output point twice.
	isSent, listCount := map[string]bool{}, 0
	c.nodes[6].findFile(func(file *observedFile) bool {
		if isWrittenList(file) {
			listCount++
			for point := range slices.Chunk(file.written, elgamal.PointSize) {
				if isSent[string(point)] {
					t.Errorf("operator 6 sent the point %x in two lists", point)
				}
				isSent[string(point)] = true
			}
		}
		return false
	})
	if listCount < 2 {
		t.Errorf("operator 6 started %d lists, expected a redo", listCount)
	}
}

// Each malicious operator has its honest predecessor's list, complains about it, and signs no
// stage until the list is public; operator 3 never does. All four accuse every honest operator.
func TestFalseComplaintsSkipNoHonestOperator(t *testing.T) {
	c := startAlternatingCluster(t)
	c.setMaliciousBehaviour(func(index int) behaviour {
		var parent atomic.Value
		withholdStage := newRecordRewriter(func(record recordlog.Record) recordlog.Record {
			if record.Stage == nil || record.Stage.Stage.Operator != index {
				return record
			}
			parent.Store(record.Stage.Stage.Parent)
			if index == 3 || c.countHolders(record.Stage.Stage.InputList) < len(c.honest) {
				return recordlog.Record{}
			}
			return record
		})
		complain := newRewriter(func(status gossip.Status) machine.Message {
			status.Complaint, _ = parent.Load().(protocol.Hash)
			return status
		})
		return behaviour{rewriteMessage: func(message machine.Message) machine.Message { return complain(withholdStage(message)) }}
	})
	for _, index := range c.malicious {
		for _, accused := range c.honest {
			accusation := exclusion.Accusation{Accused: accused}
			accusation.Signature = c.network.GetKeys(index).Sign(accusation.Statement(1))
			c.nodes[index].injectMessage([]int{machine.AllPeers}, recordlog.Records{Round: 1, Records: []recordlog.Record{{Accusation: &accusation}}})
		}
	}
	c.closeRound(1)
	c.expectShufflers(append([]int{1, 5, 7}, c.honest...))
	c.expectNoEvidence()
}

// countHolders returns the number of honest operators that have announced the file with hash.
func (c *cluster) countHolders(hash protocol.Hash) (count int) {
	for _, index := range c.honest {
		if slices.ContainsFunc(listMessages[gossip.Status](c.nodes[index]), func(status gossip.Status) bool {
			return slices.ContainsFunc(status.Files, func(held workspace.HeldFile) bool { return held.Hash == hash })
		}) {
			count++
		}
	}
	return count
}

// Operator 1 withholds its proof record, and each of the others one file that its record names.
func TestWithheldProofsSkipNoHonestOperator(t *testing.T) {
	c := startAlternatingCluster(t)
	withheldKinds := map[int]job.FileKind{3: job.ProofFile, 5: job.ColumnAFile, 7: job.ColumnBFile}
	c.setMaliciousBehaviour(func(int) behaviour {
		return behaviour{
			serveFile: func(file job.File, _ int, _ []byte) bool { return file.Kind != withheldKinds[file.Operator] },
			rewriteMessage: newRecordRewriter(func(record recordlog.Record) recordlog.Record {
				if record.Proof != nil && record.Proof.Operator == 1 {
					return recordlog.Record{}
				}
				return record
			}),
		}
	})
	c.closeRound(1)
	c.expectShufflers(c.honest)
	c.expectNoEvidence()
}

func TestLateRoundTakesWithheldProofFromItsHolders(t *testing.T) {
	c := startClusterWith(t, []int{3})
	var isWithheld atomic.Bool
	c.nodes[3].setBehaviour(behaviour{serveFile: func(file job.File, requester int, _ []byte) bool {
		isServed := file.Kind != job.ProofFile || requester == 0
		isWithheld.CompareAndSwap(false, !isServed)
		return isServed
	}})
	c.clockOffset.Store(int64(time.Until(c.network.Cutoff(1)) + cascade.LateRoundAge))
	c.expectShufflers(testnet.ListOperators(operatorCount))
	if !isWithheld.Load() {
		t.Error("no operator has had to download the proof from a holder")
	}
	c.expectNoEvidence()
}

// largeRowCount gives every kind of file but the proof more than one piece of a download.
const largeRowCount = 2100

func TestLargeRoundLeavesOutATaggingShuffler(t *testing.T) {
	c := startClusterWith(t, []int{9})
	payloads := testnet.GeneratePayloads(largeRowCount - rowCount)
	c.submitPayloads(payloads)
	c.payloads = append(c.payloads, payloads...)
	c.alterFiles(job.ListFile, alterAt(5*largeRowCount*elgamal.PointSize, tagPoint))
	c.closeRound(1)
	c.expectShufflers(c.honest)
	c.expectEvidence(protocol.EvidenceBadOutputProjection, 9)
}
