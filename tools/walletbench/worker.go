//go:build linux

package main

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	verifierName   = "verifier"
	typescriptName = "typescript"
	runDatabase    = "run"
	pollInterval   = 10 * time.Millisecond
)

// runResult is one run of the verifier or of a worker.
type runResult struct {
	Program string `json:"program"`
	// StartupSeconds is the time in which the process loads its code and the network file, and opens its store. The other
	// times count from its end, before the program's first request. It is 0 for a program that prints no start time.
	StartupSeconds float64 `json:"startup_seconds"`
	// Seconds ends with the verification, or with the commit that makes the round payable.
	Seconds float64 `json:"seconds"`
	// PaySeconds ends when the wallet has made every payment, and OutcomeSeconds when every charge is published.
	PaySeconds     float64 `json:"pay_seconds,omitempty"`
	OutcomeSeconds float64 `json:"outcome_seconds,omitempty"`
	PaidCount      int     `json:"paid_count,omitempty"`
	MaxRSSBytes    int64   `json:"max_rss_bytes,omitempty"` // Of the worker's main process.
}

func (r runResult) String() string {
	if r.Program == verifierName {
		return fmt.Sprintf("started in %.2f s, then verified in %.2f s", r.StartupSeconds, r.Seconds)
	}
	return fmt.Sprintf(
		"%s: started in %.2f s, then settled in %.2f s, %d paid in %.2f s, outcomes recorded in %.2f s, %d MiB",
		r.Program, r.StartupSeconds, r.Seconds, r.PaidCount, r.PaySeconds, r.OutcomeSeconds, r.MaxRSSBytes>>20)
}

func findMedianRun(runs []runResult, program string) runResult {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run runResult) bool { return run.Program != program })
	slices.SortFunc(runs, func(a, b runResult) int { return cmp.Compare(a.Seconds, b.Seconds) })
	return runs[len(runs)/2]
}

func (b *bench) newCommand(ctx context.Context, name string) *exec.Cmd {
	arguments := []string{name}
	switch name {
	case verifierName, "go", "go" + tokenSuffix, "callback":
		arguments = []string{"/proc/self/exe", "--child", name, fmt.Sprint("--round=", *roundNumber),
			"--verify-workers=" + strings.Join(*verifyWorkers, ","), "--worker-secret=" + *workerSecretPath}
	case typescriptName, typescriptName + tokenSuffix:
		arguments = []string{"node", "sdk/typescript/bench/wallet-worker.js", name}
	}
	return b.newProgramCommand(ctx, runDatabase, arguments...)
}

func (b *bench) newProgramCommand(ctx context.Context, database string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(
		os.Environ(),
		"PETREL_NETWORK="+b.networkPath,
		"DATABASE_URL="+b.formatDelayedURL(database),
		"TOKEN_KEYS="+formatTokenKeys(),
		"PETREL_EXECUTABLE="+b.executablePath,
	)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// timeProgram runs the verifier, or a worker until it has paid inputCount outputs.
func (b *bench) timeProgram(ctx context.Context, name string, inputCount int) (result runResult, err error) {
	result.Program = name
	var output strings.Builder
	if name == verifierName {
		command, start := b.newCommand(ctx, name), time.Now()
		command.Stdout = &output
		err := command.Run()
		result.Seconds = time.Since(start).Seconds()
		result.separateStartup(start, output.String())
		return result, err
	}
	if err := b.createDatabase(ctx, runDatabase, chargedDatabase); err != nil {
		return result, err
	}
	db, err := sql.Open("pgx", b.postgres.FormatURL(runDatabase))
	if err != nil {
		return result, err
	}
	defer db.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	command, start := b.newCommand(ctx, name), time.Now()
	command.Stdout = &output
	if err := command.Start(); err != nil {
		return result, err
	}
	hasExited := make(chan struct{})
	go func() {
		cancel(fmt.Errorf("the worker has exited: %v", command.Wait()))
		close(hasExited)
	}()
	if err = result.watchProgress(ctx, db, start); err == nil {
		result.MaxRSSBytes, err = readPeakRSS(command.Process.Pid)
	}
	if err == nil {
		err = result.checkBooks(ctx, db, inputCount)
	}
	err = cmp.Or(context.Cause(ctx), err)
	cancel(nil)
	<-hasExited
	result.separateStartup(start, output.String())
	return result, err
}

// separateStartup takes the result of printStartTime from the output of a process that began at start.
func (r *runResult) separateStartup(start time.Time, output string) {
	milliseconds, err := strconv.ParseInt(strings.TrimSpace(output), 10, 64)
	if err != nil {
		return
	}
	r.StartupSeconds = time.UnixMilli(milliseconds).Sub(start).Seconds()
	for _, seconds := range []*float64{&r.Seconds, &r.PaySeconds, &r.OutcomeSeconds} {
		*seconds = max(*seconds-r.StartupSeconds, 0)
	}
}

// watchProgress takes the times from the database, so that they mean the same for every worker.
func (r *runResult) watchProgress(ctx context.Context, db *sql.DB, start time.Time) error {
	for ; r.PaySeconds == 0 || r.OutcomeSeconds == 0; time.Sleep(pollInterval) {
		var isSettled, hasPayments, hasInputs bool
		err := db.QueryRowContext(ctx, `SELECT
			EXISTS (SELECT FROM petrel_checkpoint WHERE (checkpoint::json->'header'->>'round')::bigint >= $1),
			EXISTS (SELECT FROM petrel_outbox_ranges) OR EXISTS (SELECT FROM petrel_outbox),
			EXISTS (SELECT FROM petrel_staged_inputs)`, *roundNumber).Scan(&isSettled, &hasPayments, &hasInputs)
		if err != nil {
			return err
		}
		phases := map[*float64]bool{&r.Seconds: true, &r.PaySeconds: !hasPayments, &r.OutcomeSeconds: !hasInputs}
		for seconds, isDone := range phases {
			if isSettled && isDone && *seconds == 0 {
				*seconds = time.Since(start).Seconds()
			}
		}
	}
	return nil
}

// checkBooks sets r.PaidCount, and fails unless each recipient has one entry and each charge is published.
func (r *runResult) checkBooks(ctx context.Context, db *sql.DB, inputCount int) error {
	var recipientCount, publishedCount int
	err := db.QueryRowContext(ctx, `SELECT count(*), count(DISTINCT account),
		(SELECT count(*) FROM petrel_charges WHERE status = 'published') FROM entries`).
		Scan(&r.PaidCount, &recipientCount, &publishedCount)
	if err == nil && (r.PaidCount != inputCount || recipientCount != inputCount || publishedCount != inputCount) {
		return fmt.Errorf("%d payments to %d recipients and %d published charges, expected %d of each",
			r.PaidCount, recipientCount, publishedCount, inputCount)
	}
	return err
}

// readPeakRSS does not use the child's rusage, which starts at the peak of its parent.
func readPeakRSS(pid int) (byteCount int64, err error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err == nil {
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		_, err = fmt.Sscan(value, &byteCount)
	}
	return byteCount << 10, err
}
