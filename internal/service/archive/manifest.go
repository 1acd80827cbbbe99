package archive

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// manifestSigner completes transcripts with a manifest.
type manifestSigner struct {
	directory dataDirectory
	network   *protocol.Network
	// signer and findEarlierSigner are as in Config.
	signer            roundrecord.Signer
	findEarlierSigner func(round uint64) roundrecord.Signer
}

// addManifest completes a transcript with the certified header and this operator's manifest.
func (m manifestSigner) addManifest(stored *record) error {
	stored.removeFile(protocol.ManifestFile)
	if err := m.directory.addFile(stored, protocol.HeaderFile, stored.Round.SignedHeader.Encode()); err != nil {
		return err
	}
	manifest := roundrecord.NewManifest(m.network, stored.Round.Round, stored.Files)
	manifest.Version = max(stored.TranscriptVersion, 1)
	if signer := m.findSigner(manifest.Round); signer != nil {
		manifest.Signature = signer.Sign(manifest.Statement())
	} else if err := m.network.ForRound(manifest.Round).Verify(manifest.Statement(), stored.Publisher); err != nil {
		return fmt.Errorf("the publisher's manifest does not list these files: %w", err)
	} else {
		manifest.Signature = stored.Publisher
	}
	return m.directory.addFile(stored, protocol.ManifestFile, manifest.Encode())
}

// findSigner returns nil if this operator is not in the roster of round.
func (m manifestSigner) findSigner(round uint64) roundrecord.Signer {
	if round < m.network.GetFirstLabel() {
		return m.findEarlierSigner(round)
	}
	return m.signer
}

func (m manifestSigner) isOwnManifest(manifest protocol.Manifest) bool {
	signer := m.findSigner(manifest.Round)
	return signer != nil && signer.Sign(manifest.Statement()) == manifest.Signature
}

// setTranscript makes stored list transcript, and completes it with a manifest.
func (m manifestSigner) setTranscript(stored *record, transcript VerifiedTranscript) error {
	stored.Files, stored.TranscriptVersion = slices.Clone(transcript.Files), transcript.Version
	if stored.Round.Shufflers = transcript.Shufflers; m.findSigner(stored.Round.Round) == nil {
		// The manifest covers the header's signatures, which differ between publishers.
		stored.Publisher, stored.Round.Signatures = transcript.Publisher, transcript.HeaderSignatures
	}
	return m.addManifest(stored)
}
