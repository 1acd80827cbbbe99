package operator

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogLines = 4096
	logWriteTimeout   = 500 * time.Millisecond
)

// logWriter waits for each line, so that an exit loses none, unless its output has stalled.
type logWriter struct {
	lines chan logLine
	// isStalled is set from a write that takes logWriteTimeout until lines is empty.
	isStalled    atomic.Bool
	droppedCount atomic.Int64
}

type logLine struct {
	text      []byte
	isWritten chan struct{}
}

// NewLogWriter returns a writer that a stalled output cannot block. It then queues maxQueuedLogLines
// and drops the rest, whose number it passes to reportDropped once output has caught up.
func NewLogWriter(output io.Writer, reportDropped func(lineCount int64)) io.Writer {
	w := &logWriter{lines: make(chan logLine, maxQueuedLogLines)}
	go func() {
		for line := range w.lines {
			output.Write(line.text) // The log is the only place to report an error.
			close(line.isWritten)
			if len(w.lines) > 0 {
				continue
			}
			w.isStalled.Store(false)
			if count := w.droppedCount.Swap(0); count > 0 {
				go reportDropped(count) // It may write to w.
			}
		}
	}()
	return w
}

func (w *logWriter) Write(text []byte) (int, error) {
	line := logLine{bytes.Clone(text), make(chan struct{})}
	select {
	case w.lines <- line:
	default:
		w.droppedCount.Add(1)
	}
	if !w.isStalled.Load() {
		select {
		case <-line.isWritten:
		case <-time.After(logWriteTimeout):
			w.isStalled.Store(true)
		}
	}
	return len(text), nil
}
