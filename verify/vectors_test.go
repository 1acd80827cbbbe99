package verify_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/fstest"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// transcriptInput is a directory: the files of the case Base, if any, without
// Removed and with Files.
type transcriptInput struct {
	Base    string            `json:"base,omitempty"`
	Removed []string          `json:"removed,omitempty"`
	Files   map[string][]byte `json:"files"`
}

type transcriptResult struct {
	HeaderHash protocol.Hash `json:"header_hash,omitzero"`
	Class      verify.Class  `json:"class,omitempty"`
	Position   int           `json:"position,omitempty"`
	Operator   int           `json:"operator,omitempty"`
}

type transcriptVectors = vectorfile.File[transcriptInput, transcriptResult]

func TestTranscriptVectors(t *testing.T) {
	vectorfile.RunCases(t, "transcripts.json", addTranscriptCases, evaluateTranscript)
}

// No prover for format 1 exists any more, so these files are only read.
func TestFormat1Vectors(t *testing.T) {
	vectorfile.RunStoredCases(t, "format-1/transcripts.json", evaluateTranscript)
	vectorfile.RunStoredCases(t, "format-1/upgrade.json", evaluateTranscript)
	vectorfile.RunStoredCases(t, "format-1/evidence.json", evaluateEvidence)
}

// Release 0.2.0 wrote these files.
func TestRelease020Vectors(t *testing.T) {
	for _, name := range []string{"operators", "reserve", "activation"} {
		vectorfile.RunStoredCases(t, "release-0.2.0/"+name+".json", evaluateTranscript)
	}
}

func buildCaseDirectory(file *transcriptVectors, input transcriptInput) fstest.MapFS {
	directory := fstest.MapFS{}
	if input.Base != "" {
		directory = newDirectory(file.GetInput(input.Base).Files)
	}
	maps.DeleteFunc(directory, func(name string, _ *fstest.MapFile) bool { return slices.Contains(input.Removed, name) })
	maps.Copy(directory, newDirectory(input.Files))
	return directory
}

func evaluateTranscript(file *transcriptVectors, input transcriptInput) (transcriptResult, error) {
	directory := buildCaseDirectory(file, input)
	report, err := verify.Transcript(context.Background(), file.Network, directory)
	if difference := compareDividedChecks(file.Network, directory, report, err); difference != nil {
		return transcriptResult{}, difference
	}
	if failure, isFailure := errors.AsType[*verify.Failure](err); isFailure {
		return transcriptResult{Class: failure.Class, Position: failure.Position, Operator: failure.Operator}, err
	} else if err != nil {
		return transcriptResult{}, err
	}
	return transcriptResult{HeaderHash: report.Header.HeaderHash}, nil
}

func newDirectory(files map[string][]byte) fstest.MapFS {
	directory := fstest.MapFS{}
	for name, content := range files {
		directory[name] = &fstest.MapFile{Data: content}
	}
	return directory
}

// transcriptCases builds invalid transcripts from a valid one. It holds every
// key, so a case can break one rule and keep all signatures and hashes valid.
type transcriptCases struct {
	network *testnet.Network
	file    *transcriptVectors
	// base is round 2, with three inputs. previous is round 1, and empty round 3.
	previous, base, empty *testnet.Transcript
	baseName              string
	otherRun              *testnet.Transcript // base with other shuffles.
}

func addTranscriptCases(network *testnet.Network, file *transcriptVectors) {
	c := &transcriptCases{network: network, file: file, baseName: "two labels, a replayed input and an earlier amendment"}
	c.addValidCases()
	c.addManifestCases()
	c.addFileCases()
	c.addHeaderCases()
	c.addDecisionCases()
	c.addConfigurationCases()
	c.addBatchCases()
	c.addInputSetCases()
	c.addSubmissionCases()
	c.addAmendedCases()
	c.addMarkerCases()
	c.addChainCases()
	c.addProofRecordCases()
	c.addTilingCases()
	c.addShareRecordCases()
	c.addMixFileCases()
	c.addShuffleProofCases()
	c.addCheckShareCases()
	c.addPlaintextCases()
	c.addOutputCases()
}

