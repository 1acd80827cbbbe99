package wire

import (
	"fmt"
	"net/url"
	"strings"
)

// The entries of a mirror's directory.
const (
	MirrorNetworkFile        = "network.json"
	MirrorLatestHeaderFile   = "latest.json"     // Holds the signed header of the latest mirrored round.
	MirrorAmendmentsFile     = "amendments.json" // Holds the Amendments as of that round.
	MirrorRoundsDirectory    = "rounds"          // Holds one complete, verified transcript for each round.
	MirrorSuccessorDirectory = "successor"       // Holds the mirror of the successor network.
)

// FormatRoundLocation returns the location of a round's transcript in the mirror
// at root, which is a directory or a URL.
func FormatRoundLocation(root string, round uint64) string {
	return fmt.Sprintf("%s/%s/%d", strings.TrimRight(root, "/"), MirrorRoundsDirectory, round)
}

// IsURL reports whether location is an HTTP URL rather than a path.
func IsURL(location string) bool {
	parsed, err := url.Parse(location)
	return err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https")
}
