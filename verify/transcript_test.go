package verify_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/fstest"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// mixPayloads returns round 1 with payloads as its inputs.
func mixPayloads(network *testnet.Network, payloads []protocol.Payload) *testnet.Transcript {
	return network.NewTranscript(testnet.RoundPlan{Batches: createBatches(network, 1, payloads)})
}

func createBatches(network *testnet.Network, label uint64, payloads []protocol.Payload) (batches []testnet.Batch) {
	for submissions := range slices.Chunk(network.EncryptPayloads(label, payloads), 50) {
		if len(batches) == 0 {
			batches = append(batches, network.NewBatch(1, submissions))
		} else {
			batches = append(batches, network.NewChildBatch(batches[len(batches)-1], submissions))
		}
	}
	return batches
}

func writeDirectory(t testing.TB, directory fs.FS) fs.FS {
	path := t.TempDir()
	if err := os.CopyFS(path, directory); err != nil {
		t.Fatal(err)
	}
	return os.DirFS(path)
}

func getFailureClass(err error) verify.Class {
	if failure, isFailure := errors.AsType[*verify.Failure](err); isFailure {
		return failure.Class
	}
	return ""
}

func TestRoundsOfEdgeSizesVerifyFromDisk(t *testing.T) {
	network := testnet.New(3)
	allOnes := protocol.Payload(bytes.Repeat([]byte{0xff}, protocol.PayloadSize))
	for _, rowCount := range []int{0, 1, 2, 7, 127, 129, 577} {
		t.Run(fmt.Sprint(rowCount), func(t *testing.T) {
			payloads := testnet.GeneratePayloads(rowCount)
			copy(payloads, []protocol.Payload{{}, allOnes, {}})
			directory := writeDirectory(t, mixPayloads(network, payloads).Publish())
			report, err := verify.Transcript(t.Context(), network.Network, directory)
			if err != nil {
				t.Fatal(err)
			}
			if report.Header.InputCount != rowCount || (rowCount > 0 && !slices.Equal(report.Shufflers, []int{1, 2, 3})) {
				t.Errorf("report has %d inputs and shufflers %v", report.Header.InputCount, report.Shufflers)
			}
			var expected []byte
			for _, payload := range cryptotest.SortPayloads(payloads) {
				expected = append(expected, payload[:]...)
			}
			if !bytes.Equal(cryptotest.Must(fs.ReadFile(directory, protocol.OutputsFile)), expected) {
				t.Error("the outputs are not the sorted payloads")
			}
		})
	}
}

func TestDamageToAnyFileFails(t *testing.T) {
	network := testnet.New(3)
	directory := mixPayloads(network, testnet.GeneratePayloads(2)).Publish()
	for name, file := range directory {
		original := file.Data
		variants := [][]byte{slices.Concat(original, []byte("\n"))}
		if last := len(original) - 1; last >= 0 {
			variants = append(variants, original[:last], flipBit(original, 0), flipBit(original, last/2), flipBit(original, last))
		}
		expected := verify.ClassFileContent
		if name == protocol.ManifestFile {
			expected = verify.ClassManifest
		}
		for i, variant := range variants {
			file.Data = variant
			if _, err := verify.Transcript(t.Context(), network.Network, directory); getFailureClass(err) != expected {
				t.Errorf("%s, variant %d: error %v, expected class %s", name, i, err, expected)
			}
		}
		file.Data = original
	}
}

func TestSpecialFileIsNotOpened(t *testing.T) {
	network := testnet.New(3)
	directory := mixPayloads(network, nil).Publish()
	directory[protocol.OutputsFile].Mode = fs.ModeNamedPipe
	_, err := verify.Transcript(t.Context(), network.Network, directory)
	const expected = "check file_content failed in round 1, stage outputs, operator 1: missing or damaged file: outputs.bin is not a regular file"
	if err == nil || err.Error() != expected {
		t.Errorf("error %v, expected %s", err, expected)
	}
}

// unreadableDirectory refuses to open one file.
type unreadableDirectory struct {
	fstest.MapFS
	name string
}

func (d unreadableDirectory) Open(name string) (fs.File, error) {
	if name == d.name {
		return nil, fs.ErrPermission
	}
	return d.MapFS.Open(name)
}

