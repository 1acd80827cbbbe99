//go:build goexperiment.simd && linux && amd64

package field

import (
	"os"
	"os/exec"
	"testing"

	"petrel.example/petrel/internal/testing/sample"
)

// TestEmulatedCPUs runs this package's tests on CPU models without AVX-512, where
// an unsupported instruction raises SIGILL. It also fails if the build constraints
// exclude the vector kernels with this version of Go.
func TestEmulatedCPUs(t *testing.T) {
	if os.Getenv("PETREL_KERNEL") != "" {
		t.Skip("PETREL_KERNEL selects one kernel")
	}
	const emulator = "qemu-x86_64"
	if _, err := exec.LookPath(emulator); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	t.Parallel()
	for model, expected := range map[string]string{"Haswell": "avx2", "Haswell,-fma": "portable", "Nehalem": "portable"} {
		t.Run(model, func(t *testing.T) {
			sample.SkipUnlessSelected(t)
			t.Parallel()
			command := exec.CommandContext(t.Context(), emulator, "-cpu", model, os.Args[0], "-test.skip=TestEmulatedCPUs|TestSlowerKernels")
			command.Env = append(os.Environ(), "PETREL_EXPECTED_KERNEL="+expected)
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		})
	}
}
