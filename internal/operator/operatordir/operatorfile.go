package operatordir

import (
	"encoding/json"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// operatorDocument is operator.json: a roster entry without its index.
type operatorDocument struct {
	Version int `json:"version"`
	protocol.Operator
}

// ReadOperatorFile reads and validates an operator.json.
func ReadOperatorFile(path string) (protocol.Operator, error) {
	text, err := textfile.ReadFile(path, maxFileSize)
	if err != nil {
		return protocol.Operator{}, err
	}
	operator, err := parseOperator(text)
	if err != nil {
		return protocol.Operator{}, fmt.Errorf("%s: not a valid %s: %w", path, OperatorName, err)
	}
	return operator, nil
}

func parseOperator(text []byte) (protocol.Operator, error) {
	var document operatorDocument
	if err := textfile.DecodeJSON(text, &document); err != nil {
		return protocol.Operator{}, err
	}
	if document.Version != protocol.FormatVersion {
		return protocol.Operator{}, fmt.Errorf("%w %d", protocol.ErrUnsupportedVersion, document.Version)
	}
	if document.ShareKey == (protocol.PublicKey{}) {
		return protocol.Operator{}, errors.New("share_key is missing")
	}
	return document.Operator, document.Validate()
}

// createOperatorFile writes operator to path, or checks that the existing file equals it.
func createOperatorFile(path string, operator protocol.Operator) error {
	text, err := json.MarshalIndent(operatorDocument{protocol.FormatVersion, operator}, "", "  ")
	if err != nil {
		return err
	}
	if err := ignoreExisting(durable.CreateFile(path, append(text, '\n'), 0o644)); err != nil {
		return err
	}
	existing, err := ReadOperatorFile(path)
	if err == nil && existing != operator {
		return fmt.Errorf("%w: %s has another name, address or key; edit it and %s, or use a new directory", ErrInitialized, path, ConfigName)
	}
	return err
}
