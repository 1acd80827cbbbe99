package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

// rosterFlags are the flags of "network amend" that change the roster.
type rosterFlags struct {
	replaced, added []string
	removed         []int
	threshold       int
}

func addRosterChangeFlags(command *cobra.Command) *rosterFlags {
	f, flags := new(rosterFlags), command.Flags()
	flags.StringArrayVar(&f.replaced, "replace-operator", nil,
		"replace an operator, or only its identity key, as `INDEX=FILE` with the new operator.json (repeatable)")
	flags.StringArrayVar(&f.added, "add-operator", nil, "add the operator whose operator.json is `FILE` (repeatable)")
	flags.IntSliceVar(&f.removed, "remove-operator", nil, "remove the operator with this `INDEX` (repeatable)")
	flags.IntVar(&f.threshold, "threshold", 0,
		"`Q` operators of the new roster form a quorum (default a majority, or a supermajority that is as safe as the present one)")
	return f
}

func (f *rosterFlags) isSet() bool {
	return len(f.replaced)+len(f.added)+len(f.removed) > 0 || f.threshold != 0
}

// createRoster returns the roster that the flags make of present.
func (f *rosterFlags) createRoster(command *cobra.Command, present protocol.RosterTerm) (*protocol.Roster, error) {
	readOperator := func(path string) (protocol.Operator, error) {
		operator, err := operatordir.ReadOperatorFile(path)
		if err == nil {
			printWarnings(command, operatordir.ListAddressWarnings(operator))
		}
		return operator, err
	}
	edit := ceremony.RosterEdit{Replaced: map[int]protocol.Operator{}, Removed: f.removed, Threshold: f.threshold}
	for _, entry := range f.replaced {
		indexText, path, _ := strings.Cut(entry, "=")
		index, err := strconv.Atoi(indexText)
		if _, isRepeated := edit.Replaced[index]; err != nil || path == "" || isRepeated {
			return nil, fmt.Errorf("--replace-operator %q: expected INDEX=FILE, once for each index", entry)
		} else if edit.Replaced[index], err = readOperator(path); err != nil {
			return nil, err
		}
	}
	for _, path := range f.added {
		operator, err := readOperator(path)
		if err != nil {
			return nil, err
		}
		edit.Added = append(edit.Added, operator)
	}
	return edit.Apply(present)
}

// describeRoster returns indented lines for roster. If rosters has its parent, they name only the differences.
func describeRoster(roster *protocol.Roster, rosters []protocol.RosterTerm) string {
	var text strings.Builder
	fmt.Fprintf(&text, "  replace roster %.16s by roster %.16s, with a quorum of %d of %d\n",
		roster.Parent.String(), roster.ComputeID().String(), roster.Threshold, len(roster.Operators))
	addLine := func(prefix string, operator protocol.Operator) {
		fmt.Fprintf(&text, "    %soperator %d: %q at %s and %s, identity key %s\n",
			prefix, operator.Index, operator.Name, operator.APIURL, operator.PeerAddress, operator.IdentityKey)
	}
	parentIndex := slices.IndexFunc(rosters, func(term protocol.RosterTerm) bool { return term.ID == roster.Parent })
	if parentIndex < 0 {
		for _, operator := range roster.Operators {
			addLine("", operator)
		}
		return text.String()
	}
	parent := rosters[parentIndex]
	for _, operator := range parent.Operators {
		if _, isKept := roster.FindOperator(operator.IdentityKey); !isKept {
			addLine("remove ", operator)
		}
	}
	for _, operator := range roster.Operators {
		index, isKept := parent.FindOperator(operator.IdentityKey)
		if !isKept {
			addLine("add ", operator)
			continue
		}
		earlier := parent.Operators[index-1]
		if index != operator.Index || earlier.Name != operator.Name {
			fmt.Fprintf(&text, "    operator %d, %q, becomes operator %d, %q\n", index, earlier.Name, operator.Index, operator.Name)
		}
		if earlier.APIURL != operator.APIURL || earlier.PeerAddress != operator.PeerAddress { // Clients try every listed URL.
			addLine("list other addresses for ", operator)
		}
	}
	if count, earlier := len(roster.Operators)-roster.Threshold, len(parent.Operators)-parent.Threshold; count < earlier {
		fmt.Fprintf(&text, "    Warning: the number of operators that can be down falls from %d to %d.\n", earlier, count)
	}
	return text.String()
}
