// Package fieldtest has helpers for testing and measuring the field kernels.
package fieldtest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// RerunWithSlowerKernels runs all tests of the current test binary again with each
// of kernelNames but the first, which is the default. It skips if PETREL_KERNEL is set.
func RerunWithSlowerKernels(t *testing.T, kernelNames []string) {
	if os.Getenv("PETREL_KERNEL") != "" {
		t.Skip("PETREL_KERNEL selects one kernel")
	}
	t.Parallel()
	for _, name := range kernelNames[1:] {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), os.Args[0])
			command.Env = append(os.Environ(), "PETREL_KERNEL="+name)
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("tests with PETREL_KERNEL=%s: %v\n%s", name, err, output)
			}
		})
	}
}

// MeasureCPU runs a sub-benchmark that reports CPU time for each of the itemCount
// items that run processes. On a busy machine it varies less than elapsed time.
func MeasureCPU(b *testing.B, name string, itemCount int, run func()) {
	b.Run(name, func(b *testing.B) {
		run() // Fills the pools and buffers.
		b.ReportAllocs()
		start := GetCPUNanoseconds(b)
		for b.Loop() {
			run()
		}
		b.ReportMetric(float64(GetCPUNanoseconds(b)-start)/float64(b.N*itemCount), "cpu-ns/item")
	})
}

// GetCPUNanoseconds returns the CPU time that the process has used.
func GetCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return usage.Utime.Nano() + usage.Stime.Nano()
}
