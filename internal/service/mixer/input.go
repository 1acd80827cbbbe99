package mixer

import (
	"context"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/platform/parallel"
)

const (
	calibrationRowCount    = 32
	calibrationSampleCount = 4
	// decodesPerHop is the cost of a hop in decodings of its list: decode, re-encrypt, encode.
	decodesPerHop = 3
)

// calibration is the local cost of one hop.
type calibration struct {
	listSize    int64
	computeTime time.Duration
}

func (r *round) openInput(ctx context.Context, job cascade.OpenInput) (cascade.Done, error) {
	ciphertexts, err := r.GetCiphertexts(r.number, job.Root)
	if err != nil {
		return cascade.Done{}, err
	}
	file, err := r.Files.Put(r.number, ciphertexts)
	if err != nil {
		return cascade.Done{}, err
	}
	if err := r.calibrateHop(ciphertexts); err != nil {
		return cascade.Done{}, err
	}
	return cascade.Done{Hash: file.Hash, HopEstimate: r.estimateHop()}, r.prepareShuffler(job.RowCount)
}

// calibrateHop times the decoding of a few rows, so that timeouts fit this
// machine before any hop has been observed. It keeps the fastest sample, because
// the burst of submissions may still be loading the machine.
func (r *round) calibrateHop(ciphertexts []byte) error {
	rowCount := len(ciphertexts) / elgamal.RowSize
	sampleRowCount := min(rowCount, calibrationRowCount)
	var rows group.Matrix
	var durations [calibrationSampleCount]time.Duration
	for i := range durations {
		startedAt := time.Now()
		if err := elgamal.DecodeRows(&rows, 0, ciphertexts[:sampleRowCount*elgamal.RowSize]); err != nil {
			return err
		}
		durations[i] = time.Since(startedAt)
	}
	perRow := slices.Min(durations[:]) / time.Duration(sampleRowCount*parallel.CountWorkers(rowCount))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calibration = calibration{int64(len(ciphertexts)), decodesPerHop * perRow * time.Duration(rowCount)}
	return nil
}

// estimateHop returns the longer of transfer and computation, which overlap.
func (r *round) estimateHop() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	transferTime := time.Duration(r.calibration.listSize*1000/r.Fetcher.GetLinkRate()) * time.Millisecond
	return max(transferTime, r.calibration.computeTime)
}
