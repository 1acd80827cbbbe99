package localcluster

import (
	"fmt"
	"slices"
	"strings"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/internal/pool"
)

const (
	loopbackHost     = "127.0.0.1"
	maxHostsFileSize = 1 << 20
)

// ReadHosts parses a file with one line for each operator: the host of its coordinator, and then that of each worker.
// It ignores empty lines, and text from a # on.
func ReadHosts(path string) (hosts [][]string, err error) {
	text, err := textfile.ReadFile(path, maxHostsFileSize)
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		if fields := strings.Fields(strings.ReplaceAll(line, ",", " ")); len(fields) > 0 {
			hosts = append(hosts, fields)
		}
	}
	return hosts, err
}

// ValidateWorkerCounts checks a value of Options.WorkerCounts.
func ValidateWorkerCounts(counts []int) error {
	for _, count := range counts {
		if count < 0 || count > pool.MaxWorkerCount {
			return fmt.Errorf("%d workers, expected 0 to %d", count, pool.MaxWorkerCount)
		}
	}
	return nil
}

// listHosts returns the host of operator's coordinator, and then those of its workers.
func (o Options) listHosts(operator int) []string {
	if o.Hosts != nil {
		return o.Hosts[operator-1]
	}
	workerCount := 0
	if len(o.WorkerCounts) > 0 {
		workerCount = o.WorkerCounts[(operator-1)%len(o.WorkerCounts)]
	}
	return slices.Repeat([]string{loopbackHost}, 1+workerCount)
}

func (o Options) validateHosts() error {
	if o.Hosts != nil && len(o.Hosts) != o.OperatorCount {
		return fmt.Errorf("hosts for %d operators, expected %d", len(o.Hosts), o.OperatorCount)
	}
	for _, hosts := range o.Hosts {
		if err := ValidateWorkerCounts([]int{len(hosts) - 1}); err != nil {
			return err
		}
		for _, host := range hosts {
			if err := operatordir.CheckDialAddress("host", joinHostPort(host, 1)); err != nil {
				return fmt.Errorf("host %q: expected a name or an IP address, without a port", host)
			}
		}
	}
	return ValidateWorkerCounts(o.WorkerCounts)
}

// countPoolPorts returns the number of ports that the pools of the first operatorCount operators use.
func (o Options) countPoolPorts(operatorCount int) (count int) {
	for offset := range operatorCount {
		if workerCount := len(o.listHosts(offset+1)) - 1; workerCount > 0 {
			count += 1 + workerCount*workerPortCount
		}
	}
	return count
}
