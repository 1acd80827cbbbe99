package roundrecord

import (
	"fmt"
	"regexp"
	"slices"

	"petrel.example/petrel/protocol"
)

// requiredFileNames are in the manifest of every transcript.
var requiredFileNames = []string{
	protocol.HeaderFile, protocol.RecordsFile, protocol.BatchesFile, protocol.InputsFile,
	protocol.OutputsFile, protocol.PreviousInputsFile, protocol.SubmissionsFile,
}

// mixFileNamePattern matches the names of the other files, in both formats.
var mixFileNamePattern = regexp.MustCompile(`^(list|(proof|plaintexts|share)-\d+|projection-\d+-[ab]|shuffle-\d+-(list|proof))\.bin$`)

// IsTranscriptFileName reports whether the manifest of a valid transcript can list name.
func IsTranscriptFileName(name string) bool {
	return slices.Contains(requiredFileNames, name) || mixFileNamePattern.MatchString(name)
}

// CheckFileNames refuses a manifest whose names show, without the records, that its transcript is invalid.
func CheckFileNames(manifest protocol.Manifest) error {
	for _, name := range requiredFileNames {
		if _, isListed := manifest.FindFile(name); !isListed {
			return fmt.Errorf("the manifest does not list %s", name)
		}
	}
	for _, file := range manifest.Files {
		if !IsTranscriptFileName(file.Name) {
			return fmt.Errorf("the manifest lists the unexpected file %s", file.Name)
		}
	}
	return nil
}
