// Package postgrestest starts a private PostgreSQL server for a test.
package postgrestest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
)

// Start returns the URL of an empty database. The server listens only on a Unix socket,
// and stops when the test ends. Without Debian's postgresql package the test is skipped, except in CI.
func Start(t *testing.T) (url string) {
	t.Helper()
	programDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(programDirectories) == 0 && os.Getenv("CI") != "" {
		t.Fatal("PostgreSQL is not installed")
	} else if len(programDirectories) == 0 {
		t.Skip("install postgresql to run this test")
	}
	directory, err := os.MkdirTemp("", "petrel-postgres-") // Another user cannot enter t.TempDir.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(programDirectories[0], name), arguments...)
		if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
			command = exec.Command("setpriv", append([]string{"--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=QUIT"}, command.Args...)...)
			os.Chown(directory, 65534, 65534)
		}
		command.Dir = directory
		return command
	}
	if output, err := newCommand("initdb", "--pgdata=data", "--username=petrel", "--auth=trust", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	server := clustertest.StartProcess(t, newCommand("postgres", "-D", "data", "-k", directory, "-h", ""), filepath.Join(t.TempDir(), "postgres.log"))
	server.WaitForOutput("ready to accept connections")
	return "postgres://petrel@/postgres?host=" + directory
}
