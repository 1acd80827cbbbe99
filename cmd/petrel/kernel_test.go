package main

import (
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/field"
)

func TestKernelVariable(t *testing.T) {
	names := field.ListKernelNames()
	for index, name := range names {
		t.Setenv("PETREL_KERNEL", name)
		stdout, stderr := runProcess(t, 0, "bench", "--rows", "70")
		if !strings.HasSuffix(stdout, "Kernel: "+name+". The outputs equal the inputs.") {
			t.Errorf("PETREL_KERNEL=%s: output is %q", name, stdout)
		}
		if index > 0 && !strings.Contains(stderr, "the "+name+" kernel is in use, but this CPU supports the faster "+names[0]) {
			t.Errorf("PETREL_KERNEL=%s: standard error is %q, expected a warning", name, stderr)
		}
	}
	t.Setenv("PETREL_KERNEL", "neon")
	expectProcessFailure(t, exitUsage, "can run on this CPU: "+strings.Join(names, ", "), "bench", "--rows", "1")
}
