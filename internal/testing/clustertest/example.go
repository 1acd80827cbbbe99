package clustertest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// BuildOutsideCheckout builds a copy of the example that is being tested in a module of
// its own, where the compiler refuses any import of an internal package. It returns the binary's path.
func BuildOutsideCheckout(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	repository, pathErr := filepath.Abs("../..")
	checksums, readErr := os.ReadFile(filepath.Join(repository, "go.sum"))
	module := fmt.Appendf(nil, "module wallet.example/wallet\ngo 1.26.8\nrequire petrel.example/petrel v0.0.0\nreplace petrel.example/petrel => %q\n", repository)
	if err := errors.Join(pathErr, readErr, os.CopyFS(directory, os.DirFS(".")),
		os.WriteFile(filepath.Join(directory, "go.mod"), module, 0o644), os.WriteFile(filepath.Join(directory, "go.sum"), checksums, 0o644)); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "program")
	if output, err := exec.Command("go", "build", "-C", directory, "-mod=mod", "-o", path).CombinedOutput(); err != nil {
		t.Fatalf("go build in %s: %v\n%s", directory, err, output)
	}
	return path
}
