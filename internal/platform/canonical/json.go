package canonical

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/platform/textfile"
)

// decodeVersioned parses a JSON object whose version is from 1 to latestVersion. A
// document of another version is reported as such, whatever else differs in it.
func decodeVersioned(text []byte, latestVersion int, target any) error {
	// A value of three bytes, such as "{},", can decode to hundreds. Every valid
	// document averages more than minValueSize bytes a value.
	const minValueSize, smallDocumentValueCount = 12, 256
	if valueCount := bytes.Count(text, []byte(",")); valueCount > smallDocumentValueCount+len(text)/minValueSize {
		return fmt.Errorf("too many JSON values for %d bytes", len(text))
	}
	var prefix struct {
		Version int `json:"version"`
	}
	if json.Unmarshal(text, &prefix) == nil {
		if err := CheckVersion(prefix.Version, latestVersion); err != nil {
			return err
		}
	}
	return textfile.DecodeJSON(text, target)
}

// DecodeSavedJSON parses a versioned JSON object from a file that a person may have saved.
func DecodeSavedJSON(text []byte, maxSize, latestVersion int, target any) error {
	text, err := textfile.ReadAll(bytes.NewReader(text), maxSize)
	if err != nil {
		return err
	}
	return decodeVersioned(text, latestVersion, target)
}

// EncodeJSON returns the only accepted text of a transcript's JSON file.
func EncodeJSON(value any) []byte {
	// No type in this package has an encoder that can fail.
	text, _ := json.Marshal(value)
	return append(text, '\n')
}

// DecodeJSON is the inverse of EncodeJSON. It refuses every other text.
func DecodeJSON[T any](name string, text []byte, maxSize, latestVersion int) (T, error) {
	var value T
	if len(text) > maxSize {
		return value, NewMalformedError("%s: %d bytes, expected at most %d", name, len(text), maxSize)
	}
	err := decodeVersioned(text, latestVersion, &value)
	if err == nil && !bytes.Equal(text, EncodeJSON(value)) {
		err = errors.New("the JSON text is not canonical")
	}
	if err != nil {
		return *new(T), NewMalformedError("%s: %w", name, err)
	}
	return value, nil
}
