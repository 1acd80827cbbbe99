package replication

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/service/archive"
)

const (
	// inventoryPath matches PeerPattern.
	inventoryPath  = "/archive/rounds/inventory"
	surveyInterval = time.Second
	surveyTimeout  = 5 * time.Second
	// An inventory that a peer receives is cut off after maxInventoryRanges, which
	// understates the sender's copies and bounds the time to count replicas.
	maxInventoryRanges   = 1024
	maxInventoryEvidence = 768
	maxInventorySize     = 128 * maxInventoryRanges
)

// GetTranscriptStatus counts the copies of the retained transcripts. This operator's
// own are current, and its peers' are about surveyInterval old.
func (s *Service) GetTranscriptStatus() wire.TranscriptStatus {
	copies := s.getReplicaCounts()
	status := copies.status
	status.SoleEvidenceCount = countSoleEvidence(s.config.Archive.ListEvidenceKeys(), copies.survey)
	return status
}

func (s *Service) getReplicaCounts() *replicaCounts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if contents := s.config.Archive.GetContents(); s.replicas == nil || s.countedContents != contents {
		s.replicas, s.countedContents = newReplicaCounts(buildInventory(contents), contents.LatestRound, s.survey, s.config.Network.Quorum()), contents
		status := &s.replicas.status
		status.BackfillCount = max(status.BackfillCount, s.countPendingLists(contents))
		status.MissingCount = max(status.MissingCount, status.BackfillCount)
	}
	return s.replicas
}

// countPendingLists returns the number of rounds whose header, input IDs or outputs may still
// have to be fetched. These outlast the transcript, so no inventory covers them.
func (s *Service) countPendingLists(contents *archive.Contents) uint64 {
	queuedCount := s.listQueue.countRepairable(func(round uint64) bool {
		return round > contents.UnscannedRound && archive.HasRound(contents.MissingRounds, round)
	})
	return min(contents.UnscannedRound+queuedCount, contents.LatestRound)
}

func buildInventory(contents *archive.Contents) inventory {
	own := inventory{FirstRetainedRound: contents.FirstRetainedRound, UnscannedRound: contents.UnscannedRound, IsPermanent: contents.IsPermanent}
	first := min(max(own.FirstRetainedRound, contents.UnscannedRound+1), contents.LatestRound+1)
	for _, held := range extent.NewSet(int64(first), int64(contents.LatestRound+1)).Subtract(contents.MissingRounds) {
		own.Held = append(own.Held, roundRange{uint64(held.Start), uint64(held.End - 1)})
	}
	return own
}

// runSurveys keeps the peers' inventories current until Close.
func (s *Service) runSurveys() {
	retainedCounts := map[int]uint64{}
	for lastRound := s.config.Archive.GetLatestRound(); s.ctx.Err() == nil; {
		next := survey{inventories: s.fetchInventories()}
		next.absentFirstRounds = estimateAbsentRetention(retainedCounts, next.inventories, lastRound)
		// With fewer answers than a quorum, this operator is cut off and cannot count copies.
		if len(next.inventories)+1 >= s.config.Network.Quorum() {
			next.lastRound = lastRound
		}
		s.mutex.Lock()
		s.survey, s.replicas, lastRound = next, nil, s.config.Archive.GetLatestRound()
		s.mutex.Unlock()
		retry.Sleep(s.ctx, surveyInterval)
	}
	// The status is still served after a storage failure, while the peers' copies can vanish.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.survey, s.replicas = survey{}, nil
}

// estimateAbsentRetention updates retainedCounts, the number of rounds that each peer retained at
// its last answer. It returns the first retained round of each such peer that is not in inventories.
func estimateAbsentRetention(retainedCounts map[int]uint64, inventories map[int]inventory, latestRound uint64) (firstRounds []uint64) {
	for peer, report := range inventories {
		if retainedCounts[peer] = latestRound + 1 - min(report.FirstRetainedRound, latestRound+1); report.IsPermanent {
			retainedCounts[peer] = math.MaxUint64
		}
	}
	for peer, retainedCount := range retainedCounts {
		if _, hasAnswered := inventories[peer]; !hasAnswered {
			firstRounds = append(firstRounds, latestRound+1-min(retainedCount, latestRound))
		}
	}
	return firstRounds
}

func (s *Service) getSurvey() survey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.survey
}

// hasInventory reports whether isMatch accepts the answer of any peer.
func (s survey) hasInventory(isMatch func(inventory) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.inventories)), isMatch)
}

// fetchInventories returns the inventory of each peer that answers within surveyTimeout.
func (s *Service) fetchInventories() map[int]inventory {
	ctx, cancel := context.WithTimeout(s.ctx, surveyTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	inventories := make(map[int]inventory)
	for _, peer := range s.config.ListPeers() {
		requests.Go(func() {
			text, err := s.readPath(ctx, peer, inventoryPath, maxInventorySize)
			var report inventory
			if err == nil && json.Unmarshal(text, &report) == nil && len(report.Held) <= maxInventoryRanges && len(report.Evidence) <= maxInventoryEvidence {
				mutex.Lock()
				defer mutex.Unlock()
				inventories[peer] = report
			}
		})
	}
	requests.Wait()
	return inventories
}

func (s *Service) writeInventory(output io.Writer) {
	own := s.getReplicaCounts().own
	own.Held = own.Held[:min(len(own.Held), maxInventoryRanges)]
	own.Evidence = s.config.Archive.ListEvidenceKeys()
	own.Evidence = own.Evidence[:min(len(own.Evidence), maxInventoryEvidence)]
	json.NewEncoder(output).Encode(own) // The peer asks again after a failed write.
}
