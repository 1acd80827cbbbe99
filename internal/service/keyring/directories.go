package keyring

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/roundrecord"
)

const (
	// retryInterval is the time after which a failed pass is repeated.
	retryInterval = 10 * time.Second
	// maxPassDuration is the time after which an unfinished pass counts as failed.
	maxPassDuration = 2 * time.Second
)

// shareDirectory has its own goroutine, so that a blocked file system delays no erasure in another.
type shareDirectory struct {
	path string
	// isDirty asks for a pass.
	isDirty   chan struct{}
	hasFailed atomic.Bool
}

// storeShare syncs a new share to the first directory. The next pass copies it to the others.
func (s *Service) storeShare(key *roundrecord.Key, expiryRound uint64, secrets []byte) error {
	file := &shareFile{shareName: shareName{expiryRound, key.ID}, key: key.Joint}
	file.ciphertext = s.cipher.seal(file.getName(), shareContent{key.Joint, secrets})
	if err := file.writeTo(s.Directories[0]); err != nil {
		return err
	}
	s.addShare(file)
	s.reportShares()
	s.requestPass()
	return nil
}

// addShare reports whether file is new and still needed.
func (s *Service) addShare(file *shareFile) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shares[file.keyID] != nil || !s.keys.NeedsShare(file.keyID, file.expiryRound) {
		return false
	}
	s.shares[file.keyID] = file
	return true
}

func (s *Service) requestPass() {
	for _, directory := range s.directories {
		select {
		case directory.isDirty <- struct{}{}:
		default:
		}
	}
}

// runMaintenance keeps exactly the needed shares in directory. It makes a pass after each published round.
func (s *Service) runMaintenance(directory *shareDirectory) {
	var retry <-chan time.Time
	for isFirstPass := true; ; isFirstPass = false {
		select {
		case <-s.ctx.Done():
			return
		case <-directory.isDirty:
		case <-retry:
		}
		watchdog := time.AfterFunc(maxPassDuration, func() {
			s.Logger.Error("a directory of key shares does not respond", "path", directory.path)
			directory.hasFailed.Store(true)
		})
		loadedCount, err := s.scanDirectory(directory.path)
		isLastFirstScan := false // A share is missing only once every directory has been read.
		if isFirstPass {
			isLastFirstScan = int(s.scannedCount.Add(1)) == len(s.directories)
		}
		if loadedCount > 0 || isLastFirstScan {
			s.reportShares()
			s.requestPass()
		}
		err = errors.Join(err, s.repairDirectory(directory.path))
		if retry = nil; err != nil {
			s.Logger.Error("cannot read, copy or erase a key share", "error", err)
			retry = time.After(retryInterval)
		}
		watchdog.Stop()
		directory.hasFailed.Store(err != nil)
	}
}

// HasFailed reports whether the last pass over some directory is overdue, or left a share uncopied or unerased.
func (s *Service) HasFailed() bool {
	return slices.ContainsFunc(s.directories, func(d *shareDirectory) bool { return d.hasFailed.Load() })
}

// scanDirectory erases the shares that are not needed, and loads the others.
func (s *Service) scanDirectory(directory string) (loadedCount int, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for _, entry := range entries {
		name, isShare := parseShareName(entry.Name())
		path := filepath.Join(directory, entry.Name())
		s.mutex.Lock()
		isNeeded, isLoaded := s.keys.NeedsShare(name.keyID, name.expiryRound), s.shares[name.keyID] != nil
		s.mutex.Unlock()
		if isShare && !isNeeded {
			eraseErr := eraseFile(path)
			if err = errors.Join(err, eraseErr); eraseErr == nil {
				s.Logger.Info("key share erased", "path", path)
			}
		} else if isShare && !isLoaded && s.loadShare(name, path) {
			loadedCount++
		}
	}
	return loadedCount, err
}

// loadShare treats an unreadable file as a lost share, which the next pass may still find.
func (s *Service) loadShare(name shareName, path string) (isAdded bool) {
	ciphertext, readErr := os.ReadFile(path)
	content, err := s.cipher.open(name.getName(), ciphertext)
	clear(content.Secrets)
	if err != nil {
		s.Logger.Warn("a key share is unreadable", "path", path, "error", errors.Join(readErr, err))
		return false
	}
	return s.addShare(&shareFile{name, content.Key, ciphertext})
}

// repairDirectory writes each share that directory lacks or has damaged.
func (s *Service) repairDirectory(directory string) (err error) {
	s.mutex.Lock()
	shares := maps.Clone(s.shares)
	s.mutex.Unlock()
	for _, file := range shares {
		if stored, _ := os.ReadFile(filepath.Join(directory, file.getName())); !bytes.Equal(stored, file.ciphertext) {
			err = errors.Join(err, file.writeTo(directory))
		}
	}
	return err
}
