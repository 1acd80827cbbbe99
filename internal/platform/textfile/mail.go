package textfile

import (
	"bytes"
	"regexp"
	"strings"
)

// mailMarkPattern matches the prefix of a quoted line, and the "=" of a soft line break.
var mailMarkPattern = regexp.MustCompile(`(?m)^([ \t]*>)+|=\r?$`)

var mailCharacterReplacer = strings.NewReplacer("“", `"`, "”", `"`, "„", `"`, "\u00a0", " ")

// UnwrapMailedJSON undoes what mail programs do to JSON text: reply prefixes, typographic
// quotation marks, and line breaks inside strings and numbers. It drops the spaces around a
// line break, and moves the break to the end of its token, so that errors keep their line numbers.
func UnwrapMailedJSON(text []byte) []byte {
	unwrapped, isInString, isEscaped, pendingBreakCount := make([]byte, 0, len(text)), false, false, 0
	flushBreaks := func() {
		unwrapped, pendingBreakCount = append(unwrapped, bytes.Repeat([]byte("\n"), pendingBreakCount)...), 0
	}
	const punctuation = `{}[],:"`
	isAfterPunctuation := true
	for line := range strings.Lines(mailCharacterReplacer.Replace(string(mailMarkPattern.ReplaceAll(text, nil)))) {
		for _, character := range []byte(strings.TrimSpace(line)) {
			isPunctuation := strings.IndexByte(punctuation, character) >= 0
			if !isInString && (isPunctuation || isAfterPunctuation) {
				flushBreaks()
			}
			if character == '"' && !isEscaped {
				isInString = !isInString
			}
			unwrapped, isEscaped, isAfterPunctuation = append(unwrapped, character), character == '\\' && !isEscaped, isPunctuation
		}
		pendingBreakCount++
	}
	return unwrapped
}