func TestReadErrorAndCancellationAreNotVerdicts(t *testing.T) {
	network := testnet.New(3)
	directory := mixPayloads(network, testnet.GeneratePayloads(1)).Publish()
	for name := range directory {
		_, err := verify.Transcript(t.Context(), network.Network, unreadableDirectory{directory, name})
		if !errors.Is(err, fs.ErrPermission) || getFailureClass(err) != "" {
			t.Errorf("%s: error %v, expected fs.ErrPermission without a class", name, err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := verify.Transcript(ctx, network.Network, directory); !errors.Is(err, context.Canceled) || getFailureClass(err) != "" {
		t.Errorf("error %v, expected context.Canceled without a class", err)
	}
}

// FuzzTranscript changes one file and signs the manifest again, as a malicious publisher can.
func FuzzTranscript(f *testing.F) {
	network := testnet.New(3)
	previous := mixPayloads(network, testnet.GeneratePayloads(1))
	transcript := network.NewTranscript(testnet.RoundPlan{Previous: previous, Batches: []testnet.Batch{network.NewBatch(1, network.GenerateSubmissions(2, 2))}})
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(transcript.Publish())), func(name string) bool { return name == protocol.ManifestFile })
	for fileIndex := range names {
		f.Add(uint(fileIndex), uint(71), []byte{1})
	}
	f.Fuzz(func(t *testing.T, fileIndex, offset uint, mask []byte) {
		directory := transcript.Publish()
		file := directory[names[fileIndex%uint(len(names))]]
		original := file.Data
		file.Data = cryptotest.ApplyMask(original, offset, mask)
		network.SignManifest(directory, 2)
		_, err := verify.Transcript(t.Context(), network.Network, directory)
		if isUnchanged := bytes.Equal(file.Data, original); isUnchanged != (err == nil) || isUnchanged != (getFailureClass(err) == "") {
			t.Errorf("file unchanged: %v, error: %v", isUnchanged, err)
		}
	})
}

func TestOutputsOutOfOrderAcrossBlocksFail(t *testing.T) {
	network := testnet.New(3)
	transcript := mixPayloads(network, testnet.GeneratePayloads(513))
	outputs := transcript.Files[protocol.OutputsFile]
	transcript.SetOutputs(slices.Concat(outputs[protocol.PayloadSize:], outputs[:protocol.PayloadSize]))
	if _, err := verify.Transcript(t.Context(), network.Network, transcript.Publish()); getFailureClass(err) != verify.ClassOutputs {
		t.Errorf("error %v, expected class outputs", err)
	}
}

// Every operator signs records for 2^28 rows, whose files hold two.
func TestHugeSignedRowCountCausesNoLargeAllocation(t *testing.T) {
	network := testnet.New(3)
	honest := mixPayloads(network, testnet.GeneratePayloads(2))
	huge := honest.Clone()
	huge.Header.InputCount = protocol.MaxRowCount
	huge.Header = network.SignHeader(huge.Header.Header)
	huge.TruncateChain(0)
	for i, result := range honest.Shuffles {
		stage, _ := huge.GetNextStage(i + 1)
		huge.AppendShuffle(stage, testnet.Shuffle{List: result.List, Prove: func(shuffle.Chain, int, int) testnet.StageProof { return honest.ProveStage(i + 1) }})
	}
	huge.ProveChain()
	checkAllocation := func(name string, expected verify.Class, run func() error) {
		const maxByteCount = 8 << 20
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := run()
		runtime.ReadMemStats(&after)
		if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > maxByteCount || getFailureClass(err) != expected || (err == nil) != (expected == "") {
			t.Errorf("%s: error %v after allocating %d bytes, expected class %q", name, err, byteCount, expected)
		}
	}
	hugeStages := huge.Clone()
	hugeStages.Header = honest.Header
	for expected, directory := range map[verify.Class]fs.FS{verify.ClassInputSet: huge.Publish(), verify.ClassChainLink: hugeStages.Publish()} {
		checkAllocation("transcript", expected, func() error {
			_, err := verify.Transcript(t.Context(), network.Network, directory)
			return err
		})
	}
	mix, stages := huge.Records.Mix, huge.Records.Mix.ListStages()
	for _, evidence := range []roundrecord.Evidence{
		roundrecord.NewBadListEvidence(mix.Stages[1]),
		roundrecord.NewBadShuffleProofEvidence(stages, mix.Proofs[1]),
		roundrecord.NewBadInputProjectionEvidence(stages, mix.Proofs[1]),
		roundrecord.NewBadSliceShareEvidence(stages, huge.SignShare(2, roundrecord.Slice{End: protocol.MaxRowCount}, nil)),
	} {
		directory := fstest.MapFS{}
		for _, hash := range evidence.Files() {
			directory[hash.String()] = &fstest.MapFile{Data: huge.GetFile(hash)}
		}
		checkAllocation(string(evidence.Kind), "", func() error { return verify.Evidence(t.Context(), network.Network, evidence.Encode(), directory) })
	}
}
