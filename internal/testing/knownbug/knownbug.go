// Package knownbug marks the tests of open bugs as expected failures.
package knownbug

import "testing"

// ExpectFailure takes the result of a test's check of the promised behaviour. It fails the test
// if violation is nil, because the bug in journal/bugs/NAME.md then no longer shows.
//
// A test reports a failed set-up through t as usual, and never through violation.
func ExpectFailure(t testing.TB, name string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known bug %s did not show: make this a regular test, and update its journal file and docs/known-issues.md", name)
	}
	t.Logf("expected failure, known bug %s: %v", name, violation)
}
