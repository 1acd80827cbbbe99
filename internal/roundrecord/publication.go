package roundrecord

import (
	"slices"
	"strings"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/protocol"
)

// NewHeader returns the header of round, whose decision c must include.
func NewHeader(c *protocol.Configuration, round uint64, previous protocol.Hash, inputCount int, inputRoot, outputRoot protocol.Hash) protocol.Header {
	return protocol.Header{Version: protocol.FormatVersion, NetworkID: c.Network().ID, Round: round, Previous: previous,
		Configuration: c.Hash(round), InputCount: inputCount, InputRoot: inputRoot, OutputRoot: outputRoot,
		HeaderKeys: c.GetHeaderKeys(round)}
}

// NewSignedHeader returns header with its hash and a sorted copy of signatures.
func NewSignedHeader(header protocol.Header, signatures []protocol.Signature) protocol.SignedHeader {
	signatures = slices.Clone(signatures)
	SortSignatures(signatures)
	return protocol.SignedHeader{Header: header, HeaderHash: header.Hash(), Signatures: signatures}
}

// NewManifestEntry returns the entry of the file name with content.
func NewManifestEntry(name string, content []byte) protocol.ManifestEntry {
	return protocol.ManifestEntry{Name: name, Size: int64(len(content)), Hash: contenthash.Sum(content)}
}

// NewManifest returns an unsigned manifest with a sorted copy of files. The
// caller sets Signature to its signature on Statement.
func NewManifest(network *protocol.Network, round uint64, files []protocol.ManifestEntry) protocol.Manifest {
	files = slices.Clone(files)
	slices.SortFunc(files, func(a, b protocol.ManifestEntry) int { return strings.Compare(a.Name, b.Name) })
	return protocol.Manifest{Version: protocol.TranscriptVersion, NetworkID: network.ID, Round: round, Files: files,
		Rosters: network.ListRosterChangesUpTo(round)}
}
