package wire

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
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
	return JoinLocation(root, MirrorRoundsDirectory, fmt.Sprint(round))
}

// JoinLocation appends names to root, which is a directory or a URL. A URL keeps its query, such as an access token.
func JoinLocation(root string, names ...string) string {
	path, query := SplitLocation(root)
	return strings.Join(append([]string{strings.TrimRight(path, "/")}, names...), "/") + query
}

// SplitLocation separates the query of a URL, with its question mark, and drops its fragment. A path has neither.
func SplitLocation(location string) (path, query string) {
	if !IsURL(location) {
		return location, ""
	}
	location, _, _ = strings.Cut(location, "#")
	path, _, _ = strings.Cut(location, "?")
	return path, location[len(path):]
}

// schemePattern needs two characters, because C:// is a path on Windows.
var schemePattern = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]+)://|^(?i:(https?|s3)):`)

// CheckLocation refuses a location that looks like a URL and is no valid HTTP URL, so that it is not taken for
// a path. Its error omits location, which can hold a password.
func CheckLocation(location string) error {
	match := schemePattern.FindStringSubmatch(strings.TrimSpace(location))
	if match == nil {
		return nil
	} else if scheme := strings.ToLower(match[1] + match[2]); scheme != "http" && scheme != "https" {
		return fmt.Errorf("unsupported scheme %q, expected a directory or an HTTP or HTTPS URL", scheme)
	}
	if parsed, err := url.Parse(location); err != nil || parsed.Hostname() == "" {
		return errors.New("invalid URL, expected http(s)://[USER:PASSWORD@]HOST[:PORT][/PATH][?QUERY], " +
			"with USER and PASSWORD percent-encoded")
	}
	return nil
}

// IsURL reports whether location is an HTTP URL rather than a path.
func IsURL(location string) bool {
	parsed, err := url.Parse(location)
	return err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https")
}
