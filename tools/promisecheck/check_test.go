package main

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func deriveKey(operator int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(operator)}, ed25519.SeedSize))
}

func signStatement(statementType, round, slot int, digest hash, operators ...int) (signatures []signature) {
	for _, operator := range operators {
		message := encodeMessage("statement", hash{}, operator, statementType, round, slot, digest)
		signatures = append(signatures, signature{operator, signatureBytes(ed25519.Sign(deriveKey(operator), message))})
	}
	return signatures
}

func signHeader(n *network, h header) header {
	h.Hash = n.hashHeader(h)
	h.Signatures = signStatement(headerStatement, h.Round, 0, h.Hash, 1, 2)
	return h
}

func signSlice(chain hash, end int, operators ...int) (record sliceRecord) {
	record.Slice.End = end
	for _, operator := range operators {
		digest := hashMessage2("check-share-record", 1, chain, 0, end, hash{}, operator, len(shareData{}), shareData{})
		record.Shares = append(record.Shares, checkShare{Signature: signStatement(checkStatement, 1, 0, digest, operator)[0]})
	}
	return record
}

// signDecision returns a decision of round 1 on the empty seals of sealers.
func signDecision(statementType int, sealers []int, committers ...int) (d decision) {
	sealDigest, fields := hashMessage("seal", 1, 0, 0), []any{len(sealers)}
	for _, s := range signStatement(sealStatement, 1, 0, sealDigest, sealers...) {
		d.Value.Seals, fields = append(d.Value.Seals, seal{Signature: s}), append(fields, s.Operator, sealDigest)
	}
	if d.Commits = signStatement(statementType, 1, 0, hashMessage("value", fields...), committers...); statementType == earlyCommitStatement {
		d.Commits, d.EarlyCommits = nil, d.Commits
	}
	return d
}

// The submissions of newValidRecord. All have label 1.
var firstID, carriedID, expiredID = submissionID{7: 1, 8: 1}, submissionID{7: 1, 8: 2}, submissionID{7: 1, 8: 3}

func derivePayload(id submissionID) []byte { return bytes.Repeat(id[8:9], payloadSize) }

func publishSubmission(r *record, round int, id submissionID) {
	c := r.rounds[round].content
	c.inputs, c.outputs = append(c.inputs, id), append(c.outputs, hashLeaf(derivePayload(id)))
	slices.SortFunc(c.inputs, compareIDs)
}

// newValidRecord has three ready operators and three rounds, with firstID in round 1 and carriedID in round 2.
func newValidRecord() *record {
	n := &network{GenesisTime: time.Unix(0, 0), RoundSeconds: 600, MinRoundSize: 1, Threshold: 2}
	r := newRecord(n, 1, 3, io.Discard)
	for operator := 1; operator <= 3; operator++ {
		n.Operators = append(n.Operators, rosterEntry{Key: hash(deriveKey(operator).Public().(ed25519.PublicKey))})
		r.probes[operator] = []probe{{start: n.GenesisTime, end: n.GenesisTime, status: http.StatusOK}}
	}
	var h header
	for index, id := range []submissionID{firstID, carriedID, expiredID} {
		h = header{Round: index + 1, Previous: h.Hash, Configuration: n.hashConfiguration(nil, index+1)}
		r.rounds[h.Round].content = &content{isSorted: true}
		if s := r.addSubmission(id, derivePayload(id)); id != expiredID {
			s.hasReceipt, h.InputCount, h.InputRoot, h.OutputRoot = true, 1, hashLeaf(id[:]), s.payloadHash
			publishSubmission(r, h.Round, id)
		}
		h = signHeader(n, h)
		for operator := 1; operator <= 2; operator++ {
			r.addHeader(operator, h, n.getCutoff(h.Round).Add(publicationLimit))
		}
	}
	r.addConfiguration(1, configuration{Header: h})
	return r
}

