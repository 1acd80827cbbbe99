package operator

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledLogOutputCostsOneTimeoutAndCountsDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		dropped, start := make(chan int64), time.Now()
		writer := NewLogWriter(output, func(lineCount int64) { dropped <- lineCount })
		defer close(writer.(*logWriter).lines)
		for range 1 + maxQueuedLogLines + 7 {
			io.WriteString(writer, "line\n")
		}
		go io.Copy(io.Discard, reader)
		defer output.Close()
		if count := <-dropped; count != 7 || time.Since(start) != logWriteTimeout {
			t.Errorf("%d lines dropped after %v, expected 7 after %v", count, time.Since(start), logWriteTimeout)
		}
	})
}
