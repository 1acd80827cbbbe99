package archive

import "petrel.example/petrel/internal/platform/durable"

// watermarkName is the entry that holds the first round that pruning has not given up. Without it, a
// restart would take every missing transcript past retention for pruned, whether or not it has a copy.
const watermarkName = RoundsName + "/.first-retained"

// loadFirstRetainedRound returns the first round that is within retention, or an earlier one that pruning has yet to check.
func (a *Archive) loadFirstRetainedRound() uint64 {
	firstRound := a.latestRound - min(a.latestRound, a.countRetainedRounds()) + 1
	var watermark uint64
	switch {
	case a.config.ShouldPruneLastCopy:
		return firstRound
	case readEnvelope(a.getPath(watermarkName), &watermark) == nil:
		return min(firstRound, max(watermark, 1))
	case readEnvelope(a.getFilePath(1, recordName), new(record)) == nil:
		return firstRound // Releases before 0.4.0 pruned by retention alone, and wrote no watermark.
	}
	return 1
}

// storeWatermark updates the entry, also on a disk that was replaced meanwhile.
func (a *Archive) storeWatermark() error {
	var stored uint64
	watermark := a.getFirstRetainedRound()
	if readEnvelope(a.getPath(watermarkName), &stored) == nil && stored == watermark {
		return nil
	}
	if err := CheckNetwork(a.config.Directory, a.config.Network.ID); err != nil {
		return err
	}
	return writeEnvelope(a.getPath(watermarkName), watermark, durable.WriteFile)
}
