package textfile

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

// readHexLines returns "LINE:HEX" for each line of two bytes.
func readHexLines(source io.Reader) (lines []string, err error) {
	err = ReadLines(source, 16, func(lineNumber int, line []byte) error {
		var value [2]byte
		if err := DecodeHex(value[:], line); err != nil {
			return err
		}
		lines = append(lines, fmt.Sprintf("%d:%x", lineNumber, value))
		return nil
	})
	return lines, err
}

func TestReadLinesAcceptsSavedForms(t *testing.T) {
	for name, text := range map[string]string{
		"clean":              "ab01\n\ncd02\n",
		"CRLF":               "ab01\r\n\r\ncd02\r\n",
		"CR":                 "ab01\r\rcd02\r",
		"no final newline":   "ab01\n\ncd02",
		"concatenated files": "\uFEFFab01\n\n\uFEFFcd02\n",
		"spaces and case":    " 0xAB01\t\n \n\u00a00XcD02 \n",
		"UTF-16LE":           "\xff\xfe" + strings.Join(strings.Split("ab01\r\n\r\ncd02", ""), "\x00") + "\x00",
		"UTF-16BE":           "\xfe\xff\x00" + strings.Join(strings.Split("ab01\n\ncd02", ""), "\x00"),
	} {
		for _, source := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			if lines, err := readHexLines(source); err != nil || !slices.Equal(lines, []string{"1:ab01", "3:cd02"}) {
				t.Errorf("%s: lines %v, error %v", name, lines, err)
			}
		}
	}
}

func TestReadLinesNamesLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"ab01\n\nab0":                      "line 3: 3 characters, expected 4 hex digits (2 bytes)",
		"ab0g":                             "line 1: invalid character 'g' at position 4, expected 4 hex digits (2 bytes)",
		"ab\u200b01":                       `line 1: invalid character '\u200b' (U+200B) at position 3, expected 4 hex digits (2 bytes)`,
		"a\x00b\x00":                       "line 1: NUL byte in text: expected UTF-8, or UTF-16 with a byte order mark",
		"ab01\n" + strings.Repeat("a", 99): "line 2: longer than the limit of 16 bytes",
	} {
		if _, err := readHexLines(strings.NewReader(text)); fmt.Sprint(err) != expected {
			t.Errorf("%q: error %v, expected %s", text, err, expected)
		}
	}
}

func TestReadFileEnforcesSizeLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "input.txt")
	if err := os.WriteFile(path, []byte("\uFEFF text\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if text, err := ReadFile(path, 7); err != nil || string(text) != "text" {
		t.Errorf("text %q, error %v", text, err)
	}
	if _, err := ReadFile(path, 6); fmt.Sprint(err) != path+": text is larger than the limit of 6 bytes" {
		t.Errorf("error %v", err)
	}
}

func TestDecodeJSONNamesCause(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"count\": 1}\n":      "<nil>",
		"":                      "JSON text is empty or truncated",
		`{"count": 1`:           "JSON text is empty or truncated",
		`{"count": 1} {}`:       "unexpected text after the JSON value",
		`{"counts": 1}`:         `json: unknown field "counts"`,
		`{"Count": 1}`:          `json: unknown field "Count"`,
		`{"count":1,"count":2}`: `JSON field "count" is repeated`,
		`{"count": "1"}`:        `JSON field "count": unexpected string`,
		"{“count”: 1}":          "invalid JSON at line 1: invalid character '“' (U+201C) looking for beginning of object key string",
		"{\x93count":            "invalid JSON at line 1: invalid character 0x93 (not UTF-8) looking for beginning of object key string",
		"{'count': 1}":          `invalid JSON at line 1: invalid character '\'' looking for beginning of object key string`,
		"{\n\"count\": 1,\n}":   "invalid JSON at line 3: invalid character '}' looking for beginning of object key string",
	} {
		var target struct {
			Count int `json:"count"`
		}
		if err := DecodeJSON([]byte(text), &target); fmt.Sprint(err) != expected {
			t.Errorf("%q: error %v, expected %s", text, err, expected)
		}
	}
}

func TestReadJSONObjectsIsIndependentOfReadSize(t *testing.T) {
	for text, expected := range map[string]string{
		"\uFEFF[{\"a\":\n{}},\u00a0\n{}]\n\n{}": "1:{\"a\":\n{}} 3:{} 5:{} <nil>",
		`{"a":"}\"{\\"}{}`:                      `1:{"a":"}\"{\\"} 1:{} <nil>`,
		"{}\n{\"a\":":                           "1:{} line 2: the JSON text is truncated",
		"[{}":                                   "1:{} line 1: the JSON text is truncated",
		"{}\n…":                                 "1:{} line 2: invalid character '…' (U+2026), expected a JSON object",
		"\n{" + strings.Repeat(" ", 99):         "line 2: the JSON object is truncated, or larger than the limit of 32 bytes",
	} {
		for _, source := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			actual := ""
			err := ReadJSONObjects(source, 32, func(lineNumber int, object []byte) error {
				actual += fmt.Sprintf("%d:%s ", lineNumber, object)
				return nil
			})
			if actual += fmt.Sprint(err); actual != expected {
				t.Errorf("%q: result %q, expected %q", text, actual, expected)
			}
		}
	}
}

func FuzzReadLines(f *testing.F) {
	for _, seed := range []string{"0xAB01\r\n\rcd02", "\xff\xfea\x00", "\xef\xbb", `{"a": [1]} `} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		// The input may be refused. Only the lines that reach the callback are checked.
		_ = ReadLines(bytes.NewReader(text), 64, func(_ int, line []byte) error {
			if len(line) == 0 || bytes.ContainsAny(line, "\x00\r\n") {
				t.Errorf("line %q", line)
			}
			var value [2]byte
			if DecodeHex(value[:], line) == nil && !strings.HasSuffix(strings.ToLower(string(line)), hex.EncodeToString(value[:])) {
				t.Errorf("line %q was decoded as %x", line, value)
			}
			var target any
			if DecodeJSON(line, &target) == nil && !json.Valid(line) {
				t.Errorf("line %q was accepted as JSON", line)
			}
			return nil
		})
	})
}
