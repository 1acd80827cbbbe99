package testnet

import (
	"bytes"
	"maps"
	"slices"
	"testing/fstest"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Publisher is the operator that signs the manifest of every Transcript.
const Publisher = 1

// RoundPlan describes the round that NewTranscript runs.
type RoundPlan struct {
	Previous   *Transcript // Nil for round 1.
	Batches    []Batch     // Everything under the decided tips.
	Amendments []protocol.Amendment
	Shufflers  []int // Nil for all operators, in order.
	IsKeyLost  bool
}

// Transcript is a round in memory. A test can change any part and rerun the
// later steps, which sign whatever they are given. To write it to disk, pass
// the result of Publish to os.CopyFS.
type Transcript struct {
	Network       *Network
	Header        protocol.SignedHeader
	Records       roundrecord.TranscriptRecords
	Configuration *protocol.Configuration // Includes this round's decision.
	Batches       []Batch
	// Files holds the binary files. Replace an entry; do not modify it in place.
	Files    map[string][]byte
	Shuffles []Shuffle // One for each stage of Records.Mix.

	mixFiles []protocol.ManifestEntry // The entries of Files that SetMix added.
	contents map[protocol.Hash][]byte // The files given to StoreFile.
}

// NewTranscript runs a round honestly.
func (n *Network) NewTranscript(plan RoundPlan) *Transcript {
	round, configuration := uint64(1), protocol.NewConfiguration(n.Network)
	var previousHeader *protocol.SignedHeader
	var previousInputs []byte
	var previousDecision *roundrecord.Decision
	batches := slices.Clip(plan.Batches)
	if previous := plan.Previous; previous != nil {
		round, configuration = previous.Header.Round+1, previous.Configuration
		previousHeader, previousInputs = &previous.Header, previous.Files[protocol.InputsFile]
		if roundrecord.NeedsPreviousDecision(configuration, round) {
			previousDecision, batches = &previous.Records.Decision, previous.appendCarriedBatches(batches)
		}
	}
	if plan.IsKeyLost {
		configuration = configuration.WithKeys(configuration.Keys().MarkLost(round))
	}
	decision := n.NewDecision(round, findTips(plan.Batches), plan.Amendments...)
	t := &Transcript{
		Network:       n,
		Records:       roundrecord.NewTranscriptRecords(configuration, previousHeader, previousDecision, decision),
		Configuration: roundrecord.AdoptDecision(configuration, decision),
		Files:         map[string][]byte{protocol.PreviousInputsFile: previousInputs},
	}
	t.Header.Header = roundrecord.NewHeader(t.Configuration, round, protocol.Hash{}, 0, roundrecord.EmptyRoot(), roundrecord.EmptyRoot())
	if previousHeader != nil {
		t.Header.Previous = previousHeader.HeaderHash
	}
	if t.Header.IsKeyLost {
		batches = nil
	}
	t.SetBatches(batches)
	t.SetInputs(t.selectInputs())
	if plan.Shufflers == nil {
		plan.Shufflers = ListOperators(n.OperatorCount())
	}
	t.RunCascade(plan.Shufflers)
	return t
}

// appendCarriedBatches appends the batches with the label of t's round that batches lacks.
func (t *Transcript) appendCarriedBatches(batches []Batch) []Batch {
	for _, batch := range t.Batches {
		if batch.Header.Label == t.Header.Round && !slices.ContainsFunc(batches, func(b Batch) bool { return b.Header == batch.Header }) {
			batches = append(batches, batch)
		}
	}
	return batches
}

func findTips(batches []Batch) (tips []roundrecord.Tip) {
	isParent := map[protocol.Hash]bool{}
	for _, batch := range batches {
		isParent[batch.Header.Parent] = true
	}
	for _, batch := range batches {
		if tip := roundrecord.NewTip(batch.Header); !isParent[tip.Hash] {
			tips = append(tips, tip)
		}
	}
	return tips
}

func (t *Transcript) selectInputs() (inputs []*protocol.Submission) {
	var candidates []protocol.SubmissionID
	submissionsByID := map[protocol.SubmissionID]*protocol.Submission{}
	for _, batch := range t.Batches {
		candidates = append(candidates, batch.IDs...)
		for i, id := range batch.IDs {
			submissionsByID[id] = batch.Submissions[i]
		}
	}
	previous := cryptotest.Must(roundrecord.DecodeIDs(t.Files[protocol.PreviousInputsFile]))
	for _, id := range roundrecord.SelectInputSet(t.Configuration, t.Header.Round, candidates, previous) {
		inputs = append(inputs, submissionsByID[id])
	}
	return inputs
}

// Clone returns a copy whose header, records and file table can be changed independently.
func (t *Transcript) Clone() *Transcript {
	clone := *t
	clone.Header = cryptotest.Must(protocol.ParseSignedHeader(t.Header.Encode()))
	clone.Records = cryptotest.Must(roundrecord.ParseTranscriptRecords(t.Records.Encode()))
	clone.Files = maps.Clone(t.Files)
	clone.Shuffles, clone.contents = slices.Clone(t.Shuffles), maps.Clone(t.contents)
	return &clone
}

// SetBatches replaces the batches file. It leaves the decision unchanged.
func (t *Transcript) SetBatches(batches []Batch) {
	var encoded []byte
	for _, batch := range batches {
		encoded = roundrecord.AppendBatchRecord(encoded, batch.Header, batch.IDs)
	}
	t.Batches, t.Files[protocol.BatchesFile] = batches, encoded
}

// GetInputs returns a copy of the submissions of the input set.
func (t *Transcript) GetInputs() []*protocol.Submission {
	return cryptotest.Must(roundrecord.SplitSubmissions(bytes.Clone(t.Files[protocol.SubmissionsFile])))
}

// SetInputs replaces the input files and the header's input count and root.
// RunCascade must follow.
func (t *Transcript) SetInputs(submissions []*protocol.Submission) {
	ids := roundrecord.ComputeIDs(t.Network.ID, submissions)
	t.Files[protocol.InputsFile], t.Files[protocol.SubmissionsFile] = roundrecord.EncodeIDs(ids), roundrecord.JoinSubmissions(submissions)
	t.Header.InputCount, t.Header.InputRoot = len(ids), roundrecord.ComputeIDRoot(ids)
	if t.Records.Key = (protocol.JointKey{}); roundrecord.NeedsJointKey(t.Header.Header) {
		t.Records.Key = t.Network.JointKey
	}
}

// SetOutputs replaces the outputs file and the header's output root, and signs the header.
func (t *Transcript) SetOutputs(outputs []byte) {
	t.Files[protocol.OutputsFile], t.Header.OutputRoot = outputs, roundrecord.ComputeRoot(outputs, protocol.PayloadSize)
	t.Header = t.Network.SignHeader(t.Header.Header)
}

// ProveID returns the proof that id is, or is not, an input of the round.
func (t *Transcript) ProveID(id protocol.SubmissionID) protocol.RoundProof {
	index := cryptotest.Must(roundrecord.NewInputIndex(bytes.NewReader(t.Files[protocol.InputsFile]), t.Header.InputCount))
	leaves, _, err := index.FindLeaves(id)
	return protocol.RoundProof{Header: t.Header, Leaves: cryptotest.Must(leaves, err)}
}

// Publish returns the transcript directory.
func (t *Transcript) Publish() fstest.MapFS {
	directory := fstest.MapFS{
		protocol.HeaderFile:  {Data: t.Header.Encode()},
		protocol.RecordsFile: {Data: t.Records.Encode()},
	}
	for name, content := range t.Files {
		directory[name] = &fstest.MapFile{Data: content}
	}
	t.Network.SignManifest(directory, t.Header.Round)
	return directory
}

// SignManifest sets the manifest of directory to Publisher's list of its other files.
func (n *Network) SignManifest(directory fstest.MapFS, round uint64) {
	delete(directory, protocol.ManifestFile)
	var entries []protocol.ManifestEntry
	for name, file := range directory {
		entries = append(entries, roundrecord.NewManifestEntry(name, file.Data))
	}
	manifest := roundrecord.NewManifest(n.Network, round, entries)
	manifest.Signature = n.GetKeys(Publisher).Sign(manifest.Statement())
	directory[protocol.ManifestFile] = &fstest.MapFile{Data: manifest.Encode()}
}
