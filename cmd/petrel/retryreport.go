package main

import (
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"petrel.example/petrel/client"
)

// newRetryReporter returns a value for client.Options.OnRetry that prints to standard error. It prints
// the counts of a round that is too small at once and as they grow, and other errors once a minute.
func newRetryReporter(command *cobra.Command) func(error) {
	errorReports, countReports := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: 5 * time.Second}
	var mutex sync.Mutex
	reportedCount := -1
	return func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if awaiting := client.GetAwaitingProblem(err); awaiting == nil {
			errorReports.Do(func() { command.PrintErrln("Retrying:", err) })
		} else if awaiting.SubmissionCount > reportedCount {
			countReports.Do(func() {
				reportedCount = awaiting.SubmissionCount
				command.PrintErrf("Waiting for other users: the round has %d of the %d submissions that it needs to hide their senders. Operators sign no receipt until then. Retrying.\n",
					awaiting.SubmissionCount, awaiting.MinRoundSize)
			})
		}
	}
}
