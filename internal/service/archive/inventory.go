package archive

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
)

const (
	// inventoryPath matches PeerPattern.
	inventoryPath  = "/archive/rounds/inventory"
	surveyInterval = time.Second
	surveyTimeout  = 5 * time.Second
	// An inventory that a peer receives is cut off after maxInventoryRanges, which
	// understates the sender's copies and bounds the time that a census takes.
	maxInventoryRanges = 1024
	maxInventorySize   = 128 * maxInventoryRanges
)

// GetTranscriptStatus counts the copies of the retained transcripts. This operator's
// own are current, and its peers' are about surveyInterval old.
func (a *Archive) GetTranscriptStatus() wire.TranscriptStatus { return a.getCensus().status }

func (a *Archive) getCensus() *census {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.census == nil {
		a.census = newCensus(a.buildInventory(), a.latestRound, a.survey, a.config.Network.Quorum())
		status := &a.census.status
		status.BackfillCount = max(status.BackfillCount, a.countPendingLists())
		status.MissingCount = max(status.MissingCount, status.BackfillCount)
	}
	return a.census
}

// countPendingLists returns the number of rounds whose header, input IDs or outputs may still
// have to be fetched. These outlast the transcript, so no inventory covers them. The caller holds the mutex.
func (a *Archive) countPendingLists() uint64 {
	count := a.unscannedRound
	for round := range a.missingRounds {
		if round > a.unscannedRound && a.listQueue.canRepair(round) {
			count++
		}
	}
	return count
}

// buildInventory lists this operator's transcripts. The caller holds the mutex.
func (a *Archive) buildInventory() inventory {
	own := inventory{FirstRetainedRound: a.latestRound - min(a.latestRound, a.countRetainedRounds()) + 1}
	first := max(own.FirstRetainedRound, a.unscannedRound+1)
	for _, missing := range append(slices.Sorted(maps.Keys(a.missingRounds)), a.latestRound+1) {
		if missing > first {
			own.Held = append(own.Held, roundRange{first, missing - 1})
		}
		first = max(first, missing+1)
	}
	return own
}

// setMissing records whether the transcript of a published round is missing or damaged.
func (a *Archive) setMissing(round uint64, isMissing bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.missingRounds[round] == isMissing {
		return
	}
	if a.census = nil; isMissing {
		a.missingRounds[round] = true
	} else {
		delete(a.missingRounds, round)
	}
}

// runSurveys keeps the peers' inventories current until the archive is closed.
func (a *Archive) runSurveys() {
	for lastRound := a.config.PublishedRound; a.ctx.Err() == nil; a.sleep(surveyInterval) {
		next := survey{inventories: a.fetchInventories()}
		// With fewer answers than a quorum, this operator is cut off and cannot count copies.
		if len(next.inventories)+1 >= a.config.Network.Quorum() {
			next.lastRound = lastRound
		}
		a.mutex.Lock()
		a.survey, a.census, lastRound = next, nil, a.latestRound
		a.mutex.Unlock()
	}
}

// fetchInventories returns the inventory of each peer that answers within surveyTimeout.
func (a *Archive) fetchInventories() map[int]inventory {
	ctx, cancel := context.WithTimeout(a.ctx, surveyTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	inventories := make(map[int]inventory)
	for _, peer := range a.config.ListPeers() {
		requests.Go(func() {
			body, err := a.openPeerPath(ctx, peer, inventoryPath)
			if err != nil {
				return
			}
			defer body.Close()
			var report inventory
			if json.NewDecoder(io.LimitReader(body, maxInventorySize)).Decode(&report) == nil && len(report.Held) <= maxInventoryRanges {
				mutex.Lock()
				defer mutex.Unlock()
				inventories[peer] = report
			}
		})
	}
	requests.Wait()
	return inventories
}

func (a *Archive) writeInventory(output io.Writer) {
	own := a.getCensus().own
	own.Held = own.Held[:min(len(own.Held), maxInventoryRanges)]
	json.NewEncoder(output).Encode(own) // The peer asks again after a failed write.
}
