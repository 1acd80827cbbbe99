package verify

import (
	"context"
	"errors"
	"io/fs"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/protocol"
)

// This file divides the checks of Transcript among machines that trust each other. A coordinator checks the
// ListFiles, and each worker checks one range of the rows. journal/verifier-pool.md has the argument.

// ListFiles are the files that TranscriptWithWorkers reads, beside the manifest.
var ListFiles = []string{protocol.HeaderFile, protocol.RecordsFile,
	protocol.BatchesFile, protocol.PreviousInputsFile, protocol.InputsFile, protocol.OutputsFile}

// Extent is the bytes of a file from the offset Start up to End.
type Extent = extent.Extent

// Exchanger sends messages[k] to range k, and returns the message of each range for step.
type Exchanger interface {
	Exchange(ctx context.Context, step string, messages [][]byte) ([][]byte, error)
}

// RangeJob is the part of one worker in TranscriptWithWorkers.
type RangeJob struct {
	RowCount int
	// Range k has the entries from Bounds[k] up to Bounds[k+1] of each vector of the shuffle proof.
	Bounds []int
	Index  int
	// Extents has, for each range, the bytes that it may read of each file. They are whole chunks of the content hash.
	Extents []map[string][]Extent
	// PayloadKey is the secret key of the PayloadSum.
	PayloadKey [32]byte
}

// RangeRunner calls TranscriptRange concurrently for each of jobs, with the manifest of the caller's transcript.
// It returns all results or the first error.
type RangeRunner func(ctx context.Context, jobs []RangeJob) ([]PayloadSum, error)

// TranscriptWithWorkers is for package client/transcript. It accepts the transcripts of format 2 or later that
// Transcript accepts, but its error need not be the first in order, or a *Failure.
func TranscriptWithWorkers(
	ctx context.Context, network *protocol.Network, directory fs.FS,
	divideRows func(rowCount int) (bounds []int), runRanges RangeRunner,
) (*Report, error) {
	c := newTranscriptCheck(network, directory)
	return c.runChecks(func() error {
		if c.records.Version == 1 {
			return errors.New("a transcript of format 1 has no ranges")
		}
		jobs := c.createJobs(partition.Partition{RowCount: c.header.InputCount, Bounds: divideRows(c.header.InputCount)})
		c.part = partition.NewWhole(c.header.InputCount)
		c.extents = []map[string][]Extent{c.locateWholeFiles(isListFile)}
		return c.checkListsAndRows(ctx, func(ctx context.Context) error {
			sums, err := runRanges(ctx, jobs)
			if err == nil && len(sums) != len(jobs) {
				return errors.New("runRanges returned fewer sums than jobs")
			}
			for _, sum := range sums {
				c.decrypted.addSum(sum)
			}
			return err
		})
	})
}

// TranscriptRange is for package client/transcript. It checks one range, and reads only the job's Extents.
// After an error, the caller must cancel the other ranges.
func TranscriptRange(
	ctx context.Context, network *protocol.Network, directory fs.FS, job RangeJob, exchanger Exchanger,
) (*Report, PayloadSum, error) {
	c := newTranscriptCheck(network, directory)
	c.decrypted.key = job.PayloadKey
	report, err := c.runChecks(func() error {
		ranges := partition.Partition{RowCount: job.RowCount, Bounds: job.Bounds}
		c.part, c.extents = partition.Part{Partition: ranges, Index: job.Index, Exchanger: exchanger}, job.Extents
		return c.checkDataFiles(ctx, c.checkRows)
	})
	return report, c.decrypted.sum, err
}

func (c *transcriptCheck) createJobs(ranges partition.Partition) []RangeJob {
	jobs, extents := make([]RangeJob, ranges.CountRanges()), make([]map[string][]Extent, ranges.CountRanges())
	for index := range jobs {
		extents[index] = c.locateRange(partition.Part{Partition: ranges, Index: index})
		jobs[index] = RangeJob{RowCount: ranges.RowCount, Bounds: ranges.Bounds, Index: index, Extents: extents,
			PayloadKey: c.decrypted.key}
	}
	return jobs
}

// prefixedExchanger lets one job repeat a computation whose steps have fixed names.
type prefixedExchanger struct {
	partition.Exchanger
	prefix string
}

func (e prefixedExchanger) Exchange(ctx context.Context, step string, messages [][]byte) ([][]byte, error) {
	return e.Exchanger.Exchange(ctx, e.prefix+"/"+step, messages)
}
