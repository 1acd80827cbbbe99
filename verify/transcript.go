// Package verify checks Petrel's published results: round transcripts, header
// chains and evidence of misbehaviour. It trusts only the network file, and
// reads only through io/fs. docs/spec.md lists the checks in order.
package verify

import (
	"cmp"
	"context"
	"io/fs"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Report describes a valid transcript.
type Report struct {
	Header protocol.SignedHeader `json:"header"`
	// Publisher is the operator that signed the manifest.
	Publisher int `json:"publisher"`
	// Shufflers are the operators of the chain, in order.
	Shufflers []int `json:"shufflers"`
	// Decrypters are the operators whose decryption shares are in the transcript.
	Decrypters []int `json:"decrypters"`
	// ByteCount is the total size of the files that the manifest lists.
	ByteCount int64 `json:"byte_count"`

	Manifest protocol.Manifest `json:"-"`
	// Configuration includes this round's decision.
	Configuration *protocol.Configuration `json:"-"`
}

// transcriptCheck is the state of one run of Transcript. Each step fills in what
// it has verified.
type transcriptCheck struct {
	network   *protocol.Network
	committee *decrypt.Committee
	files     *fileSet
	sampling  idSampling
	// part is the rows that this machine checks, and extents has the bytes that each range of it reads.
	part    partition.Part
	extents []map[string][]Extent
	// decrypted receives the payloads of the plaintexts.
	decrypted *multisetHash

	manifest      protocol.Manifest
	header        protocol.SignedHeader
	records       roundrecord.TranscriptRecords
	configuration *protocol.Configuration
}

// Transcript checks every byte and every proof of the transcript at the root of
// directory, such as os.DirFS(path), on all cores. For an invalid transcript it
// returns the *Failure of the first check that fails.
//
// The files must implement io.ReaderAt and must not change during the call. A read
// may block until its bytes have been downloaded.
// Files that the manifest does not list are ignored. The caller checks that the
// report's round is the expected one.
func Transcript(ctx context.Context, network *protocol.Network, directory fs.FS) (*Report, error) {
	return newTranscriptCheck(network, directory).checkWhole(ctx)
}

func (c *transcriptCheck) checkWhole(ctx context.Context) (*Report, error) {
	return c.runChecks(func() error {
		c.part = partition.NewWhole(c.header.InputCount)
		c.extents = []map[string][]Extent{c.locateWholeFiles(func(string) bool { return true })}
		return c.checkListsAndRows(ctx, c.checkRows)
	})
}

func newTranscriptCheck(network *protocol.Network, directory fs.FS) *transcriptCheck {
	return &transcriptCheck{network: network, files: newFileSet(directory), sampling: defaultSampling,
		decrypted: newMultisetHash()}
}

// runChecks checks the JSON documents, and then calls checkData.
func (c *transcriptCheck) runChecks(checkData func() error) (*Report, error) {
	defer c.files.closeFiles()
	for _, runStep := range []func() error{
		c.checkManifest,
		c.parseDocuments,
		c.checkHeader,
		c.checkPreviousHeader,
		c.checkDecision,
		c.checkConfiguration,
		c.checkKeys,
		checkData,
	} {
		if err := runStep(); err != nil {
			return nil, err
		}
	}
	return c.buildReport(), nil
}

// checkListsAndRows makes all checks of the data files. checkRows must add the plaintexts to c.decrypted.
func (c *transcriptCheck) checkListsAndRows(ctx context.Context, checkRows func(context.Context) error) error {
	published := &multisetHash{key: c.decrypted.key}
	err := c.checkDataFiles(ctx, c.checkInputSet, checkRows,
		func(ctx context.Context) error { return c.checkOutputs(ctx, published) })
	if err == nil && published.sum != c.decrypted.sum {
		return c.newOutputsFailure()
	}
	return err
}

// checkRows checks the submissions and the mix, for the rows of c.part.
func (c *transcriptCheck) checkRows(ctx context.Context) error {
	checkMix := c.checkMix
	if c.records.Version == 1 {
		checkMix = c.checkCascadeV1
	}
	checks := []func(context.Context) error{c.checkSubmissions}
	// checkSubmissions refuses any other size, so the mix never allocates for rows that do not exist.
	if c.files.opened[protocol.SubmissionsFile].Size() == int64(c.header.InputCount)*protocol.SubmissionSize {
		checks = append(checks, checkMix)
	}
	return runConcurrently(ctx, checks...)
}

// runConcurrently returns what running checks in order would: the error of the first
// that fails. Its failure cancels the later ones, which must tolerate any input meanwhile.
func runConcurrently(ctx context.Context, checks ...func(context.Context) error) error {
	if len(checks) == 0 {
		return nil
	}
	laterCtx, cancelLater := context.WithCancel(ctx)
	defer cancelLater()
	laterResult := make(chan error, 1)
	go func() { laterResult <- runConcurrently(laterCtx, checks[1:]...) }()
	err := checks[0](ctx)
	if err != nil {
		cancelLater()
	}
	return cmp.Or(err, <-laterResult)
}

// locateStage returns the location of data that the transcript's publisher assembled.
func (c *transcriptCheck) locateStage(stage Stage) Location {
	return Location{Round: c.manifest.Round, Stage: stage, Operator: c.manifest.Signature.Operator}
}

func (c *transcriptCheck) locateShuffle(position int) Location {
	return Location{c.manifest.Round, StageShuffle, position, c.records.ListShufflers()[position-1]}
}

func (c *transcriptCheck) locateProof(position int) Location {
	return Location{c.manifest.Round, StageShuffle, position, c.records.Mix.Proofs[position-1].Operator}
}

func (c *transcriptCheck) locateShare(operator int) Location {
	return Location{Round: c.manifest.Round, Stage: StageDecryption, Operator: operator}
}

func (c *transcriptCheck) buildReport() *Report {
	return &Report{Header: c.header, Publisher: c.manifest.Signature.Operator,
		Shufflers: c.records.ListShufflers(), Decrypters: c.records.ListDecrypters(),
		ByteCount: c.manifest.SumFileSizes(), Manifest: c.manifest, Configuration: c.configuration}
}
