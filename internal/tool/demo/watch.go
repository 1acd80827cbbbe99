package demo

import (
	"context"
	"fmt"
	"io"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/cascade/timeline"
)

const pollInterval = 100 * time.Millisecond

// progressLog prints headings, and events with the time since the demo started.
type progressLog struct {
	output io.Writer
	start  time.Time
}

func (l *progressLog) printHeading(format string, arguments ...any) {
	fmt.Fprintf(l.output, format+"\n", arguments...)
}

func (l *progressLog) printEvent(format string, arguments ...any) {
	l.printHeading("%7.1fs  %s", time.Since(l.start).Seconds(), fmt.Sprintf(format, arguments...))
}

// watchRound reports the round that publishes the submissions.
func (d *demo) watchRound(ctx context.Context) error {
	d.printHeading("\n3. Mix and decrypt")
	d.report.Round = 1
	d.printEvent("round 1 closes in %.1fs", max(time.Until(d.cluster.Network.Cutoff(1)), 0).Seconds())
	round, err := d.followTimeline(ctx, 1)
	if err == nil {
		d.printEvent("round 1 is published under a header that %d operators signed", len(round.Signatures))
	}
	return err
}

// followTimeline prints the events that operator 1 records for a round, until it
// publishes the round.
func (d *demo) followTimeline(ctx context.Context, number uint64) (*wire.Round, error) {
	operator, isPrinted := d.client.GetOperator(1), map[string]bool{}
	printTimeline := func(events []wire.Event) {
		for _, event := range events {
			if text := describeEvent(event); text != "" && !isPrinted[text] {
				isPrinted[text] = true
				d.printEvent("%s", text)
			}
		}
	}
	for poll := time.Tick(pollInterval); ; {
		select {
		case <-poll:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		status, err := operator.GetStatus(ctx)
		if err != nil {
			continue // A request can time out on a saturated machine. An exit cancels ctx.
		}
		if status.LatestRound >= number {
			break
		}
		for _, progress := range status.Rounds {
			if progress.Round == number {
				printTimeline(progress.Timeline)
			}
		}
	}
	round, err := operator.WaitForRound(ctx, number)
	if err == nil {
		printTimeline(round.Timeline)
	}
	return round, err
}

// describeEvent explains a timeline event, or returns "" for a minor one.
func describeEvent(event wire.Event) string {
	switch event.Name {
	case "sealed":
		return "cutoff: each operator signs the list of submissions that it holds"
	case "decided":
		return "the operators agreed on the input set"
	case timeline.EventProved, timeline.EventProofReceived:
		return fmt.Sprintf("operator %d shuffled and re-encrypted the list, with a proof", event.Operator)
	case timeline.EventSkipped:
		return fmt.Sprintf("operator %d timed out and is skipped", event.Operator)
	case timeline.EventGateOpened:
		return "every shuffle is verified back to the agreed inputs, so decryption may start"
	case timeline.EventDecrypted:
		return "the shares of a quorum decrypted the last list"
	}
	return ""
}
