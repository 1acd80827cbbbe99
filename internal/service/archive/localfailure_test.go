package archive_test

import (
	"bytes"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/protocol"
)

// exhaustDescriptors affects the whole process, so no test of this package is parallel.
func exhaustDescriptors(f *archivetest.Fixture) (restore func()) {
	var limit syscall.Rlimit
	f.RequireError(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit), nil)
	f.RequireError(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}), nil)
	return func() { f.RequireError(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit), nil) }
}

func denyPermission(f *archivetest.Fixture) (restore func()) {
	const nobody = 65534
	user := os.Geteuid()
	f.RequireError(os.Chmod(f.Config.Directory, 0), nil)
	if user == 0 {
		f.RequireError(syscall.Seteuid(nobody), nil)
	}
	return func() {
		f.RequireError(syscall.Seteuid(user), nil)
		f.RequireError(os.Chmod(f.Config.Directory, 0o755), nil)
	}
}

func TestLocalFailureIsNotDamage(t *testing.T) {
	for cause, inject := range map[syscall.Errno]func(*archivetest.Fixture) func(){syscall.EMFILE: exhaustDescriptors, syscall.EACCES: denyPermission} {
		t.Run(cause.Error(), func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				var log bytes.Buffer
				f, rounds := archivetest.NewFixture(t), archivetest.GetRounds()
				f.ReopenArchive(func(config *archivetest.Config) {
					config.Logger = slog.New(slog.NewTextHandler(&log, nil))
					config.Replication.Logger = config.Logger
				})
				f.RequireError(f.RunWriteJob(rounds[0]), nil)
				f.RequireError(f.RunPublishJob(rounds[0]), nil)
				f.RequireError(f.RunWriteJob(rounds[1]), nil)
				func() {
					defer inject(f)()
					f.RequireOpenError(1, protocol.OutputsFile, cause)
					f.RequireError(f.RunWriteJob(rounds[1]), cause)
					f.RequireError(f.RunPublishJob(rounds[1]), cause)
					time.Sleep(2 * archive.ScrubInterval)
					synctest.Wait()
					if status := f.GetTranscriptStatus(); status.MissingCount > 0 {
						t.Errorf("status %+v, expected no missing transcript", status)
					}
				}()
				f.RequireError(f.RunPublishJob(rounds[1]), nil)
				f.VerifyAfterRepairs(1, 2)
				if f.Close(); strings.Contains(log.String(), "damaged") || !strings.Contains(log.String(), cause.Error()) {
					t.Errorf("expected a log that names the cause and no damage:\n%s", &log)
				}
			})
		})
	}
}

func TestFullDiskBlamesNoPeer(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		peer := archivetest.NewCompleteFixture(t)
		f, attemptCount := archivetest.NewFixture(t, peer, peer), 0
		err := f.FetchFile(1, protocol.ManifestEntry{Name: protocol.OutputsFile, Size: 1}, nil, func(string) error {
			attemptCount++
			return syscall.ENOSPC
		})
		if f.RequireError(err, syscall.ENOSPC); attemptCount != 1 || strings.Contains(err.Error(), "operator") {
			t.Errorf("error %q after %d attempts, expected one attempt and no operator", err, attemptCount)
		}
	})
}

func TestPublicationWithoutAPeerReportsNoSource(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewFixture(t)
		var reported error
		f.ReopenArchive(func(config *archivetest.Config) { config.ReportResult = func(_ string, err error) { reported = err } })
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()[0]), archive.ErrNoSource)
		f.RequireError(reported, archive.ErrNoSource)
	})
}

func TestScratchFilesDoNotOutliveACrash(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewCompleteFixture(t)
		listPaths := func() (paths []string) {
			f.RequireError(filepath.WalkDir(f.Config.Directory, func(path string, _ fs.DirEntry, err error) error {
				paths = append(paths, path)
				return err
			}), nil)
			return paths
		}
		expected := listPaths()
		for _, name := range []string{".network.tmp-1", "evidence/.a.tmp-2", "rounds/1/..record.tmp-3", "rounds/.incoming/4/outputs.bin"} {
			path := filepath.Join(f.Config.Directory, name)
			f.RequireError(os.MkdirAll(filepath.Dir(path), 0o755), nil)
			f.RequireError(os.WriteFile(path, []byte{1}, 0o644), nil)
		}
		f.ReopenArchive(func(*archivetest.Config) {})
		synctest.Wait()
		if paths := listPaths(); !slices.Equal(paths, expected) {
			t.Errorf("paths %v, expected %v", paths, expected)
		}
	})
}
