// Package roundsummary prints where the time of one round went, as Markdown tables.
package roundsummary

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"petrel.example/petrel/internal/tool/perfetto"
	"petrel.example/petrel/protocol"
)

// These give the least time that a round could take. docs/monitoring.md explains them.
const (
	arithmeticSecondsPerRow = 90e-6
	linkBytesPerRow         = 1600
	messageSeconds          = 0.45
)

// A tail is explained if it exceeds this fraction of the time at which half of the operators had finished.
const minTailShare = 0.05

// Write prints the summary of header's round from the operators' records, which nothing authenticates.
func Write(output io.Writer, network *protocol.Network, header protocol.Header, records []perfetto.Record) error {
	s := summary{network: network, header: header}
	for _, record := range records {
		if record.Round != nil {
			s.operators = append(s.operators, newOperator(record, network.Cutoff(header.Round)))
		}
	}
	if len(s.operators) == 0 {
		return fmt.Errorf("no operator describes round %d", header.Round)
	}
	s.writeTotal()
	s.writePhases()
	s.writeMachines()
	s.writeCauses()
	_, err := io.WriteString(output, s.text.String())
	return err
}

type summary struct {
	network   *protocol.Network
	header    protocol.Header
	operators []*operator
	text      strings.Builder
}

// sortByFinish returns the operators in the order in which they ended phase.
func (s *summary) sortByFinish(phase int) []*operator {
	return slices.SortedStableFunc(slices.Values(s.operators), func(a, b *operator) int {
		return cmp.Compare(a.finishes[phase].time, b.finishes[phase].time)
	})
}

// getQuantile returns the element of sorted whose rank is nearest to share. Of nine, 0.9 gives the eighth.
func getQuantile[T any](sorted []T, share float64) T {
	return sorted[max(int(math.Round(share*float64(len(sorted)))), 1)-1]
}

func (s *summary) writeTotal() {
	sorted := s.sortByFinish(len(phases) - 1)
	count := min(s.network.Quorum(), len(sorted))
	seconds := sorted[count-1].finishes[len(phases)-1].time.Seconds()
	var shuffleCounts []int
	var coreCounts, linkRates []float64
	for _, o := range s.operators {
		shuffleCounts = append(shuffleCounts, len(o.round.Shufflers))
		var coreCount, linkRate float64
		machines := o.machines
		if len(machines) > 1 {
			machines = machines[1:] // The workers do all of the arithmetic and the transfers.
		}
		for _, m := range machines {
			coreCount, linkRate = coreCount+float64(m.CoreCount), linkRate+float64(m.LinkRate)
		}
		if coreCount > 0 && linkRate > 0 {
			coreCounts, linkRates = append(coreCounts, coreCount), append(linkRates, linkRate)
		}
	}
	fmt.Fprintf(&s.text, "Round %d: %d rows and %d shuffles, served by %d operators %.2f s after the cutoff.\n",
		s.header.Round, s.header.InputCount, slices.Max(shuffleCounts), count, seconds)
	if len(coreCounts) == 0 || s.header.InputCount == 0 {
		return
	}
	slices.Sort(coreCounts)
	slices.Sort(linkRates)
	coreCount, linkRate := getQuantile(coreCounts, 0.5), getQuantile(linkRates, 0.5)
	limit := float64(s.header.InputCount)*max(arithmeticSecondsPerRow/coreCount, linkBytesPerRow/linkRate) + messageSeconds
	fmt.Fprintf(&s.text, "That is %.1f times the limit of %.2f s: the longer of %.0f µs a row on %.0f cores and "+
		"%d bytes a row at %.0f Mbit/s, plus %.2f s of messages.\n",
		seconds/limit, limit, arithmeticSecondsPerRow*1e6, coreCount, linkBytesPerRow, linkRate*8/1e6, messageSeconds)
}

