// Package textfile reads text files as editors and shells save them: UTF-8 or
// UTF-16 with a byte order mark, any line ending, blank lines and surrounding spaces.
package textfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode"
	"unicode/utf8"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"petrel.example/petrel/internal/platform/secret"
)

// NewReader returns source as UTF-8 without a byte order mark.
func NewReader(source io.Reader) io.Reader {
	return transform.NewReader(source, unicodeencoding.BOMOverride(transform.Nop))
}

// ReadAll returns the text of source as UTF-8 without surrounding white space,
// except that leading newlines stay, so that a parser reports the right line numbers.
// It fails as soon as the text exceeds maxSize bytes.
func ReadAll(source io.Reader, maxSize int) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(NewReader(source), int64(maxSize)+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxSize {
		return nil, fmt.Errorf("text is larger than the limit of %d bytes", maxSize)
	}
	leadingSize := max(0, bytes.IndexFunc(text, func(r rune) bool { return !isSpace(r) }))
	newlines := bytes.Repeat([]byte("\n"), bytes.Count(text[:leadingSize], []byte("\n")))
	return append(newlines, trimSpace(text)...), checkText(text)
}

// ReadFile is ReadAll for the file at path. Its errors name the path, unless that is key material.
func ReadFile(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, secret.RedactError(err, path)
	}
	defer file.Close()
	text, err := ReadAll(file, maxSize)
	if _, hasPath := errors.AsType[*os.PathError](err); err != nil && !hasPath {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, err
}

// ReadLines calls handleLine with each line of source that is not blank, without
// surrounding white space. Lines are numbered from 1, and line is valid only
// during the call. An error stops the scan and is returned with its line number.
func ReadLines(source io.Reader, maxLineSize int, handleLine func(lineNumber int, line []byte) error) error {
	scanner := bufio.NewScanner(NewReader(source))
	scanner.Buffer(nil, maxLineSize+len("\r\n"))
	scanner.Split(splitLine)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		line := trimSpace(scanner.Bytes())
		err := checkText(line)
		if err == nil && len(line) > 0 {
			err = handleLine(lineNumber, line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: longer than the limit of %d bytes", lineNumber, maxLineSize)
	}
	return scanner.Err()
}

// splitLine is bufio.ScanLines, except that a lone carriage return also ends a line.
func splitLine(data []byte, isAtEOF bool) (advance int, line []byte, err error) {
	const windowSize = 1024 // Keeps the time linear in a file that has only one kind of line ending.
	for start := 0; start < len(data); start += windowSize {
		window, _, hasLineFeed := bytes.Cut(data[start:min(start+windowSize, len(data))], []byte("\n"))
		offset := bytes.IndexByte(window, '\r')
		if end := start + offset; offset >= 0 && end+1 < len(data) && data[end+1] != '\n' {
			return end + 1, data[:end], nil
		} else if hasLineFeed {
			break
		}
	}
	return bufio.ScanLines(data, isAtEOF)
}

func checkText(text []byte) error {
	if bytes.IndexByte(text, 0) >= 0 {
		return errors.New("NUL byte in text: expected UTF-8, or UTF-16 with a byte order mark")
	}
	return nil
}

// isSpace includes the byte order marks that concatenating files leaves.
func isSpace(r rune) bool { return unicode.IsSpace(r) || r == '\uFEFF' }

func trimSpace(text []byte) []byte { return bytes.TrimFunc(text, isSpace) }

// NormalizeName gives names that look the same one encoding: Unicode's composed form, without surrounding white space.
func NormalizeName(name string) string { return string(norm.NFC.Bytes(trimSpace([]byte(name)))) }

// TrimHex removes surrounding white space and a 0x prefix.
func TrimHex(text []byte) []byte {
	text = trimSpace(text)
	if len(text) >= 2 && text[0] == '0' && (text[1] == 'x' || text[1] == 'X') {
		return text[2:]
	}
	return text
}

// QuoteCharacter names the character at offset in text, with its code point unless it is ASCII.
func QuoteCharacter(text []byte, offset int) string {
	switch character, size := utf8.DecodeRune(text[offset:]); {
	case character < utf8.RuneSelf:
		return fmt.Sprintf("%q", character)
	case size == 1:
		return fmt.Sprintf("0x%02X (not UTF-8)", text[offset])
	default:
		return fmt.Sprintf("%q (%[1]U)", character)
	}
}

// checkAlphabet names the first character of text that is not in alphabet.
func checkAlphabet(text []byte, alphabet string) error {
	if offset := len(text) - len(bytes.TrimLeft(text, alphabet)); offset < len(text) {
		return fmt.Errorf("invalid character %s at position %d", QuoteCharacter(text, offset), offset+1)
	}
	return nil
}

// DecodeHex fills destination from hexadecimal text in either letter case, with
// an optional 0x prefix. Its errors quote no digit of text, which can be a secret.
func DecodeHex(destination, text []byte) error {
	if text = TrimHex(text); len(text) == 2*len(destination) {
		if _, err := hex.Decode(destination, text); err == nil {
			return nil
		}
	}
	cause := cmp.Or(checkAlphabet(text, "0123456789abcdefABCDEF"), fmt.Errorf("%d characters", len(text)))
	return fmt.Errorf("%w, expected %d hex digits (%d bytes)", cause, 2*len(destination), len(destination))
}

// DecodeBase64 decodes text in the standard alphabet, with padding.
func DecodeBase64(text []byte) ([]byte, error) {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/="
		return nil, cmp.Or(checkAlphabet(text, alphabet), fmt.Errorf("%d characters of base64 that are truncated or wrongly padded", len(text)))
	}
	return decoded, nil
}