func TestBrokenRecordNamesItsPromise(t *testing.T) {
	cutoff := newValidRecord().network.getCutoff(1)
	delayRound := func(r *record) { r.rounds[1].headerTimes[2] = cutoff.Add(publicationLimit + time.Second) }
	addUnreadyProbe := func(r *record, operator int, offset time.Duration) {
		r.probes[operator] = append(r.probes[operator], probe{start: cutoff.Add(offset), end: cutoff.Add(offset), status: http.StatusServiceUnavailable})
	}
	addFaults := func(r *record, schedule string) {
		path := filepath.Join(t.TempDir(), "faults")
		err := os.WriteFile(path, []byte(schedule), 0o600)
		if err == nil {
			r.faults, err = readFaults(path, len(r.network.Operators))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	addAwaiting := func(r *record, p problem) {
		r.rounds[1].attempts = []attempt{{status: http.StatusTooManyRequests, hasRetryAfter: true, sentCounts: [3]int{1: 1}, awaiting: &p}}
	}
	addReceipt := func(r *record, sentCounts [3]int) {
		r.rounds[2].attempts = []attempt{{status: http.StatusOK, sentCounts: sentCounts}}
	}
	addSlowReply := func(r *record, duration, probeDuration time.Duration) {
		end := cutoff.Add(duration)
		r.rounds[1].attempts = []attempt{{operator: 1, status: http.StatusOK, start: cutoff, end: end, sentCounts: [3]int{1: 1}}}
		r.probes[1] = append(r.probes[1], probe{start: cutoff, end: cutoff.Add(probeDuration), status: http.StatusOK}, probe{start: end, end: end, status: http.StatusOK})
	}
	addReceiptBetweenProbes := func(r *record, codeBefore, codeAfter string) {
		before, after := cutoff.Add(-pollInterval), cutoff.Add(pollInterval)
		r.rounds[1].attempts = []attempt{{operator: 1, status: http.StatusOK, start: cutoff, end: cutoff, sentCounts: [3]int{1: 1}}}
		r.probes[1] = []probe{{start: before, end: before, code: codeBefore}, {start: after, end: after, code: codeAfter}}
	}
	for _, test := range []struct {
		name, promise string
		modifyRecord  func(*record)
	}{
		{"valid", "", func(r *record) { r.lookups = []lookup{{1, 2, carriedID, "published"}, {1, 0, expiredID, "expired"}} }},
		{"published without a receipt", "", func(r *record) { publishSubmission(r, 2, expiredID) }},
		{"lost", "P1", func(r *record) { r.submissions[expiredID].hasReceipt = true }},
		{"repeated in its round", "P1", func(r *record) { publishSubmission(r, 1, firstID) }},
		{"repeated in the next round", "P1", func(r *record) { publishSubmission(r, 2, firstID) }},
		{"published after expiry", "P1", func(r *record) { publishSubmission(r, 3, expiredID) }},
		{"output of another round", "P2", func(r *record) { r.rounds[2].content.outputs = r.rounds[1].content.outputs }},
		{"input that was not sent", "P2", func(r *record) { publishSubmission(r, 3, submissionID{7: 3}) }},
		{"fork", "P3", func(r *record) { r.addHeader(3, signHeader(r.network, header{Round: 1}), cutoff) }},
		{"unsigned header", "P3", func(r *record) { h := *r.rounds[1].header; h.Signatures = nil; r.addHeader(3, h, cutoff) }},
		{"broken chain", "P3", func(r *record) { r.rounds[3].header.Previous = hash{} }},
		{"late round", "P4", delayRound},
		{"unpublished round", "P4", func(r *record) { r.rounds[3] = roundRecord{} }},
		{"late round after the loss of the quorum", "", func(r *record) {
			delayRound(r)
			addUnreadyProbe(r, 1, time.Second)
			addUnreadyProbe(r, 2, time.Second)
			addFaults(r, "1 590 602\r\n\r\n2 601 610.5\r\n")
		}},
		{"late round with faults in turn", "P4", func(r *record) { delayRound(r); addFaults(r, "1 600 650\n1 640 650\n2 650 700") }},
		{"late round long after the loss of the quorum", "P4", func(r *record) { delayRound(r); addFaults(r, "1 500 600.5\n2 500 600.5") }},
		{"loss of the quorum after the deadline", "P4", func(r *record) { delayRound(r); addFaults(r, "1 780 800\n2 780 800") }},
		{"late round and unready operators without a fault", "P4", func(r *record) {
			delayRound(r)
			addUnreadyProbe(r, 1, time.Minute)
			addUnreadyProbe(r, 2, time.Minute)
		}},
		{"unready because the round is late", "P4", func(r *record) {
			delayRound(r)
			addUnreadyProbe(r, 1, publicationLimit)
			addUnreadyProbe(r, 2, publicationLimit)
		}},
		{"refusal without Retry-After", "P4", func(r *record) { r.rounds[1].attempts = []attempt{{status: http.StatusServiceUnavailable}} }},
		{"expired before the cutoff", "P4", func(r *record) { r.rounds[1].attempts = []attempt{{status: http.StatusGone}} }},
		{"timeout instead of a refusal", "P4", func(r *record) {
			addUnreadyProbe(r, 1, -time.Second)
			r.rounds[1].attempts = []attempt{{operator: 1, status: statusTimeout, start: cutoff, end: cutoff.Add(requestTimeout)}}
		}},
		{"unsorted outputs", "P6", func(r *record) { r.rounds[1].content.isSorted = false }},
		{"small round", "P6", func(r *record) { r.network.MinRoundSize = 2 }},
		{"on-time receipt in its round", "", func(r *record) { r.submissions[firstID].isOnTime = true }},
		{"on-time receipt in the next round", "P6", func(r *record) { r.submissions[carriedID].isOnTime = true }},
		{"cover from the previous label", "", func(r *record) { addReceipt(r, [3]int{0: 2}) }},
		{"cover from the next label", "", func(r *record) { addReceipt(r, [3]int{2: 1}) }},
		{"cover that is already published", "minimum", func(r *record) { addReceipt(r, [3]int{0: 1}) }},
		{"reply at the limit", "", func(r *record) { addSlowReply(r, replyLimit, 0) }},
		{"slow reply", "reply", func(r *record) { addSlowReply(r, replyLimit+time.Millisecond, pollInterval) }},
		{"slow reply of a paused operator", "", func(r *record) { addSlowReply(r, 4*time.Second, 2*time.Second) }},
		{"receipt during recovery", "unready", func(r *record) { addReceiptBetweenProbes(r, "recovering", "recovering") }},
		{"receipt before recovery", "", func(r *record) { addReceiptBetweenProbes(r, "ok", "recovering") }},
		{"receipt after recovery", "", func(r *record) { addReceiptBetweenProbes(r, "recovering", "ok") }},
		{"unknown amendment", "configuration", func(r *record) {
			h := *r.rounds[3].header
			h.Configuration, r.rounds[3].header = hash{}, nil
			r.addHeader(1, signHeader(r.network, h), r.network.getCutoff(3).Add(time.Second))
		}},
		{"receipt below the minimum", "minimum", func(r *record) { r.rounds[1].attempts = []attempt{{status: http.StatusOK}} }},
		{"awaiting submissions", "", func(r *record) { addAwaiting(r, problem{Code: "overloaded", MinRoundSize: 1}) }},
		{"awaiting another minimum", "awaiting", func(r *record) { addAwaiting(r, problem{Code: "overloaded", MinRoundSize: 2}) }},
		{"awaiting at the minimum", "awaiting", func(r *record) { addAwaiting(r, problem{Code: "overloaded", SubmissionCount: 1, MinRoundSize: 1}) }},
		{"small label without the reason", "P6 awaiting", func(r *record) { r.network.MinRoundSize, r.rounds[2].sentCount = 2, 1 }},
		{"label that the back end has cut short", "P6", func(r *record) {
			r.network.MinRoundSize, r.rounds[2].sentCount = 2, 1
			r.addSubmission(submissionID{7: 2, 8: 1}, derivePayload(firstID))
			r.addSubmission(submissionID{7: 2, 8: 2}, derivePayload(firstID))
		}},
		{"one decision with both kinds of commit", "", func(r *record) {
			r.addDecision(1, 1, signDecision(commitStatement, []int{1, 2}, 1, 3))
			r.addDecision(2, 1, signDecision(earlyCommitStatement, []int{1, 2}, 1, 2, 3))
		}},
		{"two decisions", "P3", func(r *record) {
			r.addDecision(1, 1, signDecision(commitStatement, []int{1, 2}, 1, 3))
			r.addDecision(2, 1, signDecision(commitStatement, []int{1, 3}, 1, 3))
		}},
		{"early commits of only a quorum", "P3", func(r *record) { r.addDecision(1, 1, signDecision(earlyCommitStatement, []int{1, 2}, 1, 2)) }},
		{"published before the cutoff", "P6", func(r *record) { r.rounds[2].headerTimes[1] = cutoff }},
		{"expired but published", "lookup", func(r *record) { r.lookups = []lookup{{1, 0, carriedID, "expired"}} }},
		{"published in another round", "lookup", func(r *record) { r.lookups = []lookup{{1, 1, carriedID, "published"}} }},
	} {
		r := newValidRecord()
		test.modifyRecord(r)
		r.checkAll()
		if actual := strings.Join(slices.Sorted(maps.Keys(r.violations)), " "); actual != test.promise {
			t.Errorf("%s: violations are %v, expected only %q", test.name, r.violations, test.promise)
		}
	}
}

func TestResponsesAreVerified(t *testing.T) {
	r := newValidRecord()
	n, h := r.network, *r.rounds[1].header
	verifyAcks := func(n *network, slot int, id submissionID, index int, signers ...int) error {
		signed := receipt{ID: firstID, Round: 1, Index: index, Path: []hash{hashNode(hash{1}, hash{2})}}
		signed.Batch.Label, signed.Batch.Count, signed.Batch.Root = 1, 3, computeRoot([]hash{{1}, {2}, hashLeaf(firstID[:])})
		signed.Signatures = signStatement(ackStatement, 1, slot, hashMessage("batch", 1, 0, 0, 0, hash{}, 3, signed.Batch.Root, hash{}), signers...)
		return n.verifyReceipt(signed, id)
	}
	verifyReceipt := func(id submissionID, index int, signers ...int) error { return verifyAcks(n, 0, id, index, signers...) }
	supermajority := &network{Threshold: 3, Operators: n.Operators}
	verifyMix := func(sliceEnd int, shareSigners []int, decryptedPosition int, isLinked bool, shufflers ...int) error {
		var records transcriptRecords
		var stageID hash
		for index, operator := range shufflers {
			if !isLinked {
				stageID = hash{}
			}
			stageID = hashMessage2("stage", 1, h.InputRoot, 1, 0, index+1, operator, stageID, hash{}, hash{})
			records.Mix.Stages = append(records.Mix.Stages, stageRecord{Signature: signStatement(stageStatement, 1, index+1, stageID, operator)[0]})
			if index+1 == decryptedPosition {
				records.Mix.Slices = []sliceRecord{signSlice(stageID, sliceEnd, shareSigners...)}
			}
		}
		for index, operator := range shufflers {
			digest := hashMessage2("shuffle-record", 1, stageID, index+1, operator, projection{}, projection{}, hash{})
			records.Mix.Proofs = append(records.Mix.Proofs, proofRecord{Signature: signStatement(proofStatement, 1, index+1, digest, operator)[0]})
		}
		return n.verifyCascade(records, h)
	}
	verifyCascade := func(decryptedPosition int, isLinked bool, shufflers ...int) error {
		return verifyMix(1, []int{1, 2}, decryptedPosition, isLinked, shufflers...)
	}
	verifyExpiry := func(id submissionID, leaves ...inputLeaf) error {
		response := lookupResponse{Status: "expired"}
		response.Proof.Rounds = []roundProof{{h, leaves}, {*r.rounds[2].header, []inputLeaf{{ID: carriedID}}}}
		return n.verifyLookup(response, id)
	}
	verifyOutput := func(id submissionID) error {
		_, err := parseContent(h, firstID[:], derivePayload(id))
		return err
	}
	for _, test := range []struct {
		name    string
		isValid bool
		err     error
	}{
		{"P1 receipt", true, verifyReceipt(firstID, 2, 1, 3)},
		{"P1 receipt with slot 1", false, verifyAcks(n, 1, firstID, 2, 1, 3)},
		{"P1 supermajority receipt", true, verifyAcks(supermajority, 0, firstID, 2, 1, 2, 3)},
		{"P1 supermajority receipt with slot 1", true, verifyAcks(supermajority, 1, firstID, 2, 1, 2, 3)},
		{"P1 supermajority receipt of a majority", false, verifyAcks(supermajority, 0, firstID, 2, 1, 3)},
		{"P1 receipt for another ID", false, verifyReceipt(carriedID, 2, 1, 3)},
		{"P1 receipt with a wrong index", false, verifyReceipt(firstID, 1, 1, 3)},
		{"P1 receipt without a quorum", false, verifyReceipt(firstID, 2, 1)},
		{"P1 receipt with a repeated signer", false, verifyReceipt(firstID, 2, 1, 1)},
		{"P3 outputs", true, verifyOutput(firstID)},
		{"P3 outputs with another root", false, verifyOutput(carriedID)},
		{"P5 chain", true, verifyCascade(2, true, 3, 1)},
		{"P5 short chain", false, verifyCascade(1, true, 3)},
		{"P5 repeated shuffler", false, verifyCascade(2, true, 3, 3)},
		{"P5 unlinked stages", false, verifyCascade(2, false, 3, 1)},
		{"P5 share of an earlier stage", false, verifyCascade(1, true, 3, 1)},
		{"P5 slice with another end", false, verifyMix(2, []int{1, 2}, 2, true, 3, 1)},
		{"P5 repeated check share", false, verifyMix(1, []int{1, 1}, 2, true, 3, 1)},
		{"expiry proof", true, verifyExpiry(expiredID, inputLeaf{ID: firstID})},
		{"expiry proof without a neighbour", false, verifyExpiry(expiredID)},
		{"expiry proof that shows inclusion", false, verifyExpiry(carriedID, inputLeaf{ID: firstID})},
	} {
		if (test.err == nil) != test.isValid {
			t.Errorf("%s: error is %v, expected valid = %t", test.name, test.err, test.isValid)
		}
	}
}

func TestPointThatSurvivesAShuffleIsCounted(t *testing.T) {
	a, b, c := hash{8: 1}, hash{8: 2}, hash{8: 3}
	for _, name := range []string{"list.bin", "projection-1-a.bin"} {
		files := transcriptFiles{"projection-2-b.bin": slices.Concat(a[:], b[:]), name: slices.Concat(c[:], a[:])}
		if count := files.countRepeatedPoints(); count != 1 {
			t.Errorf("%d repeated points with %s, expected 1", count, name)
		}
	}
}

func TestInputSetIsWholeOrEmpty(t *testing.T) {
	n, ids := &network{MinRoundSize: 2}, []submissionID{firstID, carriedID}
	if whole, small := n.computeInputSet(ids, nil), n.computeInputSet(ids, ids[:1]); !slices.Equal(whole, ids) || len(small) > 0 {
		t.Errorf("two candidates give %v and one gives %v, expected both and none", whole, small)
	}
}
