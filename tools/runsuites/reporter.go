package main

import (
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

// reporter prints the output of each job when that ends. It is safe for concurrent use.
type reporter struct {
	output    io.Writer
	startTime time.Time

	mutex       sync.Mutex
	rows        []string
	failedCount int
}

func (r *reporter) runCommand(j job, command *exec.Cmd) {
	command.WaitDelay = 10 * time.Second // A process that outlives its test holds the output open.
	startTime := time.Now()
	output, err := command.CombinedOutput()
	elapsed := time.Since(startTime)
	var cpuTime time.Duration
	if state := command.ProcessState; state != nil {
		cpuTime = state.UserTime() + state.SystemTime()
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	name, result := strings.Join(j.arguments, " "), "passed"
	if err != nil {
		result, output = "FAILED", fmt.Appendln(output, err)
		r.failedCount++
	}
	fmt.Fprintf(r.output, "\n=== %s %s in %.0f s\n%s", name, result, elapsed.Seconds(), output)
	r.rows = append(r.rows, fmt.Sprintf("%s\t%.0f\t%.0f\t%.0f\t%d\t%s",
		result, startTime.Sub(r.startTime).Seconds(), elapsed.Seconds(), cpuTime.Seconds(), len(j.cores), name))
}

func (r *reporter) printSummary() (failedCount int) {
	table := tabwriter.NewWriter(r.output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nResult\tStart (s)\tTime (s)\tCPU (s)\tCores\tSuite\n%s\n", strings.Join(r.rows, "\n"))
	table.Flush()
	fmt.Fprintf(r.output, "%d of %d suites failed, in %.0f s\n", r.failedCount, len(r.rows), time.Since(r.startTime).Seconds())
	return r.failedCount
}
