package textfile

import (
	"bytes"
	"encoding/pem"
	"fmt"
)

const maxPEMFileSize = 4 << 20

// TrimLines returns text with line feeds as line endings, and without blank lines or
// white space around a line. Parsers of PEM and of similar formats need that.
func TrimLines(text []byte) (trimmed []byte, err error) {
	err = ReadLines(bytes.NewReader(text), len(text), func(_ int, line []byte) error {
		trimmed = append(append(trimmed, line...), '\n')
		return nil
	})
	return trimmed, err
}

// ReadPEMFile returns the file at path in the form that package pem parses. It refuses
// a malformed block, because package pem would skip it.
func ReadPEMFile(path string) ([]byte, error) {
	text, err := ReadFile(path, maxPEMFileSize)
	if err == nil {
		text, err = TrimLines(text)
	}
	if err != nil {
		return nil, err
	}
	const blockStart = "-----BEGIN"
	for index, rest := range bytes.Split(text, []byte(blockStart))[1:] {
		if block, _ := pem.Decode(append([]byte(blockStart), rest...)); block == nil || !bytes.HasSuffix(rest, []byte("\n")) {
			return nil, fmt.Errorf("%s: PEM block %d is malformed: expected a BEGIN line, base64 lines and an END line", path, index+1)
		}
	}
	return text, nil
}
