package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"petrel.example/petrel/internal/platform/durable"
)

// setAsideUnusableDatabase reports a loss unless the database is complete, and then frees its name.
func (s *Store) setAsideUnusableDatabase() error {
	path := s.getPath(databaseName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return s.recordLoss(LossMissing)
	}
	switch err := verifyDatabase(s.filesystem, path); {
	case isUnreadable(err):
		s.loss = LossUnreadable
		slog.Error("database is unreadable, and will be recovered from peers unless it becomes readable first", "cause", err.Error())
		return s.renameEntry(databaseName, unreadableName)
	case isDamage(err):
		return s.quarantineDatabase(err)
	default:
		return err
	}
}

// quarantineDatabase records the loss and then renames the database. In
// the opposite order, a crash could leave an empty database that looks intact.
func (s *Store) quarantineDatabase(cause error) error {
	if err := s.recordLoss(LossDamaged); err != nil {
		return err
	}
	name := formatDamagedName()
	slog.Error("database is damaged and will be recovered from peers", "cause", cause.Error(), "moved_to", s.getPath(name))
	return s.renameEntry(databaseName, name)
}

func formatDamagedName() string {
	return "damaged-" + time.Now().UTC().Format("20060102T150405.000000000Z")
}

func (s *Store) renameEntry(oldName, newName string) error {
	if err := os.Rename(s.getPath(oldName), s.getPath(newName)); err != nil {
		return err
	}
	return durable.SyncDirectory(s.directory)
}

// reinstateUnreadableDatabase gives a database that had read errors its name back.
func (s *Store) reinstateUnreadableDatabase() error {
	if _, err := os.Stat(s.getPath(unreadableName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := os.RemoveAll(s.getPath(databaseName)); err != nil {
		return err
	}
	return s.renameEntry(unreadableName, databaseName)
}

// IsReadableAgain reports whether the read errors behind LossUnreadable have ended
// before MarkRecovered. The next Open then finds the data as it was.
func (s *Store) IsReadableAgain() bool {
	if s.loss != LossUnreadable || s.isRecovered.Load() {
		return false
	}
	if _, _, err := s.readLoss(); err != nil {
		return false
	}
	_, err := os.Stat(s.getPath(unreadableName))
	return errors.Is(err, fs.ErrNotExist) || verifyDatabase(s.filesystem, s.getPath(unreadableName)) == nil
}
