package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

const (
	// spareSharerCount keeps the operator whose gate opens last from delaying other combiners.
	spareSharerCount = 1
	// A processor that needs exemptSlowdown times as long as the median makes shares only on request.
	exemptSlowdown = 1.25
)

// sharerChoice says who makes the shares of each slice without being asked. Operators derive it from
// the speeds that they have reported. If their views differ, a combiner asks everybody after a wait.
type sharerChoice struct {
	quorum int
	exempt machine.OperatorSet
}

// newSharerChoice exempts at most a third of the operators.
func newSharerChoice(env *machine.Env, speeds []Speed) sharerChoice {
	choice := sharerChoice{quorum: env.Quorum()}
	reporters := selectOperators(env, func(operator int) bool { return speeds[operator].DecodeTime > 0 })
	ranking := slices.SortedStableFunc(reporters.All(), func(a, b int) int { return cmp.Compare(speeds[b].DecodeTime, speeds[a].DecodeTime) })
	for _, operator := range ranking[:len(ranking)/3] {
		if median := speeds[ranking[len(ranking)/2]].DecodeTime; speeds[operator].DecodeTime > time.Duration(exemptSlowdown*float64(median)) {
			choice.exempt.Add(operator)
		}
	}
	return choice
}

// listSharers returns the combiner of the slice at index and the shufflers just before it, without the exempt ones.
func (c sharerChoice) listSharers(order []int, index int) (sharers machine.OperatorSet) {
	shufflers := newOperatorSet(order...)
	eligible, count := shufflers&^c.exempt, c.quorum
	if eligible == shufflers || eligible.Len() < count {
		eligible, count = shufflers, c.quorum+spareSharerCount
	}
	for distance := 0; distance < len(order) && sharers.Len() < count; distance++ {
		if operator := order[(index-distance+len(order))%len(order)]; eligible.Contains(operator) {
			sharers.Add(operator)
		}
	}
	return sharers
}
