package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

const (
	maxInputLineSize = 64 << 10
	// maxReservedPayloadCount limits the memory that is reserved before any line has been checked.
	maxReservedPayloadCount = 1 << 20
	// The heap of a large input has few pointers, so frequent collections cost little
	// and keep the peak memory near the size of the live data.
	largeInputItemCount = 100_000
	largeInputGCPercent = 25
)

// encodedItemPattern matches more hexadecimal digits than a key has, or a submission in base64.
var encodedItemPattern = regexp.MustCompile(`(?:[[:xdigit:]][\s:]*){193}|[0-9A-Za-z+/]{700}`)

// inputFile is a file of items, or standard input if path is "-".
type inputFile struct {
	command *cobra.Command
	path    string
}

// selectInput returns the file in the optional argument.
func selectInput(command *cobra.Command, arguments []string) inputFile {
	if len(arguments) == 0 {
		return inputFile{command, "-"}
	}
	return inputFile{command, arguments[0]}
}

func (f inputFile) String() string {
	if f.path == "-" {
		return "standard input"
	}
	return f.path
}

// itemHandler receives the text of one item and the number of its first line.
type itemHandler = func(lineNumber int, text []byte) error

// readLines is readItems for one item a line.
func (f inputFile) readLines(itemName string, handleLine itemHandler) error {
	return f.readItems(textfile.ReadLines, maxInputLineSize, itemName, handleLine)
}

// readItems calls handleItem for each item that splitItems finds. Any failure,
// including a file without items, is a usage error.
func (f inputFile) readItems(splitItems func(io.Reader, int, itemHandler) error, maxItemSize int, itemName string, handleItem itemHandler) error {
	source := f.command.InOrStdin()
	if f.path != "-" {
		file, err := os.Open(f.path)
		if err != nil && encodedItemPattern.MatchString(f.path) { // The error would quote a payload.
			return newUsageError("the argument is not a readable file, and looks like data; pass %s in a file or on standard input", itemName)
		} else if err != nil {
			return markUsageError(err)
		}
		defer file.Close()
		source = file
	} else if isTerminal(source) {
		f.command.PrintErrf("Reading %s from the terminal. End with Ctrl-D.\n", itemName)
	}
	ctx, itemCount := f.command.Context(), 0
	source = bufio.NewReaderSize(interruptibleReader{ctx, source}, 1<<20)
	err := splitItems(source, maxItemSize, func(lineNumber int, text []byte) error {
		if itemCount++; itemCount == largeInputItemCount && os.Getenv("GOGC") == "" {
			debug.SetGCPercent(largeInputGCPercent)
		}
		return handleItem(lineNumber, text)
	})
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		return newUsageError("%s: %w", f, err)
	case itemCount == 0:
		return newUsageError("%s holds no %s", f, itemName)
	}
	return nil
}

// interruptibleReader lets Ctrl-C end a read from a terminal or a pipe. After
// that the abandoned read still owns the buffer, so the caller must discard it.
type interruptibleReader struct {
	ctx    context.Context
	source io.Reader
}

func (r interruptibleReader) Read(buffer []byte) (int, error) {
	var size int
	done := make(chan error, 1)
	go func() {
		var err error
		size, err = r.source.Read(buffer)
		done <- err
	}()
	select {
	case err := <-done:
		return size, err
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	}
}

// readPayloads reads one hexadecimal payload a line.
func (f inputFile) readPayloads() (payloads []protocol.Payload, lineNumbers []int, err error) {
	if info, err := os.Stat(f.path); err == nil && f.path != "-" { // Growing the slice would double its page faults.
		payloads = make([]protocol.Payload, 0, min(info.Size()/(2*protocol.PayloadSize), maxReservedPayloadCount))
	}
	err = f.readLines("payloads", func(lineNumber int, line []byte) error {
		if len(line) == base64.StdEncoding.EncodedLen(protocol.SubmissionSize) && bytes.HasSuffix(line, []byte("=")) {
			return fmt.Errorf("a base64 submission, expected a payload of %d bytes in hexadecimal; send it with \"petrel submit --encrypted\"", protocol.PayloadSize)
		}
		if len(payloads) == cap(payloads) { // append grows a large slice by a quarter, which copies the input five times.
			payloads = slices.Grow(payloads, len(payloads)+1)
		}
		payloads, lineNumbers = append(payloads, protocol.Payload{}), append(lineNumbers, lineNumber)
		return textfile.DecodeHex(payloads[len(payloads)-1][:], line)
	})
	return payloads, lineNumbers, err
}

// readSubmissions reads one base64 submission a line.
func (f inputFile) readSubmissions() (submissions []*protocol.Submission, lineNumbers []int, err error) {
	err = f.readLines("submissions", func(lineNumber int, line []byte) error {
		if len(textfile.TrimHex(line)) == 2*protocol.PayloadSize {
			return fmt.Errorf("the size of a hexadecimal payload, expected %d bytes in base64: a submission from \"petrel encrypt\"", protocol.SubmissionSize)
		}
		encoded, err := textfile.DecodeBase64(line)
		if err != nil {
			return fmt.Errorf("%w; expected a submission of %d bytes in base64", err, protocol.SubmissionSize)
		}
		submission, err := protocol.ParseSubmission(encoded)
		submissions, lineNumbers = append(submissions, submission), append(lineNumbers, lineNumber)
		return err
	})
	return submissions, lineNumbers, err
}
