// Package doctest checks the references between the pages of the manual, the journal and the code.
package doctest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
)

var (
	repository         = os.DirFS("../../..")
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^():#\s]*)(?:#([^()\s]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	testNamePattern    = regexp.MustCompile(`\b(?:Test|Fuzz)[A-Z]\w+`)
)

// readFiles returns the text of each source file whose name has one of suffixes.
func readFiles(t *testing.T, suffixes ...string) map[string]string {
	texts := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() && slices.Contains([]string{".git", "node_modules", "dist"}, entry.Name()) {
			return fs.SkipDir
		} else if slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
			texts[name] = string(cryptotest.Must(fs.ReadFile(repository, name)))
		}
		return nil
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("found %d files with the suffixes %v, and error %v", len(texts), suffixes, err)
	}
	return texts
}

// listAnchors returns the fragments that GitHub gives to the headings of a page.
func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(page, ""), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

// A journal entry describes the manual of its time, so only the files that it links to must exist.
func TestLinksResolve(t *testing.T) {
	pages := readFiles(t, ".md")
	for name, page := range pages {
		for _, link := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(page, ""), -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			needsAnchor := anchor != "" && !strings.HasPrefix(name, "journal/")
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, target)
			} else if needsAnchor && !slices.Contains(listAnchors(pages[target]), anchor) {
				t.Errorf("%s links to %s, which has no heading #%s", name, target, anchor)
			}
		}
	}
}

func TestTestsThatTheManualNamesExist(t *testing.T) {
	var sources strings.Builder
	for _, source := range readFiles(t, "_test.go") {
		sources.WriteString(source)
	}
	for name, page := range readFiles(t, ".md") {
		for _, testName := range testNamePattern.FindAllString(page, -1) {
			if strings.HasPrefix(name, "docs/") && !strings.Contains(sources.String(), "\nfunc "+testName+"(") {
				t.Errorf("%s names %s, which does not exist", name, testName)
			}
		}
	}
}
