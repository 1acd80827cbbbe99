package textfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"
)

// DecodeJSON parses the one JSON value in text into target. It refuses unknown
// and repeated fields, and names the line of a syntax error.
func DecodeJSON(text []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("JSON text is empty or truncated")
	case err == nil && len(trimSpace(text[decoder.InputOffset():])) > 0:
		return errors.New("unexpected text after the JSON value")
	case err == nil:
		return checkMemberNames(json.NewDecoder(bytes.NewReader(text)), true)
	}
	return explainJSONError(err, text, 1)
}

// UnmarshalJSON parses one JSON value that starts at line firstLine of a file. It
// ignores unknown fields. Its errors name the line.
func UnmarshalJSON(text []byte, firstLine int, target any) error {
	err := json.Unmarshal(text, target)
	if _, hasLine := errors.AsType[*json.SyntaxError](err); err != nil && !hasLine {
		return fmt.Errorf("line %d: %w", firstLine, explainJSONError(err, text, firstLine))
	}
	return explainJSONError(err, text, firstLine)
}

// quotedBytePattern matches how package json names a character: by its first byte, read as Latin-1.
var quotedBytePattern = regexp.MustCompile(`^invalid character '(\\'|[^'])+'`)

// embeddedNamePattern matches the Go name of an embedded struct in a field path.
var embeddedNamePattern = regexp.MustCompile(`\b[A-Z]\w*\.`)

func explainJSONError(err error, text []byte, firstLine int) error {
	if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		offset := max(min(int(syntaxError.Offset), len(text))-1, 0)
		message := quotedBytePattern.ReplaceAllLiteralString(err.Error(), "invalid character "+QuoteCharacter(text, offset))
		return fmt.Errorf("invalid JSON at line %d: %s", firstLine+bytes.Count(text[:offset], []byte("\n")), message)
	}
	if typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError && typeError.Field == "" {
		return fmt.Errorf("unexpected JSON %.40s, expected an object", typeError.Value)
	} else if isTypeError {
		return fmt.Errorf("JSON field %q: unexpected %.40s", embeddedNamePattern.ReplaceAllString(typeError.Field, ""), typeError.Value)
	}
	return err
}

// CheckDistinctNames refuses a valid JSON text in which an object has two names that package json takes for the same.
func CheckDistinctNames(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return checkMemberNames(decoder, false)
}

// checkMemberNames reads one valid value, and refuses a name that is repeated in any letter case or,
// with isStrict, not lower-case ASCII. Package json matches names in any case and lets the last one win,
// so a file could show one "network_id" to a person or to jq, and load as another.
func checkMemberNames(decoder *json.Decoder, isStrict bool) error {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	isSeen := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			token, _ := decoder.Token() // Valid JSON has a name here.
			name, _ := token.(string)
			foldedName := strings.ToUpper(strings.ToLower(name))
			if isStrict && strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII || unicode.IsUpper(r) }) {
				return fmt.Errorf("json: unknown field %+.80q", name)
			} else if isSeen[foldedName] {
				return fmt.Errorf("JSON field %.80q is repeated", name)
			}
			isSeen[foldedName] = true
		}
		if err := checkMemberNames(decoder, isStrict); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
