package localpostgres

import (
	"context"
	"errors"
	"os"
	"path/filepath"
)

// StartStandby starts a streaming replica of s, with the same settings. It is synchronous if those say so.
func (s *Server) StartStandby(ctx context.Context) (*Server, error) {
	standby := &Server{directory: filepath.Join(s.directory, "standby"), programDirectory: s.programDirectory,
		settings: s.settings}
	err := s.runProgram("pg_basebackup", "--host", s.directory, "--username=petrel", "--pgdata=standby/data",
		"--write-recovery-conf", "--checkpoint=fast", "--no-sync", "--no-manifest")
	if err != nil {
		return nil, err
	}
	return standby, standby.startProcess(ctx)
}

// FailOver ends s at once, deletes its data, and promotes its stopped standby at the address of s.
func (s *Server) FailOver(ctx context.Context) error {
	path := filepath.Join(s.directory, "data")
	err := errors.Join(s.Stop(), os.RemoveAll(path), os.Rename(filepath.Join(s.directory, "standby", "data"), path),
		os.Truncate(filepath.Join(path, "postgresql.auto.conf"), 0)) // It names the former primary.
	if err != nil {
		return err
	} else if err := s.startProcess(ctx); err != nil {
		return err
	}
	return s.runProgram("pg_ctl", "promote", "--pgdata=data")
}
