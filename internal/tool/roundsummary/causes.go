package roundsummary

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// maxCauseCount bounds the lines that one operator can add. An honest one reports fewer.
const maxCauseCount = 64

var codePattern = regexp.MustCompile(`^[a-z_]{1,32}$`)

// reports holds, for each cause, the operators that have reported it and their longest time.
type reports map[string]*report

type report struct {
	reporters  []int
	maxSeconds float64
}

func (r reports) addReport(cause string, reporter int, seconds float64) {
	r[cause] = cmp.Or(r[cause], new(report))
	r[cause].reporters = slices.Compact(append(r[cause].reporters, reporter))
	r[cause].maxSeconds = max(r[cause].maxSeconds, seconds)
}

func (r reports) formatLines() (lines []string) {
	for _, cause := range slices.Sorted(maps.Keys(r)) {
		var duration string
		if r[cause].maxSeconds > 0 {
			duration = fmt.Sprintf(" for up to %.2f s", r[cause].maxSeconds)
		}
		reporters := strings.Trim(fmt.Sprint(r[cause].reporters), "[]")
		lines = append(lines, fmt.Sprintf("%s%s, as seen by operators %s", cause, duration, reporters))
	}
	return lines
}

// describeCause never returns an operator's own text, unless that is a plain code.
func (s *summary) describeCause(operator int, code string) string {
	if !codePattern.MatchString(code) {
		code = "unknown"
	}
	if operator >= 1 && operator <= s.network.OperatorCount() {
		return s.network.Operators[operator-1].Name + ": " + code
	}
	return code
}

func (s *summary) writeCauses() {
	delays, skips := reports{}, reports{}
	for _, o := range s.operators {
		for _, delay := range o.round.Delays[:min(len(o.round.Delays), maxCauseCount)] {
			delays.addReport(s.describeCause(delay.Operator, string(delay.Cause)), o.index, delay.Seconds)
		}
		for _, skip := range o.round.Skips[:min(len(o.round.Skips), maxCauseCount)] {
			skips.addReport(s.describeCause(skip.Operator, string(skip.Reason)), o.index, 0)
		}
	}
	s.writeList("Delays:", delays.formatLines())
	s.writeList("Left out:", skips.formatLines())
}
