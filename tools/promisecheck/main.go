// Promisecheck sends load to a Petrel network, records what every operator answers, and checks the record against
// Petrel's promises. It is written from the documents alone and imports no Petrel package, so it shares no defect
// with the implementation. It must be the network's only submitter. See journal/promise-check.md.
//
// A violation names its promise in docs/security.md: one output for each receipt (P1), outputs that match the inputs (P2),
// one history (P3), publication on time (P4), a quorum of shuffles (P5), and unlinkability (P6). It follows key rotations and
// roster changes, and with -ledger also checks that each withdrawal is paid once or refunded once.
package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	exitBroken       = 1
	exitSetupError   = 2
	exitInconclusive = 3
)

type options struct {
	petrelPath, networkPath, issuerKeyPath, logPath, faultsPath, ledgerPath string
	// entries has the HOST:PORT of the API of each worker, by operator.
	entries                           map[int][]string
	roundCount, rate, verifyInterval  int
	submissionCounts                  []int
	overrun, maxBurst, catchUpTimeout time.Duration
}

// getSendInterval returns the time between two submissions of a burst of count.
func (o options) getSendInterval(count int) time.Duration {
	return min(time.Second/time.Duration(o.rate), o.maxBurst/time.Duration(count))
}

// getRequestSize returns the number of submissions in each request of a burst of count.
func (o options) getRequestSize(count int) int {
	requestInterval, sendInterval := time.Second/time.Duration(o.rate), max(o.getSendInterval(count), 1)
	return min(int((requestInterval+sendInterval-1)/sendInterval), maxBatchCount)
}

// recorder fills a record from a running network.
type recorder struct {
	options
	*record
	ledgerLog          *os.File
	temporaryDirectory string
	verifySlots        chan struct{}
	tasks              sync.WaitGroup

	logMutex   sync.Mutex
	requestLog *gzip.Writer

	// The record's mutex guards these.
	endpoints       []*endpoint // Indexed by operator minus 1.
	workerKillCount int
	outcomeCounts   map[string]int
	lastErrors      map[int]error // Each operator's last failed read.
	hasCaughtUp     map[int]bool
}

func main() {
	o := options{submissionCounts: []int{60000}}
	flag.StringVar(&o.petrelPath, "petrel", "bin/petrel", "the petrel binary, for encrypt and verify")
	flag.StringVar(&o.networkPath, "network", "network.json", "the network file")
	flag.StringVar(&o.issuerKeyPath, "issuer-key", "issuer.key", "the issuer's key file")
	flag.StringVar(&o.logPath, "log", "requests.log.gz", "the output file, with a line for each request, header and submission")
	flag.StringVar(&o.faultsPath, "faults", os.DevNull, "the injected faults, read at the end: lines of OPERATOR START END, in Unix seconds; newcomers have the numbers after the first roster")
	flag.StringVar(&o.ledgerPath, "ledger", "", "charge and pay with this build of examples/ledger, in the directory of -network; needs sqlite3")
	flag.Func("entries", "send submissions to the workers in `FILE`, such as the entries.json of cluster init", func(path string) error {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return json.Unmarshal(text, &o.entries)
	})
	flag.IntVar(&o.roundCount, "rounds", 30, "rounds with load; two more are checked after them")
	flag.Func("submissions", "comma-separated `counts` of submissions for successive labels, repeated in a cycle (default 60000)", func(text string) error {
		return json.Unmarshal([]byte("["+text+"]"), &o.submissionCounts)
	})
	flag.IntVar(&o.rate, "rate", 3000, "submissions a second in a burst")
	flag.DurationVar(&o.maxBurst, "max-burst", time.Hour, "the longest burst; a larger label is sent in batch requests, of which -rate go out a second")
	flag.DurationVar(&o.overrun, "overrun", time.Second, "time from the cutoff to the end of a burst")
	flag.IntVar(&o.verifyInterval, "verify-every", 1, "run petrel verify on one round in this many")
	flag.DurationVar(&o.catchUpTimeout, "catch-up-timeout", 10*time.Minute, "time after the last cutoff for all operators to serve all rounds")
	flag.Parse()
	exitCode, err := runCheck(o)
	if err != nil {
		fmt.Fprintln(os.Stderr, "promisecheck:", err)
		exitCode = exitSetupError
	}
	os.Exit(exitCode)
}

