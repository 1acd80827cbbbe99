package textfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"
)

// ErrNotAnObject marks other text between the objects of ReadJSONObjects.
var ErrNotAnObject = errors.New("expected a JSON object")

// ReadJSONObjects calls handleObject with the text of each JSON object in source and
// the number of its first line. The objects may have any layout, and may follow each
// other or be the elements of arrays. text is valid only during the call. The marks
// that UnwrapMailedJSON removes are skipped between objects, and kept inside them.
//
// It only finds where each object ends, so that callers can parse them on all cores
// with UnmarshalJSON. A json.Decoder would parse all of the input on one.
func ReadJSONObjects(source io.Reader, maxObjectSize int, handleObject func(lineNumber int, text []byte) error) error {
	splitter := objectSplitter{lineNumber: 1}
	scanner := bufio.NewScanner(NewReader(source))
	scanner.Buffer(make([]byte, min(maxObjectSize, 1<<20)), maxObjectSize)
	scanner.Split(splitter.splitObject)
	for scanner.Scan() {
		if err := handleObject(splitter.lineNumber, scanner.Bytes()); err != nil {
			return err
		}
		splitter.lineNumber += bytes.Count(scanner.Bytes(), []byte("\n"))
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: the JSON object is truncated, or larger than the limit of %d bytes", splitter.lineNumber, maxObjectSize)
	} else if scanner.Err() != nil {
		return fmt.Errorf("line %d: %w", splitter.lineNumber, scanner.Err())
	}
	return nil
}

// objectSplitter is the state of ReadJSONObjects between reads.
type objectSplitter struct {
	lineNumber, arrayDepth int
	// The state within the current object, of which scannedSize bytes are scanned.
	scannedSize, objectDepth int
	isInString               bool
}

// splitObject is a bufio.SplitFunc.
func (s *objectSplitter) splitObject(data []byte, isAtEOF bool) (advance int, object []byte, err error) {
	for advance < len(data) && data[advance] != '{' {
		if !isAtEOF && !utf8.FullRune(data[advance:]) {
			return advance, nil, nil
		}
		character, size := utf8.DecodeRune(data[advance:])
		switch {
		case character == '\n':
			s.lineNumber++
		case character == '[':
			s.arrayDepth++
		case character == ']' && s.arrayDepth > 0:
			s.arrayDepth--
		case character != ',' && character != '>' && character != '=' && !isSpace(character):
			return 0, nil, cmp.Or(checkText(data), fmt.Errorf("invalid character %s, %w", QuoteCharacter(data, advance), ErrNotAnObject))
		}
		advance += size
	}
	if size := s.scanObject(data[advance:]); size > 0 {
		return advance + size, data[advance:][:size], checkText(data[advance:][:size])
	} else if isAtEOF && (advance < len(data) || s.arrayDepth > 0) {
		return 0, nil, errors.New("the JSON text is truncated")
	}
	return advance, nil, nil
}

// scanObject returns the size of the object at the start of data, or 0 if it continues.
func (s *objectSplitter) scanObject(data []byte) int {
	const maxRunSize = 256 // Keeps the time linear in a string of many escapes.
	index := s.scannedSize
	for ; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			s.isInString = !s.isInString
		case character == '\\':
			index++
		case s.isInString: // Most of a receipt is in long strings, which IndexByte crosses faster than this loop.
			run, _, _ := bytes.Cut(data[index:min(index+maxRunSize, len(data))], []byte(`"`))
			run, _, _ = bytes.Cut(run, []byte(`\`))
			index += len(run) - 1
		case character == '{':
			s.objectDepth++
		case character == '}':
			if s.objectDepth--; s.objectDepth == 0 {
				s.scannedSize = 0
				return index + 1
			}
		}
	}
	s.scannedSize = index
	return 0
}
