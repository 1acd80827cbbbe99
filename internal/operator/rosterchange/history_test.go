package rosterchange

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// twoChanges is a network in which operator 1 leaves, and then the operator that has replaced it.
type twoChanges struct {
	first, second, third *testnet.Network
	// adoption has the first change's roster key. lastRounds are those of the first two rosters.
	adoption   protocol.SignedHeader
	lastRounds [2]*testnet.Transcript
}

func newTwoChanges() (c twoChanges) {
	c.first = testnet.NewRotating(3)
	c.second, c.lastRounds[0] = c.first.ChangeRoster(nil, []int{2, 3, testnet.NewOperator}, 2)
	c.third, c.lastRounds[1] = c.second.ChangeRoster(c.lastRounds[0], []int{testnet.NewOperator, 1, 2}, 2)
	adoption := c.lastRounds[0].Header.Header
	adoption.Round = 2
	c.adoption = c.first.SignHeader(adoption)
	return c
}

func (c twoChanges) createDocument(changes ...protocol.RosterChange) wire.Amendments {
	last := c.lastRounds[1]
	return wire.Amendments{Amendments: last.Configuration.Amendments(protocol.MaxRound), Header: &last.Header, Rosters: changes}
}

func (c twoChanges) createGenesis() History {
	return History{Configuration: protocol.NewConfiguration(c.first.Network)}
}

func TestMembershipIsTheLastStartedRosterOfAKey(t *testing.T) {
	c, path := newTwoChanges(), filepath.Join(t.TempDir(), "rosters.json")
	if err := cryptotest.Must(c.createGenesis().Extend(c.createDocument(c.third.ListRosterChanges()...))).Save(path); err != nil {
		t.Fatal(err)
	}
	history := cryptotest.Must(LoadHistory(path, c.first.Network))
	for _, testCase := range []struct {
		operator       protocol.Operator
		roster         *testnet.Network
		isRetired      bool
		permanentIndex int
	}{
		{c.first.Operators[0], c.first, true, 1},
		{c.first.Operators[2], c.third, false, 3},
		{c.second.Operators[2], c.second, true, 103},
		{c.third.Operators[0], c.third, false, 201},
	} {
		membership, isFound, err := history.FindMembership(testCase.operator.IdentityKey)
		if err != nil || !isFound || membership.Configuration.Network().GetRosterID() != testCase.roster.GetRosterID() ||
			membership.IsRetired != testCase.isRetired || membership.PermanentIndex != testCase.permanentIndex ||
			membership.Header.Round+1 != testCase.roster.GetFirstLabel() {
			t.Errorf("%s: membership %+v (error %v), expected %+v", testCase.operator.Name, membership, err, testCase)
		}
		if found, _ := FindOperator(history.Configuration.Network(), testCase.permanentIndex); found.IdentityKey != testCase.operator.IdentityKey {
			t.Errorf("permanent index %d is %q, expected %q", testCase.permanentIndex, found.Name, testCase.operator.Name)
		}
	}
	stranger, _ := testnet.GenerateSigningKey()
	if _, isFound, err := history.FindMembership(stranger); isFound || err != nil {
		t.Errorf("a key of no roster is a member (error %v)", err)
	}
}

// An operator must not start a roster on the strength of an earlier header, and a liar must not keep it from the last one.
func TestChangeIsFinalOnlyWithTheLastHeaderOfEachParent(t *testing.T) {
	c := newTwoChanges()
	changes := c.third.ListRosterChanges()
	early := protocol.RosterChange{Roster: changes[0].Roster, Header: c.adoption}
	history := cryptotest.Must(c.createGenesis().Extend(c.createDocument(early, changes[1])))
	if _, isFound, _ := history.FindMembership(c.third.Operators[0].IdentityKey); isFound || len(history.ListFinalChanges()) > 0 {
		t.Errorf("%d changes are final, expected 0", len(history.ListFinalChanges()))
	}
	for _, served := range [][]protocol.RosterChange{changes, {early}} {
		if history = cryptotest.Must(history.Extend(c.createDocument(served...))); len(history.ListFinalChanges()) != 2 {
			t.Errorf("%d changes are final, expected 2", len(history.ListFinalChanges()))
		}
	}
}

func TestHistoryRefusesWhatItsHeaderDoesNotProve(t *testing.T) {
	c := newTwoChanges()
	changes := c.third.ListRosterChanges()
	for name, mutate := range map[string]func(*wire.Amendments){
		"no header":         func(d *wire.Amendments) { d.Header = nil },
		"an earlier header": func(d *wire.Amendments) { d.Header = &c.lastRounds[0].Header },
		"no chain":          func(d *wire.Amendments) { d.Rosters = nil },
		"an omission":       func(d *wire.Amendments) { d.Amendments = d.Amendments[:3] },
		"a lost approval": func(d *wire.Amendments) {
			d.Amendments = append([]protocol.AdoptedAmendment{}, d.Amendments...)
			d.Amendments[1].Amendment.Approvals = d.Amendments[1].Amendment.Approvals[1:]
		},
	} {
		document := c.createDocument(changes...)
		mutate(&document)
		if history, err := c.createGenesis().Extend(document); err == nil || len(history.ListFinalChanges()) > 0 {
			t.Errorf("%s: %d final changes, error %v", name, len(history.ListFinalChanges()), err)
		}
	}
	rival, _ := c.first.ChangeRoster(nil, make([]int, 3), 2)
	_, err := cryptotest.Must(c.createGenesis().Extend(c.createDocument(changes...))).Extend(c.createDocument(rival.ListRosterChanges()...))
	if _, isFork := errors.AsType[*protocol.RosterForkError](err); !isFork {
		t.Errorf("another successor: error %v, expected a fork", err)
	}
}

func TestDamagedHistoryFileNamesItsRemedy(t *testing.T) {
	c, path := newTwoChanges(), filepath.Join(t.TempDir(), "rosters.json")
	if err := cryptotest.Must(c.createGenesis().Extend(c.createDocument(c.third.ListRosterChanges()...))).Save(path); err != nil {
		t.Fatal(err)
	}
	text := string(cryptotest.Must(os.ReadFile(path)))
	for content, isValid := range map[string]bool{"\ufeff" + text + "\r\n": true, text[:len(text)/2]: false, "": false, "[]": false} {
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadHistory(path, c.first.Network); (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), "another operator") {
			t.Errorf("%d bytes: error %v", len(content), err)
		}
	}
	if _, err := LoadHistory(filepath.Join(t.TempDir(), "missing"), c.first.Network); err != nil {
		t.Errorf("without a file: %v", err)
	}
}

// A malicious operator answers a poll with its roster's last header, before any honest one has read that from its
// own archive. If the history kept an earlier proof of the change, no honest operator would ever serve the final one.
func TestLastHeaderMakesItsChangeFinalWhateverProofComesWithIt(t *testing.T) {
	c := newTwoChanges()
	last := c.lastRounds[0]
	early := protocol.RosterChange{Roster: c.second.ListRosterChanges()[0].Roster, Header: c.adoption}
	for name, changes := range map[string][]protocol.RosterChange{"no proof": nil, "an earlier proof": {early}} {
		history := cryptotest.Must(c.createGenesis().Extend(wire.Amendments{
			Amendments: last.Configuration.Amendments(protocol.MaxRound), Header: &last.Header, Rosters: changes,
		}))
		if count := len(history.ListFinalChanges()); count != 1 {
			t.Errorf("%s: %d changes are final, expected 1", name, count)
		}
	}
}
