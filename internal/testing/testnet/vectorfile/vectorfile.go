// Package vectorfile runs one table of test cases twice: generated afresh for
// nine operators, and as published in the vectors directory. With -update, it
// first rewrites the published file.
package vectorfile

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the published test vectors with fresh keys")

// publishedOperatorCount keeps the published files small.
const publishedOperatorCount = 3

// Case is an input and the result that every implementation must give for it.
type Case[Input, Result any] struct {
	Name     string `json:"name"`
	Expected Result `json:"expected"`
	// Message is a substring of the expected error, and empty for a valid input.
	Message string `json:"message,omitempty"`
	Input   Input  `json:"input"`
}

// File is the content of one published file.
type File[Input, Result any] struct {
	Version     int                   `json:"version"`
	NetworkFile json.RawMessage       `json:"network"`
	Cases       []Case[Input, Result] `json:"cases"`
	// Network is NetworkFile, parsed.
	Network *protocol.Network `json:"-"`
}

// AddCase appends a case.
func (f *File[Input, Result]) AddCase(name string, input Input, expected Result, message string) {
	f.Cases = append(f.Cases, Case[Input, Result]{name, expected, message, input})
}

// GetInput returns the input of the case name.
func (f *File[Input, Result]) GetInput(name string) Input {
	return f.Cases[slices.IndexFunc(f.Cases, func(c Case[Input, Result]) bool { return c.Name == name })].Input
}

// RunCases checks evaluate against the cases of addCases and against the
// published file fileName. The test's package must be a sibling of the vectors directory.
func RunCases[Input, Result any](t *testing.T, fileName string,
	addCases func(*testnet.Network, *File[Input, Result]), evaluate func(*File[Input, Result], Input) (Result, error)) {
	RunCasesInNetwork(t, fileName, testnet.New, addCases, evaluate)
}

// RunCasesInNetwork is RunCases with networks that newNetwork creates.
func RunCasesInNetwork[Input, Result any](t *testing.T, fileName string, newNetwork func(int, ...func(*protocol.NetworkProposal)) *testnet.Network,
	addCases func(*testnet.Network, *File[Input, Result]), evaluate func(*File[Input, Result], Input) (Result, error)) {
	generateFile := func(t *testing.T, operatorCount int) []byte {
		network := newNetwork(operatorCount)
		file := &File[Input, Result]{Version: protocol.FormatVersion, NetworkFile: network.Encode()}
		addCases(network, file)
		text, err := json.MarshalIndent(file, "", " ")
		if err != nil {
			t.Fatal(err)
		}
		return append(text, '\n')
	}
	t.Run("fresh", func(t *testing.T) { checkFile(t, generateFile(t, 9), evaluate, true) })
	t.Run("published", func(t *testing.T) {
		if *shouldUpdate {
			if err := os.WriteFile(getPath(fileName), generateFile(t, publishedOperatorCount), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		RunStoredCases(t, fileName, evaluate)
	})
}

// RunStoredCases checks evaluate against the published file fileName, and never rewrites it.
func RunStoredCases[Input, Result any](t *testing.T, fileName string, evaluate func(*File[Input, Result], Input) (Result, error)) {
	text, err := os.ReadFile(getPath(fileName))
	if err != nil {
		t.Fatal(err)
	}
	checkFile(t, text, evaluate, false)
}

func getPath(fileName string) string { return filepath.Join("..", "vectors", fileName) }

// checkFile runs every case of text. If isSampled, -short runs only a sample of them.
func checkFile[Input, Result any](t *testing.T, text []byte, evaluate func(*File[Input, Result], Input) (Result, error), isSampled bool) {
	var file File[Input, Result]
	err := json.Unmarshal(text, &file)
	if err == nil {
		file.Network, err = protocol.ParseNetwork(file.NetworkFile)
	}
	if err != nil || len(file.Cases) == 0 {
		t.Fatalf("%d cases, error %v", len(file.Cases), err)
	}
	for _, testCase := range file.Cases {
		t.Run(testCase.Name, func(t *testing.T) {
			if isSampled {
				sample.SkipUnlessSelected(t)
			}
			actual, err := evaluate(&file, testCase.Input)
			if !reflect.DeepEqual(actual, testCase.Expected) {
				t.Errorf("result %+v (error %v), expected %+v", actual, err, testCase.Expected)
			}
			if (err == nil) != (testCase.Message == "") || (err != nil && !strings.Contains(err.Error(), testCase.Message)) {
				t.Errorf("error %v, expected %q", err, testCase.Message)
			}
		})
	}
}
