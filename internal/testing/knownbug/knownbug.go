// Package knownbug marks the tests of open bugs as expected failures.
package knownbug

import (
	"strings"
	"testing"
)

// ExpectFailure takes the result of a test's check of the promised behaviour. It fails the test if violation is nil,
// because the bug in journal/bugs/NAME.md then no longer shows, and if violation lacks expectedText, because
// that is another bug.
func ExpectFailure(t testing.TB, name, expectedText string, violation error) {
	t.Helper()
	switch {
	case violation == nil:
		t.Fatalf("known bug %s did not show: make this a regular test, and update its journal file and docs/known-issues.md", name)
	case expectedText == "" || !strings.Contains(violation.Error(), expectedText):
		t.Fatalf("error %q, expected %q from known bug %s", violation, expectedText, name)
	default:
		t.Logf("expected failure, known bug %s: %v", name, violation)
	}
}
