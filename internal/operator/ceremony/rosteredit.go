package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"petrel.example/petrel/protocol"
)

// RosterEdit describes a new roster by its differences from the present one, to whose indexes it refers.
type RosterEdit struct {
	Replaced map[int]protocol.Operator
	Removed  []int
	Added    []protocol.Operator
	// Threshold is 0 for the default: a majority stays one, and a supermajority tolerates as many malicious operators.
	Threshold int
}

// Apply returns the roster that replaces present. A replacement takes the index of its predecessor, additions come
// last, and a removal lowers the later indexes.
func (e RosterEdit) Apply(present protocol.RosterTerm) (*protocol.Roster, error) {
	indexes := slices.AppendSeq(slices.Clone(e.Removed), maps.Keys(e.Replaced))
	for i, index := range indexes {
		if index < 1 || index > len(present.Operators) {
			return nil, fmt.Errorf("operator %d, expected an index from 1 to %d", index, len(present.Operators))
		} else if slices.Contains(indexes[:i], index) {
			return nil, fmt.Errorf("operator %d is removed or replaced twice", index)
		}
	}
	for _, newcomer := range slices.AppendSeq(slices.Clone(e.Added), maps.Values(e.Replaced)) {
		if index, isMember := present.FindOperator(newcomer.IdentityKey); isMember {
			return nil, fmt.Errorf("%q has the identity key of operator %d, expected a new one", newcomer.Name, index)
		}
	}
	roster := &protocol.Roster{Parent: present.ID}
	for _, operator := range present.Operators {
		if !slices.Contains(e.Removed, operator.Index) {
			roster.Operators = append(roster.Operators, cmp.Or(e.Replaced[operator.Index], operator))
		}
	}
	roster.Operators = append(roster.Operators, e.Added...)
	for offset := range roster.Operators {
		roster.Operators[offset].Index = offset + 1
	}
	count := len(roster.Operators)
	if roster.Threshold = protocol.ComputeMajority(count); protocol.IsSupermajority(&present.Roster) {
		// Two quorums must share one operator more than can be malicious.
		roster.Threshold = max(roster.Threshold+1, 2*count/3+1, (count+protocol.CountToleratedMalicious(&present.Roster)+2)/2)
	}
	roster.Threshold = cmp.Or(e.Threshold, roster.Threshold)
	if len(indexes)+len(e.Added) == 0 && roster.Threshold == present.Threshold {
		return nil, errors.New("the amendment changes no operator, and the threshold stays")
	}
	return roster, cmp.Or(roster.Validate(), CheckRoster(roster.Operators))
}
