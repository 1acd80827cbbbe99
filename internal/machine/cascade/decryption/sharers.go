package decryption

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

// SharerChoice says who makes the shares of each slice without being asked. Operators derive it from
// the speeds that they have reported. If their views differ, a combiner asks everybody after a wait.
type SharerChoice struct {
	quorum int
	exempt machine.OperatorSet
}

// NewSharerChoice exempts at most a third of the operators. decodeTimes is by roster index.
func NewSharerChoice(env *machine.Env, decodeTimes []time.Duration) SharerChoice {
	choice := SharerChoice{quorum: env.Quorum()}
	reporters := env.SelectOperators(func(operator int) bool { return decodeTimes[operator] > 0 })
	ranking := slices.SortedStableFunc(reporters.All(), func(a, b int) int {
		return cmp.Compare(decodeTimes[b], decodeTimes[a])
	})
	for _, operator := range ranking[:len(ranking)/3] {
		median := decodeTimes[ranking[len(ranking)/2]]
		if decodeTimes[operator] > time.Duration(exemptSlowdown*float64(median)) {
			choice.exempt.Add(operator)
		}
	}
	return choice
}

// ListSharers returns the combiner of the slice at index and the shufflers just before it, without the exempt ones.
func (c SharerChoice) ListSharers(order []int, index int) (sharers machine.OperatorSet) {
	shufflers := machine.NewOperatorSet(order...)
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
