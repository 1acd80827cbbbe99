package roundrecord

import (
	"cmp"
	"slices"
	"strings"

	"petrel.example/petrel/protocol"
)

// filePrefixesByFirstUse starts with the files that let a verifier begin, continues with those
// that cost it the most CPU time for each byte, and ends with those that it only hashes.
var filePrefixesByFirstUse = []string{
	protocol.HeaderFile, protocol.RecordsFile, protocol.InputsFile, protocol.SubmissionsFile,
	"proof-", "list", "projection-", "share", "plaintexts-",
	protocol.BatchesFile, protocol.PreviousInputsFile, protocol.OutputsFile, "",
}

// SortFilesByFirstUse returns a transcript's files in the order of download that leaves
// a concurrent verifier the least work after the last byte.
func SortFilesByFirstUse(files []protocol.ManifestEntry) []protocol.ManifestEntry {
	getRank := func(file protocol.ManifestEntry) int {
		return slices.IndexFunc(filePrefixesByFirstUse, func(prefix string) bool { return strings.HasPrefix(file.Name, prefix) })
	}
	return slices.SortedStableFunc(slices.Values(files), func(a, b protocol.ManifestEntry) int { return cmp.Compare(getRank(a), getRank(b)) })
}
