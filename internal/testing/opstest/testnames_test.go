package opstest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
)

func TestDocumentedTestsExist(t *testing.T) {
	repository, isDefined := os.DirFS("../../.."), map[string]bool{}
	definitionPattern := regexp.MustCompile(`\nfunc ((?:Test|Fuzz)\w+)`)
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if (path.Base(name) == "node_modules" || name == ".git") && entry.IsDir() {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, name)
		for _, match := range definitionPattern.FindAllStringSubmatch(string(source), -1) {
			isDefined[path.Base(path.Dir(name))+"."+match[1]] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	names := regexp.MustCompile(`\w+\.(Test|Fuzz)\w+`).FindAllString(string(cryptotest.Must(fs.ReadFile(repository, "docs/testing.md"))), -1)
	if len(names) == 0 {
		t.Error("docs/testing.md names no test")
	}
	for _, name := range names {
		if !isDefined[name] {
			t.Errorf("docs/testing.md names %s, which does not exist", name)
		}
	}
}
