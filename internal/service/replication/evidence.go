package replication

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const (
	// evidenceSegment stands for the round in PeerPattern. The name is that of an item, or the hash of a file.
	evidenceSegment = "evidence"
	evidencePath    = "/archive/" + evidenceSegment + "/"
	maxEvidenceSize = 128 << 10
	// minEvidenceRate, in bytes a second, sets the timeout for a file of evidence.
	minEvidenceRate = 1 << 20
	// A malicious operator can sign any amount of evidence against itself, and none is pruned. So files are
	// copied only while all evidence fits maxTotalEvidenceSize, and evidenceReserveFactor times into the free space.
	maxTotalEvidenceSize  = 1 << 30
	evidenceReserveFactor = 16
)

// countSoleEvidence returns the number of ownKeys that no peer has reported.
func countSoleEvidence(ownKeys []archive.EvidenceKey, peers survey) (count uint64) {
	for _, key := range ownKeys {
		if !peers.hasInventory(func(report inventory) bool { return key.IsCoveredBy(report.Evidence) }) {
			count++
		}
	}
	return count
}

// serveEvidence returns an error only before it has written a response.
func (s *Service) serveEvidence(output io.Writer, name string) error {
	for _, item := range s.config.Archive.GetEvidence() {
		if archive.NewEvidenceKey(item).FormatName() == name {
			json.NewEncoder(output).Encode(item) // The peer asks again after a failed write.
			return nil
		}
		for _, hash := range item.Files() {
			if hash.String() != name {
				continue
			}
			file, err := s.config.Archive.OpenEvidenceFile(hash)
			if err == nil {
				io.Copy(output, file) // A short body fails the peer's check.
				file.Close()
			}
			return err
		}
	}
	return fs.ErrNotExist
}

// evidenceBackoff describes the last failed download from one peer.
type evidenceBackoff struct {
	failedAt  time.Time
	delay     time.Duration
	nextIndex int // The item after the failed one, so that a damaged item blocks no other.
}

// runEvidenceDownloads copies the evidence that peers list and the archive lacks, until Close.
// The backoff is by peer, so that a malicious one cannot keep it busy. Forks and lost
// receipts accuse nobody, and have their own call, so that they wait for no file.
func (s *Service) runEvidenceDownloads(hasAccused bool) {
	backoffs := map[int]evidenceBackoff{}
	for {
		if retry.Sleep(s.ctx, surveyInterval) != nil {
			return
		}
		for peer, report := range s.getSurvey().inventories {
			backoff := backoffs[peer]
			for offset := range report.Evidence {
				index := (backoff.nextIndex + offset) % len(report.Evidence)
				key := report.Evidence[index]
				if (key.Operator != 0) != hasAccused || time.Since(backoff.failedAt) < backoff.delay || key.IsCoveredBy(s.config.Archive.ListEvidenceKeys()) {
					continue
				}
				if err := s.adoptEvidence(peer, key); err != nil && s.ctx.Err() == nil {
					s.config.Logger.Warn("cannot copy a peer's evidence yet", "peer", peer, "round", key.Round, "error", err)
					backoffs[peer] = evidenceBackoff{time.Now(), retry.GetNextDelay(backoff.delay, minRetryDelay, maxRetryDelay), index + 1}
					break
				}
			}
		}
	}
}

// adoptEvidence downloads, verifies and stores one item of peer.
func (s *Service) adoptEvidence(peer int, key archive.EvidenceKey) error {
	evidence, err := s.fetchEvidenceRecords(peer, key)
	if err != nil {
		return err
	}
	// Any failure leaves the limit of an unpublished round.
	header, _ := s.config.Archive.ReadStoredHeader(evidence.Round)
	if maxRowCount := max(header.InputCount, s.config.Network.MaxRoundSize); evidence.GetRowCount() > maxRowCount {
		return fmt.Errorf("the item's lists have %d rows, expected at most %d", evidence.GetRowCount(), maxRowCount)
	}
	remainingBytes, err := s.getEvidenceBudget()
	if err != nil {
		return err
	}
	directory, err := s.config.Archive.CreateIncomingDirectory()
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	for _, hash := range evidence.Files() {
		s.WaitUntilIdle()
		size, err := s.downloadEvidenceFile(peer, hash, min(evidence.GetMaxFileSize(), remainingBytes), directory)
		if err != nil {
			return err
		}
		remainingBytes -= size
	}
	s.backfill.verifyMutex.Lock()
	defer s.backfill.verifyMutex.Unlock()
	configuration, configuredRound := s.config.GetConfiguration()
	err = verify.ConfiguredEvidence(s.newVerificationContext(), configuration, configuredRound, evidence.Encode(),
		os.DirFS(directory))
	if err != nil {
		return err
	}
	return s.config.Archive.SaveEvidence(evidence, directory)
}

// fetchEvidenceRecords returns the item of key once it has passed VerifyRecords.
func (s *Service) fetchEvidenceRecords(peer int, key archive.EvidenceKey) (evidence roundrecord.Evidence, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, longRequestTimeout)
	defer cancel()
	text, err := s.readPath(ctx, peer, evidencePath+url.PathEscape(key.FormatName()), maxEvidenceSize)
	if err != nil {
		return evidence, err
	}
	if err := json.Unmarshal(text, &evidence); err != nil {
		return evidence, err
	}
	if archive.NewEvidenceKey(evidence) != key || len(canonical.EncodeJSON(evidence)) > maxEvidenceSize {
		return evidence, fmt.Errorf("%w: the item does not match its name, or exceeds %d bytes", protocol.ErrInvalidEvidence, maxEvidenceSize)
	}
	return evidence, evidence.VerifyRecords(s.config.Network)
}

// getEvidenceBudget returns how many bytes the files of one more item may have.
func (s *Service) getEvidenceBudget() (int64, error) {
	freeBytes, err := s.config.GetFreeEvidenceBytes()
	if err != nil {
		return 0, err
	}
	storedBytes, err := s.config.Archive.MeasureEvidence()
	return max(0, int64(min(maxTotalEvidenceSize, freeBytes/evidenceReserveFactor))-storedBytes), err
}

func (s *Service) downloadEvidenceFile(peer int, hash protocol.Hash, maxSize int64, directory string) (size int64, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, longRequestTimeout+time.Duration(maxSize/minEvidenceRate)*time.Second)
	defer cancel()
	response, err := bulk.OpenPath(ctx, s.config.Client, peer, bulk.CatchUpConnections.First, evidencePath+hash.String())
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body := &io.LimitedReader{R: response.Body, N: maxSize + 1}
	err = durable.WriteStream(filepath.Join(directory, hash.String()), body, 0o644)
	if body.N == 0 {
		return 0, fmt.Errorf("a file of the item exceeds the %d bytes that it may use", maxSize)
	}
	return maxSize + 1 - body.N, err
}