// listPhases returns the phases that some operator has ended. An empty round has no cascade.
func (s *summary) listPhases() (indexes []int) {
	for index := range phases {
		if slices.ContainsFunc(s.operators, func(o *operator) bool { return o.hasEvent[index] }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *summary) writePhases() {
	rows := [][]string{slices.Concat([]string{"Phase", "Half", "90%", "Last"}, activityColumns)}
	var tails []string
	for _, phase := range s.listPhases() {
		sorted := s.sortByFinish(phase)
		half, most, last := getQuantile(sorted, 0.5), getQuantile(sorted, 0.9), getQuantile(sorted, 1)
		var total activity
		for _, o := range sorted {
			o.addPhase(&total, phase, most.finishes[phase].time)
		}
		rows = append(rows, slices.Concat([]string{
			phases[phase].name, half.finishes[phase].String(), most.finishes[phase].String(), last.finishes[phase].String(),
		}, total.formatCells()))
		if tail := describeTail(phase, half, last); tail != "" {
			tails = append(tails, tail)
		}
	}
	s.writeTable(rows)
	s.writeList("Why the last ones were last:", tails)
}

// describeTail compares last with the median operator, or returns "" if it was not much later.
func describeTail(phase int, median, last *operator) string {
	lag := last.finishes[phase].time - median.finishes[phase].time
	if lag.Seconds() <= minTailShare*median.finishes[phase].time.Seconds() {
		return ""
	}
	text := fmt.Sprintf("%s: %s ended %.2f s after the median operator", phases[phase].name, last.name, lag.Seconds())
	startLag := last.getStart(phase) - median.getStart(phase)
	if startLag > lag/2 {
		return text + fmt.Sprintf(", and had started %.2f s after it.", startLag.Seconds())
	}
	var own, typical activity
	last.addPhase(&own, phase, math.MaxInt64)
	median.addPhase(&typical, phase, math.MaxInt64)
	if own.getTotalTime() == 0 {
		return text + "."
	}
	cells := own.formatCells()
	return text + fmt.Sprintf(", with %.2f s of CPU time against %.2f s. Computing %s; transferring %s; disk %s; waiting %s; stolen %s.",
		own.cpu, typical.cpu, cells[0], cells[1], cells[2], cells[3], cells[4])
}

func (s *summary) writeMachines() {
	heading := []string{"Machine"}
	for _, phase := range s.listPhases() {
		heading = append(heading, phases[phase].name)
	}
	rows := [][]string{slices.Concat(heading, activityColumns, []string{"CPU seconds"})}
	for _, o := range s.operators {
		var finishes []string
		for _, phase := range s.listPhases() {
			finishes = append(finishes, o.finishes[phase].String())
		}
		if len(o.machines) == 0 {
			rows = append(rows, slices.Concat([]string{o.name}, finishes, make([]string, len(activityColumns)+1)))
		}
		for _, m := range o.machines {
			var total activity
			total.addMachine(m, 0, o.finishes[len(phases)-1].time)
			rows = append(rows, slices.Concat([]string{m.name}, finishes, total.formatCells(), []string{fmt.Sprintf("%.2f", total.cpu)}))
			finishes = make([]string, len(finishes)) // A worker has no timeline.
		}
	}
	s.writeTable(rows)
}

func (s *summary) writeTable(rows [][]string) {
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for column, cell := range row {
			row[column] = strings.ReplaceAll(cell, "|", `\|`)
			widths[column] = max(widths[column], len([]rune(row[column])))
		}
	}
	var rule []string
	for _, width := range widths {
		rule = append(rule, strings.Repeat("-", width))
	}
	for _, row := range slices.Insert(rows, 1, rule) {
		s.text.WriteString("\n|")
		for column, cell := range row {
			fmt.Fprintf(&s.text, " %-*s |", widths[column], cell)
		}
	}
	s.text.WriteString("\n")
}

func (s *summary) writeList(title string, items []string) {
	if len(items) > 0 {
		fmt.Fprintf(&s.text, "\n%s\n\n- %s\n", title, strings.Join(items, "\n- "))
	}
}
