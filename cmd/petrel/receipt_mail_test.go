package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func wrapLines(text string, width int, prefix, lineBreak string) (wrapped string) {
	for line := range strings.Lines(text) {
		var parts []string
		for part := range slices.Chunk([]rune(line), width) {
			parts = append(parts, prefix+string(part))
		}
		wrapped += strings.Join(parts, lineBreak)
	}
	return wrapped
}

func TestReceiptsThatMailWrappedOrQuotedVerify(t *testing.T) {
	cluster, s := startMockNetwork(t)
	receipts := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 12))
	cluster.PublishRound()
	indented, _ := json.MarshalIndent(receipts[10], "", "  ")
	text := formatJSONLine(receipts[11]) + string(indented) + "\n"
	for _, width := range []int{1, 72, 9999} {
		for _, prefix := range []string{"", "> ", "> > ", " >>"} {
			for _, lineBreak := range []string{"\n", " \r\n", "=\r\n"} {
				s.runCommand(wrapLines(text, width, prefix, lineBreak), "receipt verify").expectExit(0, "2 valid, 0 invalid")
			}
		}
	}
	quoted := wrapLines(text, 72, "> ", "\n")
	s.runCommand(strings.NewReplacer(`":`, "”:", `"`, "“", " ", "\u00a0").Replace(quoted), "verify --round 1 --receipts -").expectExit(0, "honoured: 2 of 2")
	s.runCommand(strings.Replace(quoted, `"index": 10`, `"index": 9`, 1), "receipt verify").expectExit(exitFailure, "1 valid, 1 invalid")
	s.runCommand("You wrote:\n"+quoted, "receipt verify").expectExit(exitUsage, "line 1", "a mail's greeting or signature")
	s.runCommand("> {\n> \"round\": 1,\n> index: 2}", "receipt verify").expectExit(exitUsage, "line 3: invalid character 'i'")
}
