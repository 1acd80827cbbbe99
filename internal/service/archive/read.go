package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// GetLatestRound returns the last published round, or 0.
func (a *Archive) GetLatestRound() uint64 {
	round, _ := a.inventory.watchLatestRound()
	return round
}

// GetContents returns the same pointer for as long as the contents do not change.
func (a *Archive) GetContents() *Contents { return a.inventory.getContents() }

// WaitForRound returns nil once round is published. It returns ErrUnavailable
// if the archive is closed first.
func (a *Archive) WaitForRound(ctx context.Context, round uint64) error {
	for {
		latestRound, advanced := a.inventory.watchLatestRound()
		if latestRound >= round {
			return nil
		}
		select {
		case <-advanced:
		case <-a.ctx.Done():
			return ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// requestRepair queues round for repair, if it is published, and returns the error for its reader.
func (a *Archive) requestRepair(round uint64) error {
	if round <= a.GetLatestRound() {
		a.inventory.setMissing(round, true)
		a.repairer.QueueRound(round)
	}
	return fmt.Errorf("round %d: %w", round, ErrUnavailable)
}

// ReportDamage queues round for repair after a Checker has found damage in one of its files.
func (a *Archive) ReportDamage(round uint64) { a.requestRepair(round) }

// handleReadError requests a repair of round if err shows that it is no valid copy, and returns the error for its reader.
func (a *Archive) handleReadError(round uint64, err error) error {
	if isDamage(err) || errors.Is(err, errUnusable) {
		return a.requestRepair(round)
	} else if errors.Is(err, ErrUnreachable) {
		return fmt.Errorf("round %d: %w", round, ErrUnreachable) // The cause can name machines of the LAN.
	}
	return err
}

func (a *Archive) readPublishedRecord(round uint64) (*record, error) {
	if round == 0 || round > a.GetLatestRound() {
		return nil, fmt.Errorf("round %d is not published: %w", round, fs.ErrNotExist)
	}
	stored, err := a.records.readRecord(round)
	if err != nil {
		return nil, a.handleReadError(round, err)
	} else if !stored.isCertified() {
		return nil, a.requestRepair(round)
	}
	return stored, nil
}

// GetRound returns a published round. Its shufflers are unknown until the
// transcript is here. The error for an unpublished round is fs.ErrNotExist.
func (a *Archive) GetRound(round uint64) (*wire.Round, error) {
	stored, err := a.readPublishedRecord(round)
	if err != nil {
		return nil, err
	}
	return &stored.Round, nil
}

// OpenList opens protocol.InputsFile or protocol.OutputsFile of a published round.
func (a *Archive) OpenList(round uint64, name string) (*File, error) {
	stored, err := a.readPublishedRecord(round)
	if err != nil {
		return nil, err
	}
	return a.openListedFile(stored, name)
}

// OpenTranscriptFile opens a file of a published round's transcript.
func (a *Archive) OpenTranscriptFile(round uint64, name string) (*File, error) {
	stored, err := a.readPublishedRecord(round)
	switch {
	case err != nil:
		return nil, err
	case a.isExpired(round):
		return nil, fmt.Errorf("round %d: %w", round, ErrPruned)
	case stored.hasFile(protocol.ManifestFile) && !stored.hasFile(name):
		return nil, fmt.Errorf("round %d has no file %.60q: %w", round, name, fs.ErrNotExist)
	}
	file, err := a.openListedFile(stored, name)
	if errors.Is(err, ErrUnavailable) && a.repairer.IsUnobtainable(round) {
		return nil, fmt.Errorf("round %d: %w", round, ErrUnobtainable)
	}
	return file, err
}

// ReadStoredHeader returns the certified header of round, which need not be published yet.
func (a *Archive) ReadStoredHeader(round uint64) (protocol.SignedHeader, error) {
	stored, err := a.records.readRecord(round)
	if err != nil {
		return protocol.SignedHeader{}, err
	} else if !stored.isCertified() {
		return protocol.SignedHeader{}, fmt.Errorf("round %d has no certified header: %w", round, fs.ErrNotExist)
	}
	return stored.Round.SignedHeader, nil
}

// OpenStoredFile opens a file of a round that this operator has written, published or not.
func (a *Archive) OpenStoredFile(round uint64, name string) (*File, error) {
	stored, err := a.records.readRecord(round)
	if err != nil {
		return nil, err
	} else if !stored.hasFile(name) {
		return nil, fmt.Errorf("round %d has no file %.60q: %w", round, name, fs.ErrNotExist)
	}
	return a.openListedFile(stored, name)
}

func (a *Archive) openListedFile(stored *record, name string) (*File, error) {
	entry, isFound := stored.findFile(name)
	if !isFound {
		return nil, a.requestRepair(stored.Round.Round)
	}
	return a.openCheckedFile(stored.Round.Round, entry)
}

func (a *Archive) openCheckedFile(round uint64, entry protocol.ManifestEntry) (*File, error) {
	file, err := a.openStoredFile(round, entry.Name)
	if err != nil {
		return nil, a.handleReadError(round, err)
	}
	cache := &a.chunkHashes
	if _, isObject := file.(*objectFile); isObject {
		cache = &a.objectChunkHashes
	} else if round+recentRoundCount > a.GetLatestRound() {
		cache = &a.recentChunkHashes
	}
	return cache.checkReads(file, entry, func(err error) error { return a.handleReadError(round, err) })
}

// ReadInputIDs returns the input set of a published round.
func (a *Archive) ReadInputIDs(round uint64) ([]protocol.SubmissionID, error) {
	file, err := a.OpenList(round, protocol.InputsFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded := make([]byte, file.Size())
	if _, err := io.ReadFull(file, encoded); err != nil {
		return nil, err
	}
	return roundrecord.DecodeInputIDs(encoded)
}

func (a *Archive) readHeaders(job publish.ReadHeaders) publish.HeadersRead {
	result := publish.HeadersRead{Peer: job.Peer}
	for round := job.FirstRound; round <= job.LastRound; round++ {
		published, err := a.GetRound(round)
		if err != nil {
			break
		}
		result.Headers = append(result.Headers, published.SignedHeader)
	}
	return result
}
