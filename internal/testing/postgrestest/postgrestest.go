// Package postgrestest starts a private PostgreSQL server for a test.
package postgrestest

import (
	"errors"
	"os"
	"testing"

	"petrel.example/petrel/internal/tool/localpostgres"
)

// Start returns a server that stops when the test ends. Each setting has the form NAME=VALUE.
// Without Debian's postgresql package the test is skipped, except in CI.
func Start(t *testing.T, settings ...string) *localpostgres.Server {
	t.Helper()
	directory, err := os.MkdirTemp("", "petrel-postgres-") // Another user cannot enter t.TempDir.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	server, err := localpostgres.Start(t.Context(), directory, settings...)
	if errors.Is(err, localpostgres.ErrNotInstalled) && os.Getenv("CI") == "" {
		t.Skip("install postgresql to run this test")
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Stop() })
	return server
}
