//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
)

const (
	// proxyCoreCount keeps the delay constant: a proxy that shares the operators' cores stalls whenever they are busy.
	proxyCoreCount = 4
	// A charge writes less than walBytesPerCharge to PostgreSQL's log, which is stored in files of walSegmentSize.
	walBytesPerCharge, walSegmentSize = 1280, 16 << 20
)

// separateCores gives the back end, PostgreSQL, the proxy and the operators disjoint cores, from core 0 on.
// The first two get coreCount each. Later processes inherit the cores of their parent.
func (b *bench) separateCores(coreCount int) error {
	if minCount := 2*coreCount + proxyCoreCount + 1; runtime.NumCPU() < minCount {
		return fmt.Errorf("--separate-cores %d needs %d cores, but there are %d", coreCount, minCount, runtime.NumCPU())
	}
	type layout struct{ pid, firstCore, endCore int }
	proxyEnd := 2*coreCount + proxyCoreCount
	layouts := []layout{{os.Getpid(), 0, coreCount}, {b.postgres.GetPID(), coreCount, 2 * coreCount},
		{b.proxy.command.Process.Pid, 2 * coreCount, proxyEnd}}
	for _, id := range b.cluster.ListProcesses() {
		layouts = append(layouts, layout{b.cluster.FindProcess(id).GetPID(), proxyEnd, runtime.NumCPU()})
	}
	for _, l := range layouts {
		command := exec.Command("taskset", "-apc", fmt.Sprintf("%d-%d", l.firstCore, l.endCore-1), fmt.Sprint(l.pid))
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("taskset: %w\n%s", err, output)
		}
	}
	runtime.GOMAXPROCS(coreCount)
	return nil
}

// preallocateWAL leaves PostgreSQL with recycled log files for chargeCount charges, as after an earlier burst.
// A new server fills each file with zeros, and every commit waits meanwhile.
func (b *bench) preallocateWAL(ctx context.Context, chargeCount int) error {
	for range chargeCount*walBytesPerCharge/walSegmentSize + 1 {
		if _, err := b.admin.ExecContext(ctx, "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()"); err != nil {
			return err
		}
	}
	_, err := b.admin.ExecContext(ctx, "CHECKPOINT")
	return err
}
