// Package buildinfo reports which build of Petrel is running. The Makefile and
// scripts/release set its variables with -ldflags -X.
package buildinfo

import (
	"cmp"
	"runtime/debug"
)

var version = "0.5.0"

var commit string

// GetVersion returns the release version.
func GetVersion() string { return version }

// GetCommit returns the commit that the binary was built from, or "unknown" if
// it was built outside a repository.
func GetCommit() string { return cmp.Or(commit, getBuildSetting("vcs.revision"), "unknown") }

func getBuildSetting(key string) string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == key {
				return setting.Value
			}
		}
	}
	return ""
}
