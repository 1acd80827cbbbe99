package loadgen

import (
	"bufio"
	"encoding/json"
	"errors"
	"sync"
)

// recorder appends lines to a History and its file, from any goroutine.
type recorder struct {
	mutex   sync.Mutex
	history *History
	output  *bufio.Writer // Nil without a file.
	err     error
}

func (r *recorder) recordLine(added line) {
	var encoded []byte
	var err error
	if r.output != nil {
		encoded, err = json.Marshal(added)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err = errors.Join(err, r.history.addLine(added)); err != nil {
		r.err = err
	} else if r.output != nil {
		r.output.Write(append(encoded, '\n')) // Flush returns any error.
	}
}

// limitMemory compacts the history before round if it has more than maxRetainedRows inputs there.
func (r *recorder) limitMemory(round uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rowCount := -len(r.history.Contents[round].InputIDs)
	for _, contents := range r.history.Contents {
		rowCount += len(contents.InputIDs)
	}
	if rowCount > maxRetainedRows {
		r.history.compactBefore(round)
	}
}

func (r *recorder) countPublications(round uint64) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.history.Publications[round])
}

func (r *recorder) flush() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.output == nil {
		return nil
	}
	return errors.Join(r.err, r.output.Flush())
}
