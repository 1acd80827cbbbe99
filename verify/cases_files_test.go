package verify_test

import (
	"bytes"
	"slices"
	"testing/fstest"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func replaceText(directory fstest.MapFS, name, old, replacement string) {
	directory[name].Data = bytes.Replace(directory[name].Data, []byte(old), []byte(replacement), 1)
}

func (c *transcriptCases) addManifestCases() {
	expected := transcriptResult{Class: verify.ClassManifest}
	addTextCase := func(name, old, replacement, message string) {
		c.addDirectoryCase(name, expected, message, func(directory fstest.MapFS) {
			replaceText(directory, protocol.ManifestFile, old, replacement)
		})
	}
	addSignedCase := func(name string, expected transcriptResult, message string, mutate func(*protocol.Manifest)) {
		c.addDirectoryCase(name, expected, message, func(directory fstest.MapFS) {
			manifest := cryptotest.Must(protocol.ParseManifest(c.network.Network, directory[protocol.ManifestFile].Data))
			mutate(&manifest)
			manifest.Signature = c.network.GetKeys(testnet.Publisher).Sign(manifest.Statement())
			directory[protocol.ManifestFile].Data = manifest.Encode()
		})
	}
	c.addDirectoryCase("manifest missing", expected, "manifest.json does not exist", func(directory fstest.MapFS) {
		delete(directory, protocol.ManifestFile)
	})
	addTextCase("manifest with white space", `{"version"`, `{ "version"`, "not canonical")
	addTextCase("manifest with a repeated member", `"round":2`, `"round":2,"round":2`, `"round" is repeated`)
	addTextCase("manifest with an unknown member", `"round":2`, `"round":2,"note":1`, `unknown field "note"`)
	addTextCase("manifest without its line feed", "\n", "", "not canonical")
	addTextCase("manifest of version 3", `"version":2`, `"version":3`, "unsupported format version 3")
	addTextCase("manifest relabelled as version 1", `"version":2`, `"version":1`, "invalid signature of operator 1")
	addTextCase("manifest attributed to another operator", `"operator":1`, `"operator":2`, "invalid signature of operator 2")
	addSignedCase("manifest with a path as name", expected, "invalid file name", func(m *protocol.Manifest) { m.Files[0].Name = "../batches.bin" })
	addSignedCase("manifest out of order", expected, "not strictly ascending", func(m *protocol.Manifest) { slices.Reverse(m.Files) })
	addSignedCase("manifest with a size above the limit", expected, "out of range", func(m *protocol.Manifest) { m.Files[0].Size = 1<<40 + 1 })
	addSignedCase("manifest of another network", transcriptResult{Class: verify.ClassWrongNetwork}, "is for network", func(m *protocol.Manifest) { m.NetworkID[0]++ })
	addSignedCase("manifest with a huge size", expectFailure(verify.ClassFileContent), "expected 1099511627776", func(m *protocol.Manifest) { m.Files[0].Size = 1 << 40 })
	addSignedCase("manifest of another round", expectFailure(verify.ClassHeader), "the header is for round 2", func(m *protocol.Manifest) { m.Round++ })
}

func (c *transcriptCases) addFileCases() {
	addSignedCase := func(name string, class verify.Class, message string, mutate func(fstest.MapFS)) {
		c.addDirectoryCase(name, expectFailure(class), message, func(directory fstest.MapFS) {
			mutate(directory)
			c.network.SignManifest(directory, c.base.Header.Round)
		})
	}
	for _, name := range []string{protocol.HeaderFile, protocol.OutputsFile, roundrecord.FormatProofFile(2)} {
		addSignedCase(name+" not listed", verify.ClassFileSet, "does not list "+name, func(directory fstest.MapFS) { delete(directory, name) })
	}
	addSignedCase("unexpected file listed", verify.ClassFileSet, "unexpected file extra.bin", func(directory fstest.MapFS) {
		directory["extra.bin"] = &fstest.MapFile{Data: []byte{1}}
	})
	addSignedCase("header with a 0x prefix", verify.ClassFormat, "not canonical", func(directory fstest.MapFS) {
		replaceText(directory, protocol.HeaderFile, `"input_root":"`, `"input_root":"0x`)
	})
	addSignedCase("header with an upper-case member", verify.ClassFormat, `unknown field "Round"`, func(directory fstest.MapFS) {
		replaceText(directory, protocol.HeaderFile, `"round"`, `"Round"`)
	})
	addSignedCase("records with an empty optional list", verify.ClassFormat, "not canonical", func(directory fstest.MapFS) {
		replaceText(directory, protocol.RecordsFile, `"max_round_size"`, `"addresses":[],"max_round_size"`)
	})
	addSignedCase("records of another version than the manifest", verify.ClassFormat, "has version 1, the manifest has 2", func(directory fstest.MapFS) {
		replaceText(directory, protocol.RecordsFile, `"version":2`, `"version":1`)
	})
	c.addDirectoryCase("listed file missing", expectFailure(verify.ClassFileContent), "outputs.bin does not exist", func(directory fstest.MapFS) {
		delete(directory, protocol.OutputsFile)
	})
	addDamageCase := func(name string, expected transcriptResult) {
		c.addDirectoryCase("bit flipped in "+name, expected, name+" has content hash", func(directory fstest.MapFS) {
			directory[name].Data = flipBit(directory[name].Data, 40)
		})
	}
	addDamageCase(protocol.HeaderFile, expectFailure(verify.ClassFileContent))
	addDamageCase(protocol.OutputsFile, expectFailure(verify.ClassFileContent))
	for _, file := range c.listMixFiles(verify.ClassFileContent) {
		addDamageCase(file.name, file.expected)
	}
	addSignedCase("records with an empty mix", verify.ClassFormat, "not canonical", func(directory fstest.MapFS) {
		text := directory[protocol.RecordsFile].Data
		directory[protocol.RecordsFile].Data = append(text[:bytes.Index(text, []byte(`"mix"`))], "\"mix\":{}}\n"...)
	})
	c.addCase("records with a member of version 1", expectFailure(verify.ClassFormat), "a member of another version", func(t *testnet.Transcript) {
		t.TruncateChain(0)
		t.Records.Shares = []roundrecord.ShareV1{{}}
	})
}

type mixFileCase struct {
	name     string
	expected transcriptResult
}

// listMixFiles returns one mix file of each kind, with the failure of class that names its author.
func (c *transcriptCases) listMixFiles(class verify.Class) []mixFileCase {
	a, b := roundrecord.FormatProjectionFiles(2)
	return []mixFileCase{
		{roundrecord.ListFile, expectShuffleFailure(class, c.network.OperatorCount())},
		{a, expectShuffleFailure(class, 2)},
		{b, expectShuffleFailure(class, 2)},
		{roundrecord.FormatProofFile(2), expectShuffleFailure(class, 2)},
		{roundrecord.FormatPlaintextsFile(2), expectFailure(class)},
	}
}
