package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// printLines writes one line for each item, in order. It formats on all cores,
// and each write ends at the end of a line.
func printLines[T any](command *cobra.Command, items []T, appendItem func(text []byte, item T) ([]byte, error)) error {
	const blockSize, blockCount = 256, 32
	var blocks, spareBlocks [blockCount][]byte
	var writer errgroup.Group // It writes one chunk while the next is formatted.
	for chunk := range slices.Chunk(items, blockSize*blockCount) {
		// An interrupt does not cut the output short: it can hold receipts.
		err := parallel.ForBlocks(context.Background(), len(chunk), blockSize, func(_, start, end int) (err error) {
			text := blocks[start/blockSize][:0]
			for _, item := range chunk[start:end] {
				if text, err = appendItem(text, item); err != nil {
					return err
				}
				text = append(text, '\n')
			}
			blocks[start/blockSize] = text
			return nil
		})
		if err := cmp.Or(writer.Wait(), err); err != nil {
			return err
		}
		blocks, spareBlocks = spareBlocks, blocks
		writer.Go(func() error {
			for _, text := range spareBlocks[:parallel.CountBlocks(len(chunk), blockSize)] {
				if _, err := command.OutOrStdout().Write(text); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return writer.Wait()
}

func printJSONLines[T any](command *cobra.Command, items []T) error {
	return printLines(command, items, func(text []byte, item T) ([]byte, error) {
		line, err := json.Marshal(item)
		return append(text, line...), err
	})
}

func printSubmissions(command *cobra.Command, submissions []*protocol.Submission) error {
	if err := checkOutputIsOpen(command); err != nil {
		return err
	}
	return printLines(command, submissions, func(text []byte, submission *protocol.Submission) ([]byte, error) {
		return base64.StdEncoding.AppendEncode(text, submission[:]), nil
	})
}

// checkOutputIsOpen fails if the process was started with a closed standard output. Go's runtime then
// opens the null device for reading and writing, so writes succeed. A shell's ">/dev/null" is write-only.
func checkOutputIsOpen(command *cobra.Command) error {
	output := command.OutOrStdout()
	if checked, isChecked := output.(*checkedWriter); isChecked {
		output = checked.destination
	}
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, fileErr := file.Stat()
	nullInfo, nullErr := os.Stat(os.DevNull)
	if fileErr != nil || nullErr != nil || !os.SameFile(info, nullInfo) {
		return fileErr
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err == nil && flags&unix.O_ACCMODE == unix.O_RDWR {
		return errors.New(`standard output is closed; to discard the output, redirect it with ">/dev/null"`)
	}
	return err
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// progressLine shows a percentage on standard error if that is a terminal.
type progressLine struct {
	command *cobra.Command
	title   string

	mutex     sync.Mutex
	completed int64
}

// addProgress is safe for concurrent use. At total, the line is cleared.
func (p *progressLine) addProgress(amount, total int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isTerminal(p.command.ErrOrStderr()) {
		return
	}
	const eraseLine = "\r\x1b[K"
	if p.completed += amount; p.completed < total {
		p.command.PrintErrf("%s%s: %d%%", eraseLine, p.title, 100*p.completed/total)
	} else {
		p.completed = 0
		p.command.PrintErr(eraseLine)
	}
}

func (p *progressLine) clearLine() { p.addProgress(0, 0) }