func runCheck(o options) (exitCode int, err error) {
	if len(o.submissionCounts) == 0 || min(o.roundCount, slices.Min(o.submissionCounts), o.rate, o.verifyInterval) < 1 || o.maxBurst <= 0 || flag.NArg() > 0 {
		return 0, errors.New("expected only flags, and at least 1 for -rounds, -submissions, -rate, -max-burst and -verify-every")
	}
	networkText, err := os.ReadFile(o.networkPath)
	if err != nil {
		return 0, err
	}
	n := &network{}
	if err := json.Unmarshal(networkText, n); err != nil || n.getRoundDuration() <= 0 || n.Threshold <= len(n.Operators)/2 {
		return 0, errors.Join(fmt.Errorf("%s is not a network file", o.networkPath), err)
	}
	if marker, hasMarker := bytes.CutPrefix(n.CeremonyID[:], []byte("petrel/2/marker")); !hasMarker || marker[0] < 2 {
		return 0, fmt.Errorf("%s lacks the rules of marker 2 from its first label: create a new network", o.networkPath)
	}
	logFile, err := os.Create(o.logPath)
	if err != nil {
		return 0, err
	}
	// A label is encrypted this long before its cutoff: the burst, a second, and 0.2 ms for each submission.
	maxCount := slices.Max(o.submissionCounts)
	leadTime := max(time.Duration(maxCount)*(o.getSendInterval(maxCount)+200*time.Microsecond), n.getRoundDuration()/4) + time.Second
	if o.ledgerPath != "" { // The back end signs a label from the time that the previous one opens.
		leadTime = 2*n.getRoundDuration() - pollInterval
	}
	firstLabel := max(int((time.Since(n.GenesisTime)+leadTime)/n.getRoundDuration()), 0) + 1
	lastRound := firstLabel + o.roundCount + 1
	r := &recorder{
		options: o, record: newRecord(n, firstLabel, lastRound, os.Stdout), requestLog: gzip.NewWriter(logFile),
		verifySlots: make(chan struct{}, 3), outcomeCounts: map[string]int{}, lastErrors: map[int]error{}, hasCaughtUp: map[int]bool{},
	}
	if r.temporaryDirectory, err = os.MkdirTemp("", "promisecheck"); err != nil {
		return 0, err
	}
	defer os.RemoveAll(r.temporaryDirectory)
	var payoutWorkers sync.WaitGroup
	payoutContext, stopPayoutWorkers := context.WithCancel(context.Background())
	defer stopPayoutWorkers()
	if o.ledgerPath != "" {
		if err := r.createLedger(); err != nil {
			return 0, err
		}
		for range payoutWorkerCount {
			payoutWorkers.Go(func() { r.runPayoutWorker(payoutContext) })
		}
	}
	fmt.Printf("checking rounds %d to %d, with cutoffs from %s to %s UTC and min_round_size %d\n", firstLabel, lastRound,
		n.getCutoff(firstLabel).UTC().Format(time.TimeOnly), n.getCutoff(lastRound).UTC().Format(time.TimeOnly), n.MinRoundSize)

	interrupt, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	result, isComplete := make(chan error, 1), false
	go func() { result <- r.recordRounds(leadTime) }()
	select {
	case err = <-result:
		isComplete = err == nil
	case <-interrupt.Done():
	case <-time.After(time.Until(n.getCutoff(lastRound).Add(o.catchUpTimeout))):
		r.runLocked(r.checkCatchUp)
	}
	stopPayoutWorkers()
	payoutWorkers.Wait()
	// Both mutexes stay locked, which stops the remaining goroutines from changing the record before the process exits.
	r.mutex.Lock()
	r.logMutex.Lock()
	faults, faultsErr := readFaults(o.faultsPath, len(n.listOperators()))
	r.faults = faults
	r.checkAll()
	if o.ledgerPath != "" {
		err = errors.Join(err, r.checkLedger())
	}
	r.writeOutcomes(r.requestLog)
	return r.printSummary(isComplete), errors.Join(err, faultsErr, r.requestLog.Close(), logFile.Close())
}

// recordRounds returns when the load has ended and every operator has served every round.
func (r *recorder) recordRounds(leadTime time.Duration) error {
	r.runLocked(r.watchNewOperators)
	r.tasks.Go(r.reportRounds)
	for label := r.firstLabel; label < r.firstLabel+r.roundCount; label++ {
		time.Sleep(time.Until(r.network.getCutoff(label).Add(-leadTime)))
		if !r.waitForKey(label) {
			fmt.Fprintf(r.output, "NOTE label %d has no load, because no header determines its key\n", label)
		} else if err := r.sendLabel(label); err != nil {
			return err
		}
	}
	r.tasks.Wait()
	return nil
}

// waitForKey reports whether the key of label is known before its cutoff.
func (r *recorder) waitForKey(label int) (isKnown bool) {
	for ; ; time.Sleep(pollInterval) {
		if r.runLocked(func() { isKnown = r.isKeyKnown(label) }); isKnown || time.Now().After(r.network.getCutoff(label)) {
			return isKnown
		}
	}
}

func (r *recorder) checkCatchUp() {
	for _, e := range r.endpoints {
		if !r.hasCaughtUp[e.operator] {
			r.addViolation("catch-up", "operator %d is behind %v after the last cutoff: %v", e.operator, r.catchUpTimeout, r.lastErrors[e.operator])
		}
	}
}

// reportViolation is addViolation for callers that do not hold the mutex.
func (r *recorder) reportViolation(promise, format string, arguments ...any) {
	r.runLocked(func() { r.addViolation(promise, format, arguments...) })
}

// newCommand prepares a petrel command.
func (r *recorder) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(r.petrelPath, append(arguments, "--network", r.networkPath)...)
	command.Env = r.getEnvironment()
	return command
}

// getEnvironment gives a child process half of the cores, which leaves the others to a burst. The process keeps its files
// in temporaryDirectory, and signs only with a key in its arguments.
func (r *recorder) getEnvironment() []string {
	return append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/2, 1)),
		"TMPDIR="+r.temporaryDirectory, "XDG_STATE_HOME="+r.temporaryDirectory, "PETREL_ISSUER_KEY=")
}
