package canonical

import (
	"errors"
	"fmt"
)

// Package protocol exports these two errors.
var (
	ErrMalformed          = errors.New("malformed")
	ErrUnsupportedVersion = errors.New("unsupported format version")
)

// NewMalformedError returns an ErrMalformed whose message continues with format.
func NewMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w %w", ErrMalformed, fmt.Errorf(format, arguments...))
}

// CheckVersion returns an ErrUnsupportedVersion unless version is from 1 to latestVersion.
func CheckVersion(version, latestVersion int) error {
	if version < 1 || version > latestVersion {
		return fmt.Errorf("%w %d, expected %d", ErrUnsupportedVersion, version, latestVersion)
	}
	return nil
}
