package loadgen

import (
	"bufio"
	"context"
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

// hasUnconfirmedReceipt reports whether round is recorded without a submission that has its label and a receipt.
func (r *recorder) hasUnconfirmedReceipt(ctx context.Context, round uint64) (bool, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found, err := r.history.computeFindings(ctx)
	return r.history.HasContents(round) && found.UnconfirmedCounts[round] > 0, err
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
