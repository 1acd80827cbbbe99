package pool

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"petrel.example/petrel/internal/crypto/partition"
)

func startMailboxes(ctx context.Context) (mailboxes []*Mailbox) {
	_, layouts := NewLocalLayouts(ctx, Endpoint{Weight: 1}, Endpoint{Weight: 1})
	for _, layout := range layouts {
		mailboxes = append(mailboxes, NewMailbox(layout))
	}
	return mailboxes
}

type gathering struct {
	messages [][]byte
	err      error
}

// startGather returns a channel for the result of one range's Gather of text.
func startGather(ctx context.Context, mailbox *Mailbox, job JobID, step, text string) <-chan gathering {
	result := make(chan gathering, 1)
	go func() {
		messages, err := mailbox.NewPart(job, partition.New(2*partition.MinRangeRowCount, []int{1, 1})).Gather(ctx, step, []byte(text))
		result <- gathering{messages, err}
	}()
	return result
}

// A worker resumes after a pause, and sends the messages of a job that the coordinator has given up.
func TestMessageOfAnotherJobStepOrLayoutIsNotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		former, current := startMailboxes(ctx), startMailboxes(t.Context())
		stale := []<-chan gathering{
			startGather(ctx, current[1], 1, "sum", "another job"),
			startGather(ctx, current[1], 2, "product", "another step"),
			startGather(ctx, former[1], 2, "sum", "another layout"),
		}
		result := startGather(t.Context(), current[0], 2, "sum", "own")
		if synctest.Wait(); len(result) > 0 {
			t.Fatalf("the exchange ended with %q, expected it to wait for range 1", (<-result).messages)
		}
		startGather(t.Context(), current[1], 2, "sum", "current")
		if received := <-result; received.err != nil || string(received.messages[1]) != "current" {
			t.Errorf("messages %q with error %v, expected the current one", received.messages, received.err)
		}
		cancel()
		for _, result := range stale {
			if received := <-result; !errors.Is(received.err, context.Canceled) {
				t.Errorf("a stale exchange has the messages %q", received.messages)
			}
		}
		if synctest.Wait(); len(current[0].channels)+len(current[1].channels) > 0 {
			t.Error("a mailbox keeps a message of a cancelled job")
		}
	})
}

func TestRangeCannotRepeatAStep(t *testing.T) {
	mailboxes := startMailboxes(t.Context())
	startGather(t.Context(), mailboxes[1], 1, "sum", "")
	part := mailboxes[0].NewPart(1, partition.New(2*partition.MinRangeRowCount, []int{1, 1}))
	_, firstErr := part.Gather(t.Context(), "sum", nil)
	if _, err := part.Gather(t.Context(), "sum", nil); firstErr != nil || err == nil {
		t.Errorf("errors %v and %v, expected only the second", firstErr, err)
	}
}

func TestEndedLayoutStartsNoHandler(t *testing.T) {
	ctx, endLayout := context.WithCancelCause(t.Context())
	mailboxes := startMailboxes(ctx)
	endLayout(ErrLayoutEnded)
	if received := <-startGather(t.Context(), mailboxes[0], 1, "sum", ""); !errors.Is(received.err, ErrLayoutEnded) {
		t.Errorf("error %v, expected ErrLayoutEnded", received.err)
	}
}
