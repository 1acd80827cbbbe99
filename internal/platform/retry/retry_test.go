package retry

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// The library's defaults add jitter, and give up after 15 minutes.
func TestDelaysDoubleToTheLimitAndNeverEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, finalErr := time.Now(), errors.New("final")
		var minutes []int
		err := RunUntilSuccess(t.Context(), time.Minute, 10*time.Minute, func() error {
			minutes = append(minutes, int(time.Since(start).Minutes()))
			if len(minutes) == 7 {
				return MarkPermanent(finalErr)
			}
			return errors.New("transient")
		})
		if expected := []int{0, 1, 3, 7, 15, 25, 35}; err != finalErr || !slices.Equal(minutes, expected) {
			t.Errorf("calls at minutes %v and error %v, expected %v and %v", minutes, err, expected, finalErr)
		}
	})
}
