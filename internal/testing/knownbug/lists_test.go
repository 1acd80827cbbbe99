package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markerPattern = regexp.MustCompile(`knownbug\.ExpectFailure\([\w.]+,\s*"([a-z0-9-]+)"`)
	linkPattern   = regexp.MustCompile(`\(\.\./journal/bugs/([a-z0-9-]+)\.md\)`)
)

func findNames(pattern *regexp.Regexp, text string) (names []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func TestEveryOpenBugHasATestAndAKnownIssue(t *testing.T) {
	var tested, open, listed, accepted, listedLimits []string
	repository := os.DirFS("../../..")
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == "node_modules" || name == ".git") {
			return fs.SkipDir
		} else if err != nil || !slices.Contains([]string{".go", ".js", ".md"}, path.Ext(name)) {
			return err
		}
		content, err := fs.ReadFile(repository, name)
		text := string(content)
		switch bug, isBug := strings.CutPrefix(strings.TrimSuffix(name, ".md"), "journal/bugs/"); {
		case isBug && strings.Contains(text, "\nStatus: open\n"):
			open = append(open, bug)
		case isBug && strings.Contains(text, "\nStatus: accepted\n"):
			accepted = append(accepted, bug)
		case isBug && !strings.Contains(text, "\nStatus: fixed\n"):
			t.Errorf(`%s: expected a line "Status: " with fixed, open or accepted`, name)
		case name == "docs/known-issues.md":
			issues, limits, _ := strings.Cut(text, "\n## Accepted limits\n")
			listed, listedLimits = findNames(linkPattern, issues), findNames(linkPattern, limits)
		case path.Ext(name) != ".md":
			tested = append(tested, findNames(markerPattern, text)...)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(slices.Sorted(slices.Values(accepted)), slices.Sorted(slices.Values(listedLimits))) {
		t.Errorf("the journal accepts %v, and docs/known-issues.md lists the limits %v", accepted, listedLimits)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(tested, open, listed)))) {
		isTested, isOpen, isListed := slices.Contains(tested, name), slices.Contains(open, name), slices.Contains(listed, name)
		if !isTested || !isOpen || !isListed {
			t.Errorf("%s: has an expected failure: %t; is open in the journal: %t; is in docs/known-issues.md: %t", name, isTested, isOpen, isListed)
		}
	}
}
