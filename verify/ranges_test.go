package verify_test

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"testing"
	"testing/fstest"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/pool/pooltest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// verifyInRanges gives the coordinator only the list files of directory. Each of three ranges of unequal size
// reads the copy that getCopy returns for its job.
func verifyInRanges(network *protocol.Network, directory fstest.MapFS, getCopy func(verify.RangeJob) fs.FS) error {
	lists := maps.Clone(directory)
	maps.DeleteFunc(lists, func(name string, _ *fstest.MapFile) bool {
		return name != protocol.ManifestFile && !slices.Contains(verify.ListFiles, name)
	})
	divideRows := func(rowCount int) []int {
		n := partition.GetVectorLength(rowCount)
		return []int{0, max(n/5, 1), max(n/2, 2), n}
	}
	runRanges := func(ctx context.Context, jobs []verify.RangeJob) ([]verify.PayloadSum, error) {
		return pooltest.RunParts(ctx, partition.Partition{RowCount: jobs[0].RowCount, Bounds: jobs[0].Bounds},
			func(ctx context.Context, part partition.Part) (verify.PayloadSum, error) {
				job := jobs[part.Index]
				_, sum, err := verify.TranscriptRange(ctx, network, getCopy(job), job, part.Exchanger)
				return sum, err
			})
	}
	_, err := verify.TranscriptWithWorkers(context.Background(), network, lists, divideRows, runRanges)
	return err
}

// compareDividedChecks returns an error unless passes and ranges agree with the results of verify.Transcript.
func compareDividedChecks(network *protocol.Network, directory fstest.MapFS, report *verify.Report, verdict error) error {
	_, err := verify.TranscriptInPasses(context.Background(), network, directory)
	if (err == nil) != (verdict == nil) || getFailureClass(err) != getFailureClass(verdict) {
		return fmt.Errorf("in passes: error %v, expected %v", err, verdict)
	}
	err = verifyInRanges(network, directory, func(verify.RangeJob) fs.FS { return directory })
	if isExpectedValid := verdict == nil && report.Manifest.Version > 1; (err == nil) != isExpectedValid {
		return fmt.Errorf("in ranges: error %v, expected %v", err, verdict)
	}
	return nil
}

func TestEachRangeHashesItsOwnCopyOfAllThatItReads(t *testing.T) {
	network := testnet.New(3)
	directory := mixPayloads(network, testnet.GeneratePayloads(1201)).Publish()
	if err := verifyInRanges(network.Network, directory, func(verify.RangeJob) fs.FS { return directory }); err != nil {
		t.Fatal(err)
	}
	// The last byte of the last extent of range 1 belongs to a row of range 2, which has the true byte.
	for name, file := range directory {
		isDamaged := false
		err := verifyInRanges(network.Network, directory, func(job verify.RangeJob) fs.FS {
			extents := job.Extents[job.Index][name]
			if job.Index != 1 || len(extents) == 0 {
				return directory
			}
			damaged := maps.Clone(directory)
			damaged[name] = &fstest.MapFile{Data: flipBit(file.Data, int(extents[len(extents)-1].End-1))}
			isDamaged = true
			return damaged
		})
		if isDamaged && err == nil {
			t.Errorf("a false copy of %s in one range was accepted", name)
		} else if !isDamaged && name != protocol.ManifestFile && !slices.Contains(verify.ListFiles, name) {
			t.Errorf("range 1 reads nothing of %s", name)
		}
	}
}
