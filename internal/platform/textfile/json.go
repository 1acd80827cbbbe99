package textfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

// DecodeJSON parses the one JSON value in text into target. It refuses unknown
// and repeated fields, and names the line of a syntax error.
func DecodeJSON(text []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		lineNumber := 1 + bytes.Count(text[:min(syntaxError.Offset, int64(len(text)))], []byte("\n"))
		return fmt.Errorf("invalid JSON at line %d: %w", lineNumber, err)
	}
	if typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
		return fmt.Errorf("JSON field %q: unexpected %.40s", typeError.Field, typeError.Value)
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("JSON text is empty or truncated")
	case err == nil && len(trimSpace(text[decoder.InputOffset():])) > 0:
		return errors.New("unexpected text after the JSON value")
	case err == nil:
		return checkMemberNames(json.NewDecoder(bytes.NewReader(text)))
	}
	return err
}

// checkMemberNames reads one valid value, and refuses a name that is repeated or not
// lower-case ASCII. Package json matches names in any case and lets the last one win,
// so a file could show one "network_id" to a person or to jq, and load as another.
func checkMemberNames(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	isSeen := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			token, _ := decoder.Token() // Valid JSON has a name here.
			name, _ := token.(string)
			if strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII || unicode.IsUpper(r) }) {
				return fmt.Errorf("json: unknown field %+.80q", name)
			} else if isSeen[name] {
				return fmt.Errorf("JSON field %.80q is repeated", name)
			}
			isSeen[name] = true
		}
		if err := checkMemberNames(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
