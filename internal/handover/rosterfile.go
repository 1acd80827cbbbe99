package handover

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/gofrs/flock"

	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// rosterFile keeps the roster changes of one network across runs. Processes can share it.
type rosterFile struct{ path string }

// rosterDocument is the content of a rosterFile.
type rosterDocument struct {
	Rosters []protocol.RosterChange `json:"rosters"`
}

// useRosterDirectory adopts the stored roster changes, and stores later ones. A failure goes to Options.OnRetry.
func (t *Tracker) useRosterDirectory() {
	file := rosterFile{filepath.Join(t.options.RosterDirectory, t.network.ID.String()+".json")}
	reportFailure := func(action string, err error) {
		if err != nil {
			t.options.ReportRetry(fmt.Errorf("cannot %s the roster changes in %s: %w", action, file.path, err))
		}
	}
	changes, err := file.readChanges()
	if err == nil {
		err = t.View.AdoptRosters(changes)
	}
	reportFailure("read", err)
	t.View.OnRosterChange = func(network *protocol.Network) error {
		err := file.mergeChanges(network)
		reportFailure("store", err)
		return err
	}
}

func (f rosterFile) readChanges() ([]protocol.RosterChange, error) {
	text, err := textfile.ReadFile(f.path, fetch.MaxAmendmentsSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var document rosterDocument
	err = textfile.DecodeJSON(text, &document)
	return document.Rosters, err
}

// mergeChanges adds the changes that network knows. It replaces a damaged file, but not one with a conflicting chain.
func (f rosterFile) mergeChanges(network *protocol.Network) error {
	if err := durable.MakeDirectory(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	lock := flock.New(f.path + ".lock")
	defer lock.Close()
	if err := lock.Lock(); err != nil {
		return err
	}
	stored, _ := f.readChanges()
	merged, err := network.ExtendRosters(stored)
	if _, isConflict := errors.AsType[*protocol.RosterForkError](err); isConflict {
		return err
	} else if err != nil {
		merged = network
	}
	text, err := json.Marshal(rosterDocument{merged.ListRosterChanges()})
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path, append(text, '\n'), 0o600)
}
