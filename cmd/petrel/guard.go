package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/platform/secret"
)

// executeGuarded runs the command that arguments select, with the two guarantees
// of every command: its error holds no key material, and it fails if a write to
// standard output failed.
func executeGuarded(ctx context.Context, root *cobra.Command, arguments []string) (*cobra.Command, error) {
	// A command could also put the value into a file name, a public file or a DNS query.
	if index := slices.IndexFunc(arguments, secret.ContainsKey); index >= 0 {
		command, _, _ := root.Find(arguments)
		return command, fmt.Errorf("argument %d holds a private key, which no command accepts; pass the path of the key file", index+1)
	}
	output := &checkedWriter{destination: root.OutOrStdout()}
	root.SetOut(output)
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if writeErr := output.getError(); writeErr != nil {
		err = &exitError{cmp.Or(err, writeErr), exitFailure}
	}
	return command, secret.RedactError(err, slices.Concat(arguments, os.Environ())...)
}

// checkedWriter keeps the first write error, and writes nothing after it.
type checkedWriter struct {
	destination io.Writer

	mutex sync.Mutex
	err   error
}

func (w *checkedWriter) Write(data []byte) (size int, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		size, w.err = w.destination.Write(data)
	}
	return size, w.err
}

func (w *checkedWriter) getError() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}
