package knownbug

import (
	"errors"
	"testing"
)

type recordingTest struct {
	testing.TB
	hasFailed bool
}

func (r *recordingTest) Fatalf(string, ...any) { r.hasFailed = true }

func TestOnlyTheExpectedErrorPasses(t *testing.T) {
	for violation, shouldPass := range map[error]bool{
		errors.New("round 1 is late"): true, errors.New("round 1 has forked"): false, nil: false,
	} {
		test := &recordingTest{TB: t}
		ExpectFailure(test, "example", "is late", violation)
		if test.hasFailed == shouldPass {
			t.Errorf("violation %v: hasFailed is %t", violation, test.hasFailed)
		}
	}
}
