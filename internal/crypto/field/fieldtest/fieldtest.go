// Package fieldtest has helpers for testing and measuring both field kernels.
package fieldtest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// RerunWithPortableKernel runs all tests of the current test binary again, in a
// process with PETREL_KERNEL=portable. It skips if kernelName, the kernel of the
// current process, is already that one.
func RerunWithPortableKernel(t *testing.T, kernelName string) {
	if kernelName == "portable" {
		t.Skip("this process already uses the portable kernel")
	}
	if os.Getenv("PETREL_KERNEL") == "portable" {
		t.Fatalf("kernel is %s despite PETREL_KERNEL=portable", kernelName)
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), "PETREL_KERNEL=portable")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("tests with the portable kernel: %v\n%s", err, output)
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
