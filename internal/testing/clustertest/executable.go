// Package clustertest is the harness of every test that runs processes: it builds
// the petrel binary, runs local clusters and other programs, and checks load against the promises.
package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
)

// executableDirectory exists while RunTests runs.
var executableDirectory string

// RunTests runs the tests of a package that uses this harness. TestMain must call it or SetExecutable.
func RunTests(m *testing.M) {
	var err error
	if executableDirectory, err = os.MkdirTemp("", "petrel-executable-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(executableDirectory)
	m.Run()
}

// SetExecutable makes the harness use path as the petrel binary, and build none.
func SetExecutable(path string) { buildExecutable = func() (string, error) { return path, nil } }

// GetExecutable returns the path of the petrel binary, which the first call builds.
// Under "go test -race" the binary has the race detector too.
func GetExecutable(t *testing.T) string {
	t.Helper()
	path, err := buildExecutable()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildExecutable = sync.OnceValues(func() (string, error) {
	path := filepath.Join(executableDirectory, "petrel")
	arguments := []string{"build", "-o", path}
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	if output, err := exec.Command("go", append(arguments, "petrel.example/petrel/cmd/petrel")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build petrel: %w\n%s", err, output)
	}
	return path, nil
})
