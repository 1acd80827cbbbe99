package main

import "testing"

func TestSubmitNamesTheLinesOfAnEarlierInput(t *testing.T) {
	_, s := startMockNetwork(t)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	first, second := generatePayloadLines(3), generatePayloadLines(1)
	s.runCommand(first+second, "submit KEY").expectExit(0)
	edited := first + generatePayloadLines(1) + "\n" + second
	s.runCommand(edited, "submit KEY").expectExit(exitUsage, "lines 1-3, 6. Nothing was sent")
	s.runCommand(edited, "submit --again KEY").expectExit(0)
}
