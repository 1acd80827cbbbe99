// Package localpostgres runs a private PostgreSQL server of Debian's package, for tests and benchmarks.
package localpostgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"petrel.example/petrel/internal/tool/localcluster"
)

// ErrNotInstalled means that this machine has no PostgreSQL server.
var ErrNotInstalled = errors.New("PostgreSQL is not installed in /usr/lib/postgresql")

const (
	// unprivilegedID is the user and group of the server under root, as whom PostgreSQL refuses to run.
	unprivilegedID = 65534
	pollInterval   = 20 * time.Millisecond
)

// Server listens only on a Unix socket in its directory.
type Server struct {
	directory, programDirectory string
	settings                    []string
	process                     *localcluster.Process
}

// Start creates a server in directory unless there is one, and returns once it accepts connections.
// Any user must be able to reach directory. Each setting has the form NAME=VALUE.
func Start(ctx context.Context, directory string, settings ...string) (*Server, error) {
	programDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(programDirectories) == 0 {
		return nil, ErrNotInstalled
	}
	s := &Server{directory: directory, programDirectory: programDirectories[0], settings: settings}
	if os.Geteuid() == 0 {
		if err := os.Chown(directory, unprivilegedID, unprivilegedID); err != nil {
			return nil, err
		}
	}
	if _, err := os.Stat(filepath.Join(directory, "data")); err != nil {
		if err := s.runProgram("initdb", "--pgdata=data", "--username=petrel", "--auth=trust", "--no-sync"); err != nil {
			return nil, err
		}
	}
	return s, s.startProcess(ctx)
}

// FormatURL returns the URL of a database. The database "postgres" always exists.
func (s *Server) FormatURL(database string) string {
	return "postgres://petrel@/" + database + "?host=" + s.directory
}

// GetSocketPath returns the path of the Unix socket.
func (s *Server) GetSocketPath() string { return filepath.Join(s.directory, ".s.PGSQL.5432") }

// GetPID returns the ID of the process that starts the server's others.
func (s *Server) GetPID() int { return s.process.GetPID() }

// Crash ends all of the server's processes without a checkpoint or a flush, and returns after the recovery.
func (s *Server) Crash(ctx context.Context) error {
	if err := s.Stop(); err != nil {
		return err
	}
	return s.startProcess(ctx)
}

// Stop ends the server at once. Its next start recovers from the write-ahead log.
func (s *Server) Stop() error {
	err := s.runProgram("pg_ctl", "kill", "QUIT", fmt.Sprint(s.process.GetPID()))
	<-s.process.Done()
	return err
}

func (s *Server) startProcess(ctx context.Context) (err error) {
	arguments := []string{"-D", "data", "-k", s.directory, "-h", ""}
	for _, setting := range s.settings {
		arguments = append(arguments, "-c", setting)
	}
	s.process, err = localcluster.StartProcess(
		s.newCommand("postgres", arguments...),
		filepath.Join(s.directory, "postgres.log"),
	)
	if err != nil {
		return err
	}
	for s.runProgram("pg_isready", "--host", s.directory, "--username=petrel", "--dbname=postgres") != nil {
		select {
		case <-s.process.Done():
			return fmt.Errorf("PostgreSQL has exited: %w", s.process.Wait(ctx))
		case <-ctx.Done():
			return errors.Join(ctx.Err(), s.Stop())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

func (s *Server) runProgram(name string, arguments ...string) error {
	if output, err := s.newCommand(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", name, err, output)
	}
	return nil
}

func (s *Server) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.programDirectory, name), arguments...)
	if os.Geteuid() == 0 {
		flags := []string{
			fmt.Sprint("--reuid=", unprivilegedID),
			fmt.Sprint("--regid=", unprivilegedID),
			"--clear-groups",
			"--pdeathsig=QUIT",
		}
		command = exec.Command("setpriv", append(flags, command.Args...)...)
	}
	command.Dir = s.directory
	return command
}
