package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/platform/durable"
)

// Loss is the reason why the data may lack something that the operator signed.
type Loss string

// The values of Loss.
const (
	LossNone     Loss = ""
	LossMissing  Loss = "missing"
	LossDamaged  Loss = "damaged"
	LossCopied   Loss = "copied"
	LossRestored Loss = "restored"
	// LossUnreadable lasts only as long as the read errors do.
	LossUnreadable Loss = "unreadable"
)

// GetLoss returns the loss that Open found, or LossNone. Every later Open
// reports a loss too, until MarkRecovered is called or IsReadableAgain is true.
func (s *Store) GetLoss() Loss { return s.loss }

// MarkRecovered records that the state lost before Open has been recovered from
// peers. After a loss, it must return before a signature leaves the process.
func (s *Store) MarkRecovered() error {
	if s.loss == LossNone {
		return nil
	}
	if s.isRecovered.Store(true); s.IsReplaced() {
		return errReplaced
	}
	if err := s.renameEntry(unreadableName, formatDamagedName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.markCurrent(); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(s.directory, lossName)); err != nil {
		return err
	}
	return durable.SyncDirectory(s.directory)
}

// readLoss returns the loss that the files other than the database show, and the format version.
func (s *Store) readLoss() (loss Loss, version uint32, err error) {
	if loss, version, err = checkIdentity(s.directory); err == nil && loss == LossNone {
		loss, _, err = s.lastUsed.compareDirectory(s.directory)
	}
	if err != nil {
		return LossNone, 0, err
	}
	recorded, err := os.ReadFile(s.getPath(lossName))
	if errors.Is(err, fs.ErrNotExist) {
		return loss, version, nil
	}
	return parseLoss(recorded), version, err
}

func (s *Store) recordLoss(loss Loss) error {
	s.loss = loss
	return durable.WriteFile(filepath.Join(s.directory, lossName), []byte(loss), 0o600)
}

func parseLoss(recorded []byte) Loss {
	if loss := Loss(recorded); loss == LossMissing || loss == LossRestored {
		return loss
	}
	return LossDamaged
}
