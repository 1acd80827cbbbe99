package loadgen

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"petrel.example/petrel/protocol"
)

// encryptionBlockSize is the number of payloads that are in memory at once.
const encryptionBlockSize = 4096

type preparedSubmission struct {
	submission  protocol.Submission
	payloadHash protocol.Hash
}

// roundLoad is the schedule of one label, with a scratch file that has a preparedSubmission for each submission.
type roundLoad struct {
	label    uint64
	schedule []scheduledRequest
	file     *os.File
}

func (l roundLoad) openReader() io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(l.file, 0, math.MaxInt64), 1<<18)
}

// chooseFirstRound times the encryption of a sample to predict that of schedule.
func (g *generator) chooseFirstRound(ctx context.Context, schedule []scheduledRequest) (uint64, error) {
	const safetyFactor = 1.5
	if len(schedule) == 0 {
		return max(g.Network.OpenRound(time.Now()), 1), nil
	}
	totalCount := countScheduled(schedule)
	sampleCount := min(totalCount, encryptionBlockSize)
	label := max(g.Network.OpenRound(time.Now()), 1)
	// The first call builds the key's tables, which must not count as time for each row.
	if err := g.writeSubmissions(ctx, io.Discard, label, 1); err != nil {
		return 0, err
	}
	start := time.Now()
	err := g.writeSubmissions(ctx, io.Discard, label, sampleCount)
	predicted := time.Duration(safetyFactor * float64(time.Since(start)) * float64(totalCount) / float64(sampleCount))
	return g.Network.OpenRound(time.Now().Add(predicted-schedule[0].offset)) + 1, err
}

// encryptLoad returns a load whose file the caller closes.
func (g *generator) encryptLoad(ctx context.Context, label uint64, schedule []scheduledRequest) (roundLoad, error) {
	file, err := createScratchFile()
	if err != nil {
		return roundLoad{}, err
	}
	if err := g.writeSubmissions(ctx, file, label, countScheduled(schedule)); err != nil {
		file.Close()
		return roundLoad{}, err
	}
	return roundLoad{label, schedule, file}, nil
}

// writeSubmissions encrypts count random payloads, and writes a preparedSubmission for each.
func (g *generator) writeSubmissions(ctx context.Context, destination io.Writer, label uint64, count int) error {
	for remaining := count; remaining > 0 && ctx.Err() == nil; remaining -= encryptionBlockSize {
		payloads := make([]protocol.Payload, min(remaining, encryptionBlockSize))
		rand.Read(getBytes(payloads))
		submissions, err := g.clients[0].Encrypt(label, payloads, nil)
		if err == nil && g.IssuerKey != nil { // The operators judge the key, so that a history can record their refusals.
			err = protocol.AuthorizeSubmissions(g.Network.ID, submissions, g.IssuerKey)
		}
		if err != nil {
			return err
		}
		prepared := make([]preparedSubmission, len(payloads))
		for i, submission := range submissions {
			prepared[i] = preparedSubmission{*submission, sha256.Sum256(payloads[i][:])}
		}
		if _, err := destination.Write(getBytes(prepared)); err != nil {
			return fmt.Errorf("store the submissions of round %d in TMPDIR: %w", label, err)
		}
	}
	return ctx.Err()
}
