package archive

import "petrel.example/petrel/internal/platform/durable"

// watermarkName is the entry that holds the first round that pruning has not given up. Without it, a
// restart would take every missing transcript past retention for pruned, whether or not it has a copy.
const watermarkName = RoundsName + "/.first-retained"

// loadFirstRetainedRound returns the first round that is within retention, or an earlier one that pruning has yet to check.
func (p *pruner) loadFirstRetainedRound() uint64 {
	firstRound := p.archive.config.PublishedRound - min(p.archive.config.PublishedRound, p.archive.countRetainedRounds()) + 1
	var watermark uint64
	switch {
	case p.archive.config.ShouldPruneLastCopy:
		return firstRound
	case readEnvelope(p.archive.directory.getPath(watermarkName), &watermark) == nil:
		return min(firstRound, max(watermark, 1))
	case readEnvelope(p.archive.directory.getFilePath(1, recordName), new(record)) == nil:
		return firstRound // Releases before 0.4.0 pruned by retention alone, and wrote no watermark.
	}
	return 1
}

// storeWatermark updates the entry, also on a disk that was replaced meanwhile.
func (p *pruner) storeWatermark() error {
	var stored uint64
	watermark := p.archive.inventory.getFirstRetainedRound()
	if readEnvelope(p.archive.directory.getPath(watermarkName), &stored) == nil && stored == watermark {
		return nil
	}
	if err := CheckNetwork(p.archive.config.Directory, p.archive.config.Network.ID); err != nil {
		return err
	}
	return writeEnvelope(p.archive.directory.getPath(watermarkName), watermark, durable.WriteFile)
}
