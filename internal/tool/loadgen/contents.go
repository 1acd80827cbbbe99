package loadgen

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// publishedList is the input IDs or the outputs of a round.
type publishedList struct {
	path                    string
	recordSize, recordCount int
	root                    protocol.Hash
}

// recordContents does nothing for a round that no operator has served.
func (g *generator) recordContents(ctx context.Context, number uint64) error {
	if g.countPublications(number) == 0 {
		return context.Cause(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(g.Timeout, func() { cancel(fmt.Errorf("no progress for the timeout of %v", g.Timeout)) })
	defer watchdog.Stop()
	reportProgress := func() { watchdog.Reset(g.Timeout) }
	inputProgress, outputProgress := &listProgress{report: reportProgress}, &listProgress{report: reportProgress}
	var inputs, outputs *os.File
	var header protocol.Header
	reader := g.clients[0]
	err := reader.RetryDuringOutage(ctx, func() error {
		round, err := reader.GetRound(ctx, number)
		if err != nil {
			return err
		}
		header = round.Header
		if err := UpdateConfiguration(ctx, reader, header); err != nil {
			return err
		} else if err := g.checkRosterSize(); err != nil {
			return err
		}
		if inputs == nil {
			inputs, err = g.downloadList(ctx, newInputList(header), inputProgress)
		}
		if err == nil {
			outputs, err = g.downloadList(ctx, publishedList{fmt.Sprintf("/v1/rounds/%d/outputs?encoding=binary", number),
				protocol.PayloadSize, header.InputCount, header.OutputRoot}, outputProgress)
		}
		return err
	})
	defer inputs.Close()
	defer outputs.Close()
	if amendments := reader.Configuration().Amendments(number); err == nil && len(amendments) > 0 {
		g.recordLine(line{Amendments: &amendments})
	}
	if err == nil {
		err = g.recordLists(header, inputs, outputs)
	}
	if err != nil {
		return fmt.Errorf("download round %d: %w", number, cmp.Or(context.Cause(ctx), err))
	}
	g.printProgress("Round %d: downloaded %d outputs.", number, header.InputCount)
	return g.flush()
}

// downloadList returns a scratch file with list from any operator, checked against its root.
func (g *generator) downloadList(ctx context.Context, list publishedList, progress *listProgress) (*os.File, error) {
	size := int64(list.recordSize) * int64(list.recordCount)
	completed := make(chan *os.File, g.Network.OperatorCount())
	plan := g.roster.PlanDownload(g.roster.RankedEndpoints, size)
	// The default delay grows with size, and would keep a slow operator as the only source beyond the timeout.
	plan.HedgeDelay = min(plan.HedgeDelay, g.Timeout/4)
	_, err := failover.AskAny(ctx, g.roster, plan,
		func(ctx context.Context, endpoint *client.Endpoint) (struct{}, error) {
			file, err := createScratchFile()
			if err != nil {
				return struct{}{}, err
			}
			// The client knows the addresses of operators that have moved.
			request := fetch.Request{URL: g.clients[0].GetOperator(endpoint.Index).FormatURL("%s", list.path), MaxSize: size}
			destination := io.MultiWriter(localWriter{file}, &progressWriter{progress: progress})
			if err = fetch.Send(ctx, g.httpClient, request, destination); err == nil {
				err = list.checkRoot(file)
			}
			if err != nil {
				file.Close()
			} else {
				completed <- file
			}
			return struct{}{}, err
		})
	close(completed)
	var first *os.File
	if err == nil {
		first = <-completed
	}
	for hedged := range completed {
		hedged.Close()
	}
	return first, err
}

func (l publishedList) checkRoot(file *os.File) error {
	root, err := roundrecord.ReadRoot(file, l.recordSize, l.recordCount)
	if err != nil || root != l.root {
		return fetch.NewInvalidResponseError("the list does not match the Merkle root in the signed header")
	}
	return nil
}

// listProgress calls report whenever an attempt has received more of a list than any other.
// Attempts that repeatedly fail at the same offset therefore do not extend the timeout.
type listProgress struct {
	report  func()
	mutex   sync.Mutex
	maxSize int64
}

// progressWriter counts the bytes of one attempt.
type progressWriter struct {
	progress *listProgress
	size     int64
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.progress.mutex.Lock()
	defer w.progress.mutex.Unlock()
	w.size += int64(len(data))
	if w.size > w.progress.maxSize {
		w.progress.maxSize = w.size
		w.progress.report()
	}
	return len(data), nil
}

// localWriter keeps a full disk from counting as an operator's failure.
type localWriter struct{ io.Writer }

func (w localWriter) Write(data []byte) (int, error) {
	size, err := w.Writer.Write(data)
	if err != nil {
		err = &fetch.LocalError{Err: fmt.Errorf("store the list in TMPDIR: %w", err)}
	}
	return size, err
}

// recordLists records the lists of header, rowsPerLine rows at a time.
func (g *generator) recordLists(header protocol.Header, inputs, outputs io.ReaderAt) error {
	for offset := 0; offset == 0 || offset < header.InputCount; offset += rowsPerLine {
		// The ID before offset is decoded again, to check the order across lines.
		count, overlap := min(rowsPerLine, header.InputCount-offset), min(offset, 1)
		encodedIDs := make([]byte, (overlap+count)*protocol.SubmissionIDSize)
		payloads := make([]byte, count*protocol.PayloadSize)
		_, inputErr := inputs.ReadAt(encodedIDs, int64(offset-overlap)*protocol.SubmissionIDSize)
		_, outputErr := outputs.ReadAt(payloads, int64(offset)*protocol.PayloadSize)
		ids, orderErr := roundrecord.DecodeInputIDs(encodedIDs)
		if err := cmp.Or(inputErr, outputErr, orderErr); err != nil {
			return fmt.Errorf("rows from index %d: %w", offset-overlap, err)
		}
		part := ContentsRecord{Round: header.Round, Offset: offset, InputIDs: ids[overlap:]}
		for payload := range slices.Chunk(payloads, protocol.PayloadSize) {
			part.OutputHashes = append(part.OutputHashes, sha256.Sum256(payload))
		}
		g.recordLine(line{Contents: &part})
	}
	return nil
}