func (c *transcriptCases) addValidCases() {
	n := c.network
	published := n.NewBatch(1, n.GenerateSubmissions(1, 1))
	c.previous = n.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{published},
		Amendments: []protocol.Amendment{n.ApproveAmendment(protocol.Amendment{MaxRoundSize: 300_000})}})
	late := n.NewChildBatch(published, n.GenerateSubmissions(1, 1))
	current := n.GenerateSubmissions(2, 2)
	c.base = n.NewTranscript(testnet.RoundPlan{Previous: c.previous,
		Batches: []testnet.Batch{late, published, n.NewBatch(2, current), n.NewBatch(3, current[:1])}})
	c.empty = n.NewTranscript(testnet.RoundPlan{Previous: c.base})
	c.otherRun = c.base.Clone()
	c.otherRun.RunCascade(testnet.ListOperators(n.OperatorCount()))
	c.addValidCase("first round", c.previous)
	c.addValidCase(c.baseName, c.base)
	c.addValidCase("empty round", c.empty)

	valid := transcriptResult{HeaderHash: c.base.Header.HeaderHash}
	c.addCase("a quorum of shuffles and other shares", valid, "", func(t *testnet.Transcript) {
		lastOperators := testnet.ListOperators(n.OperatorCount())[n.OperatorCount()-n.Quorum():]
		t.RunCascade(lastOperators)
		t.DecryptChain(lastOperators)
	})
	c.addCase("a later epoch and one slice", valid, "", func(t *testnet.Transcript) {
		t.TruncateChain(0)
		stage, input := t.GetNextStage(1)
		stage.Epoch = 7
		t.AppendShuffle(stage, n.ShuffleList(input))
		completeCascade(t)
	})
	c.addValidCase("more rows than the smallest proof has", mixPayloads(n, testnet.GeneratePayloads(27)))
	c.addDirectoryCase("unlisted file", valid, "", func(directory fstest.MapFS) {
		directory["index.html"] = &fstest.MapFile{Data: []byte("mirror")}
	})
}

func (c *transcriptCases) addValidCase(name string, transcript *testnet.Transcript) {
	c.addWholeCase(name, transcript, transcriptResult{HeaderHash: transcript.Header.HeaderHash}, "")
}

func (c *transcriptCases) addWholeCase(name string, transcript *testnet.Transcript, expected transcriptResult, message string) {
	c.file.AddCase(name, subtractDirectory(transcript.Publish(), nil), expected, message)
}

// addCase adds the base transcript as changed by mutate, with a valid manifest.
func (c *transcriptCases) addCase(name string, expected transcriptResult, message string, mutate func(*testnet.Transcript)) {
	transcript := c.base.Clone()
	mutate(transcript)
	c.addDirectoryCase(name, expected, message, func(directory fstest.MapFS) {
		clear(directory)
		maps.Copy(directory, transcript.Publish())
	})
}

// addDirectoryCase adds the published base transcript as changed by mutate.
func (c *transcriptCases) addDirectoryCase(name string, expected transcriptResult, message string, mutate func(fstest.MapFS)) {
	directory := c.base.Publish()
	mutate(directory)
	input := subtractDirectory(directory, c.base.Publish())
	input.Base = c.baseName
	c.file.AddCase(name, input, expected, message)
}

func subtractDirectory(directory, base fstest.MapFS) transcriptInput {
	input := transcriptInput{Files: map[string][]byte{}}
	for name, file := range directory {
		if base[name] == nil || !bytes.Equal(base[name].Data, file.Data) {
			input.Files[name] = append([]byte{}, file.Data...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(base)) {
		if directory[name] == nil {
			input.Removed = append(input.Removed, name)
		}
	}
	return input
}

// expectFailure returns a failure that names the publisher.
func expectFailure(class verify.Class) transcriptResult {
	return transcriptResult{Class: class, Operator: testnet.Publisher}
}

// expectShuffleFailure returns a failure at position, where the base transcript
// has the operator of the same index.
func expectShuffleFailure(class verify.Class, position int) transcriptResult {
	return transcriptResult{Class: class, Position: position, Operator: position}
}

// flipBit returns a copy of data with the lowest bit at offset inverted.
func flipBit(data []byte, offset int) []byte {
	data = bytes.Clone(data)
	data[offset] ^= 1
	return data
}
