package main

import (
	"crypto/ed25519"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// In a rotationFixture, round 2 adopts a roster in which operator 4 replaces operator 1.
const adoptionRound, boundaryRound = 2, adoptionRound + keyNoticeRounds

// rotationFixture is what the operators serve. A test changes it before the headers are signed.
type rotationFixture struct {
	*record
	nextRoster roster
	key        jointKey
	rosterKey  amendment
	headers    []header // Indexed by round.

	modifyConfiguration func(*configuration)
}

// signForRoster signs as the operators at indexes of signers.
func signForRoster(signers roster, statementType, round int, digest hash, indexes ...int) (signatures []signature) {
	for _, index := range indexes {
		message := encodeMessage("statement", signers.id, index, statementType, round, 0, digest)
		signatures = append(signatures, signature{index, signatureBytes(ed25519.Sign(deriveKey(signers.members[index-1]), message))})
	}
	return signatures
}

func newRotationFixture() *rotationFixture {
	n := &network{GenesisTime: time.Unix(0, 0), RoundSeconds: 600, KeyEpochSeconds: 12000, Threshold: 2, Operators: newValidRecord().network.Operators, ID: hash{1}}
	f := &rotationFixture{record: newRecord(n, 1, boundaryRound+1, io.Discard), key: jointKey{[][]hash{{{2}}}}, headers: []header{{}}}
	newcomer := rosterEntry{Key: hash(deriveKey(4).Public().(ed25519.PublicKey))}
	f.nextRoster = roster{Parent: n.ID, Threshold: 2, Operators: []rosterEntry{newcomer, n.Operators[1], n.Operators[2]}, members: []int{4, 2, 3}}
	f.nextRoster.id = f.nextRoster.computeID()
	keyID := n.computeKeyID(f.key)
	f.rosterKey = amendment{ExpiryRound: adoptionRound, Key: &keyChange{keyID, n.ID, f.nextRoster.id}, Roster: &f.nextRoster}
	f.rosterKey.Approvals = signForRoster(f.nextRoster, amendmentStatement, adoptionRound, f.rosterKey.computeDigest(), 1, 2, 3)
	members := keyMembers{KeyID: n.ID, KeyFirstLabel: 1}
	for number := 1; number < len(f.rounds); number++ {
		switch number {
		case adoptionRound:
			members.NextKeyID, members.NextKeyFirstLabel, members.NextRosterID = keyID, boundaryRound, f.nextRoster.id
		case boundaryRound:
			members = keyMembers{KeyID: keyID, KeyFirstLabel: boundaryRound, RosterID: f.nextRoster.id}
		}
		f.headers = append(f.headers, header{Round: number, keyMembers: members, Configuration: n.hashConfiguration([]adoptedAmendment{{adoptionRound, f.rosterKey}}, number)})
	}
	f.rounds[adoptionRound].valueDigest, f.rounds[adoptionRound].amendments = hash{1}, []amendment{f.rosterKey}
	f.modifyConfiguration = func(*configuration) {}
	return f
}

// signHeader signs with the roster that h names.
func (f *rotationFixture) signHeader(h header) header {
	signers := f.network.getRoster(1)
	if h.RosterID == f.nextRoster.id {
		signers = f.nextRoster
	}
	h.Hash = f.network.hashHeader(h)
	h.Signatures = signForRoster(signers, headerStatement, h.Round, h.Hash, 1, 2)
	return h
}

// check signs the headers, records them with two configurations, and returns the names of the broken promises.
func (f *rotationFixture) check() string {
	for number := 1; number < len(f.headers); number++ {
		f.headers[number].Previous = f.headers[number-1].Hash
		f.headers[number] = f.signHeader(f.headers[number])
	}
	c := configuration{
		Amendments: []adoptedAmendment{{adoptionRound, f.rosterKey}}, Header: f.headers[adoptionRound],
		Keys: []jointKey{f.key}, Rosters: []rosterChange{{f.nextRoster, f.headers[adoptionRound]}},
	}
	c.Rosters[0].Roster.members = nil
	f.addConfiguration(1, c)
	c.Header = f.headers[len(f.headers)-1]
	f.modifyConfiguration(&c)
	f.addConfiguration(2, c)
	for _, h := range f.headers[1:] {
		for _, operator := range f.network.getRoster(h.Round).members {
			f.addHeader(operator, h, f.network.getCutoff(h.Round))
		}
	}
	f.checkAll()
	return strings.Join(slices.Sorted(maps.Keys(f.violations)), " ")
}

func TestBrokenRotationNamesItsPromise(t *testing.T) {
	for _, test := range []struct {
		name, promises string
		modifyFixture  func(*rotationFixture)
		modifyResponse func(*rotationFixture, *configuration)
	}{
		{name: "valid", modifyFixture: func(*rotationFixture) {}},
		{"key that was not announced", "key", func(f *rotationFixture) { f.headers[boundaryRound-1].KeyID = hash{9} }, nil},
		{"next key that is withdrawn", "key", func(f *rotationFixture) { f.headers[boundaryRound-1].NextKeyID = hash{} }, nil},
		{"key that applies late", "key", func(f *rotationFixture) { f.headers[boundaryRound].KeyID = f.network.ID }, nil},
		{"key without an amendment", "key", func(f *rotationFixture) { f.rounds[adoptionRound].amendments = nil }, nil},
		{"short notice", "key", func(f *rotationFixture) {
			f.rounds[boundaryRound+1].valueDigest = hash{}
			f.headers[boundaryRound+1].NextKeyID, f.headers[boundaryRound+1].NextKeyFirstLabel = hash{9}, boundaryRound+keyNoticeRounds
		}, nil},
		{"first key again", "key", func(f *rotationFixture) {
			f.headers[boundaryRound+1].NextKeyID, f.headers[boundaryRound+1].NextKeyFirstLabel = f.network.ID, 100
		}, nil},
		{"new key with full notice", "", func(f *rotationFixture) {
			f.headers[boundaryRound+1].NextKeyID, f.headers[boundaryRound+1].NextKeyFirstLabel = hash{9}, boundaryRound+1+keyNoticeRounds
		}, nil},
		{"input under the previous key", "key", func(f *rotationFixture) {
			id := submissionID{7: boundaryRound - 1}
			f.addSubmission(id, derivePayload(id))
			f.rounds[boundaryRound].content = &content{isSorted: true}
			publishSubmission(f.record, boundaryRound, id)
		}, nil},
		{"served key with another ID", "key", nil, func(_ *rotationFixture, c *configuration) { c.Keys = []jointKey{{}} }},
		{"retired roster signs the next round", "P3 P4", func(f *rotationFixture) { f.headers[boundaryRound].RosterID = hash{} }, nil},
		{"new roster signs the previous round", "P3 P4", func(f *rotationFixture) { f.headers[boundaryRound-1].RosterID = f.nextRoster.id }, nil},
		{"roster key without the newcomer", "configuration", func(f *rotationFixture) { f.rosterKey.Approvals = f.rosterKey.Approvals[1:] }, nil},
		{"amendment that is omitted", "configuration", nil, func(_ *rotationFixture, c *configuration) { c.Amendments = nil }},
		{"amendment before its adoption", "configuration", func(f *rotationFixture) { f.headers[1].Configuration = f.headers[2].Configuration }, nil},
		{"chain that is omitted", "roster", nil, func(_ *rotationFixture, c *configuration) { c.Rosters = nil }},
		{"roster that no header names", "roster", nil, func(_ *rotationFixture, c *configuration) { c.Rosters[0].Roster.Threshold = 3 }},
		{"unsigned change", "roster", nil, func(_ *rotationFixture, c *configuration) { c.Rosters[0].Header.Signatures = nil }},
		{"forked chain", "roster", nil, func(f *rotationFixture, c *configuration) {
			c.Rosters[0].Header.NextKeyFirstLabel++
			c.Rosters[0].Header = f.signHeader(c.Rosters[0].Header)
		}},
	} {
		f := newRotationFixture()
		if test.modifyFixture != nil {
			test.modifyFixture(f)
		} else {
			f.modifyConfiguration = func(c *configuration) { test.modifyResponse(f, c) }
		}
		if actual := f.check(); actual != test.promises {
			t.Errorf("%s: violations are %v, expected only %q", test.name, f.violations, test.promises)
		}
	}
}

func TestSignaturesCountOnlyInTheirRoster(t *testing.T) {
	f := newRotationFixture()
	f.check()
	n, first := f.network, f.network.getRoster(1)
	verifyReceipt := func(label int, signers roster) error {
		signed := receipt{ID: submissionID{7: byte(label)}, Round: label}
		signed.Batch.Label, signed.Batch.Count, signed.Batch.Root = label, 1, hashLeaf(signed.ID[:])
		signed.Signatures = signForRoster(signers, ackStatement, label, hashMessage("batch", label, 0, 0, 0, hash{}, 1, signed.Batch.Root, hash{}), 2, 3)
		return n.verifyReceipt(signed, signed.ID)
	}
	verifyKeyApprovals := func(rosterID hash, indexes ...int) error {
		a := amendment{ExpiryRound: 1, Key: &keyChange{Roster: rosterID}}
		a.Approvals = signForRoster(first, amendmentStatement, 1, a.computeDigest(), indexes...)
		var d decision
		sealDigest, fields := hashMessage("seal", 1, 0, 1, a.computeDigest()), []any{2}
		for _, s := range signForRoster(first, sealStatement, 1, sealDigest, 1, 2) {
			d.Value.Seals, fields = append(d.Value.Seals, seal{Amendments: []amendment{a}, Signature: s}), append(fields, s.Operator, sealDigest)
		}
		d.Commits = signForRoster(first, commitStatement, 1, hashMessage("value", fields...), 1, 2)
		_, err := n.verifyDecision(d, 1)
		return err
	}
	for _, test := range []struct {
		name    string
		isValid bool
		err     error
	}{
		{"last label of the first roster", true, verifyReceipt(boundaryRound-1, first)},
		{"first label of the next roster", true, verifyReceipt(boundaryRound, f.nextRoster)},
		{"receipt of the retired roster", false, verifyReceipt(boundaryRound, first)},
		{"early receipt of the next roster", false, verifyReceipt(boundaryRound-1, f.nextRoster)},
		{"key that all approve", true, verifyKeyApprovals(first.id, 1, 2, 3)},
		{"key that only a quorum approves", false, verifyKeyApprovals(first.id, 1, 2)},
		{"key of another roster", false, verifyKeyApprovals(f.nextRoster.id, 1, 2, 3)},
	} {
		if (test.err == nil) != test.isValid {
			t.Errorf("%s: error is %v, expected valid = %t", test.name, test.err, test.isValid)
		}
	}
}

func TestOnlyTheRosterOfARoundCountsForItsDeadline(t *testing.T) {
	for _, test := range []struct {
		faultyOperators []int
		isExcused       bool
	}{{[]int{1, 2}, false}, {[]int{4, 2}, true}} {
		f := newRotationFixture()
		f.check()
		cutoff := f.network.getCutoff(boundaryRound)
		for _, operator := range test.faultyOperators {
			f.faults = append(f.faults, fault{operator, cutoff, cutoff.Add(time.Minute)})
		}
		clear(f.rounds[boundaryRound].headerTimes)
		f.addHeader(1, f.headers[boundaryRound], cutoff) // The retired operator.
		f.addHeader(3, f.headers[boundaryRound], cutoff)
		f.addHeader(4, f.headers[boundaryRound], cutoff.Add(publicationLimit+time.Second))
		if f.checkDeadline(boundaryRound); (len(f.violations) == 0) != test.isExcused {
			t.Errorf("faults of %v: violations are %v, expected excused = %t", test.faultyOperators, f.violations, test.isExcused)
		}
	}
}
