package main

// This file checks the mix files of a format 2 transcript, as far as that needs no group arithmetic.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	transcriptVersion = 2
	commonFileCount   = 7 // Listed by the manifest of every round.
	contentChunkSize  = 184320
	plaintextRowSize  = 9 * pointSize
	embeddedBlockSize = 29
)

// transcriptFiles holds the content of each file that a manifest lists.
type transcriptFiles map[string][]byte

// hashContent is the specification's ContentHash.
func hashContent(data []byte) hash {
	message := binary.BigEndian.AppendUint64([]byte("petrel/v1/content"), uint64(len(data)))
	for chunk := range slices.Chunk(data, contentChunkSize) {
		digest := sha256.Sum256(chunk)
		message = append(message, digest[:]...)
	}
	return sha256.Sum256(message)
}

// verifyMixFiles requires exactly the files that records name, and plaintext points that embed the outputs of h.
func (files transcriptFiles) verifyMixFiles(records transcriptRecords, h header) error {
	mix, expectedHashes := records.Mix, map[string]hash{}
	for _, record := range mix.Stages {
		expectedHashes["list.bin"] = record.Stage.OutputList
	}
	for index, record := range mix.Proofs {
		expectedHashes[fmt.Sprintf("proof-%d.bin", index+1)] = record.Proof
		if index+1 < len(mix.Proofs) {
			expectedHashes[fmt.Sprintf("projection-%d-a.bin", index+1)] = record.Output.A
			expectedHashes[fmt.Sprintf("projection-%d-b.bin", index+1)] = record.Output.B
		}
	}
	var payloads [][]byte
	for index, record := range mix.Slices {
		name := fmt.Sprintf("plaintexts-%d.bin", index+1)
		expectedHashes[name] = record.Plaintexts
		for rows := files[name]; len(rows) >= plaintextRowSize; rows = rows[plaintextRowSize:] {
			var payload []byte
			for point := range slices.Chunk(rows[:plaintextRowSize], pointSize) {
				payload = append(payload, point[1:][:embeddedBlockSize]...)
			}
			payloads = append(payloads, payload[:payloadSize])
		}
	}
	if len(files) != commonFileCount+len(expectedHashes) {
		return fmt.Errorf("%d files, expected %d", len(files), commonFileCount+len(expectedHashes))
	}
	for name, expected := range expectedHashes {
		if actual := hashContent(files[name]); actual != expected {
			return fmt.Errorf("%s has the hash %x, expected %x", name, actual, expected)
		}
	}
	slices.SortFunc(payloads, bytes.Compare)
	var leafHashes []hash
	for _, payload := range payloads {
		leafHashes = append(leafHashes, hashLeaf(payload))
	}
	if computeRoot(leafHashes) != h.OutputRoot {
		return errors.New("the payloads in the plaintext files do not have the header's output_root")
	}
	return nil
}

// countRepeatedPoints counts, by 64 bits of each, the points that occur again among the submitted ciphertexts, the
// projections and the last list. A repeat would link two rows.
func (files transcriptFiles) countRepeatedPoints() int {
	var fingerprints []uint64
	addPoints := func(points []byte) {
		for ; len(points) >= pointSize; points = points[pointSize:] {
			fingerprints = append(fingerprints, binary.BigEndian.Uint64(points[8:]))
		}
	}
	for data := files["submissions.bin"]; len(data) >= submissionSize; data = data[submissionSize:] {
		addPoints(data[ciphertextOffset:][:ciphertextSize])
	}
	for name, data := range files {
		if name == "list.bin" || strings.HasPrefix(name, "projection-") {
			addPoints(data)
		}
	}
	slices.Sort(fingerprints)
	return len(fingerprints) - len(slices.Compact(fingerprints))
}
