// Command runsuites runs targets of the Makefile side by side, and prints the time of each.
//
// Tests with timeouts fail on overloaded cores. So each such suite gets a set of cores that no
// other one uses, and only suites without timeouts run beside it, at idle priority.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

func main() {
	idle := pflag.StringArray("idle", nil, "run `SUITE`, which depends on no timeout, at idle priority (repeatable)")
	exclusive := pflag.StringArray("exclusive", nil, "run `SUITE` on eight cores without any other suite (repeatable)")
	pflag.Usage = func() {
		fmt.Fprint(os.Stderr, "Usage: runsuites [FLAGS] SUITE...\n\n"+
			"A SUITE is TARGET[,VARIABLE=VALUE]...[:MAX_SHARD_COUNT]. Each shard gets SHARD=INDEX/COUNT.\n"+
			"Suites start in the given order, so name the slowest first.\n\n", pflag.CommandLine.FlagUsages())
	}
	pflag.Parse()
	r := &reporter{output: os.Stdout, startTime: time.Now()}
	runSuites(listCores(), suites{timed: pflag.Args(), idle: *idle, exclusive: *exclusive}, func(j job) {
		r.runCommand(j, newCommand(j))
	})
	if failedCount := r.printSummary(); failedCount > 0 {
		os.Exit(1)
	}
}

func newCommand(j job) *exec.Cmd {
	arguments := append([]string{"make", "--no-print-directory", "IS_PREPARED=true"}, j.arguments...)
	switch {
	case j.isIdle && runtime.GOOS == "linux":
		// Unlike a nice value, this policy also yields to the operators' threads with a nice value of 19.
		arguments = append([]string{"chrt", "--idle", "0"}, arguments...)
	case j.isIdle:
		arguments = append([]string{"nice", "-n", "19"}, arguments...)
	}
	if len(j.cores) > 0 {
		var names []string
		for _, core := range j.cores {
			names = append(names, strconv.Itoa(core))
		}
		arguments = append([]string{"taskset", "--cpu-list", strings.Join(names, ",")}, arguments...)
	}
	return exec.Command(arguments[0], arguments[1:]...)
}
