package payout_test

import (
	"bufio"
	"context"
	"crypto/sha256"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/postgrestest"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/tool/localpostgres"
	"petrel.example/petrel/protocol"
)

// These variables make the test binary a worker, whose directory has network.json.
const workerDirectoryVariable, workerDatabaseVariable = "PETREL_TEST_WORKER_DIRECTORY", "PETREL_TEST_WORKER_DATABASE"

const stepPrefix, refusedIndex = "step: ", payout.RangeSize + 7

var (
	crashOutputCount = flag.Int("crash-outputs", 2*payout.RangeSize+1, "the payments of the round that crashes interrupt")
	crashRefundCount = flag.Int("crash-refunds", 30, "the refunds of that round")
)

func TestMain(m *testing.M) {
	if directory := os.Getenv(workerDirectoryVariable); directory == "" {
		os.Exit(m.Run())
	} else if err := runSteppingWorker(directory, os.Getenv(workerDatabaseVariable)); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// stepTracer stops the process at each step that no worker with its directory has reached, until a line of input.
// A step is the moment before a statement or after a commit, together with the earlier statements of its transaction.
type stepTracer struct {
	directory  string
	isEnabled  atomic.Bool
	mutex      sync.Mutex
	statements map[*pgx.Conn][]string
}

func (s *stepTracer) TraceQueryStart(ctx context.Context, connection *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if strings.HasPrefix(query.SQL, "begin") {
		s.statements[connection] = nil
	} else if query.SQL == "rollback" { // A crash has the same effect.
		return ctx
	}
	s.statements[connection] = slices.Compact(append(s.statements[connection], query.SQL))
	s.stopAtNewStep("before", s.statements[connection])
	return ctx
}

func (s *stepTracer) TraceQueryEnd(_ context.Context, connection *pgx.Conn, result pgx.TraceQueryEndData) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result.CommandTag.String() == "COMMIT" {
		s.stopAtNewStep("after", s.statements[connection])
	}
}

func (s *stepTracer) stopAtNewStep(moment string, statements []string) {
	path := filepath.Join(s.directory, fmt.Sprintf("%s-%x", moment, sha256.Sum256(fmt.Append(nil, statements))))
	if s.isEnabled.Load() && os.Mkdir(path, 0o700) == nil {
		fmt.Printf("%s%s %.50q\n", stepPrefix, moment, statements[len(statements)-1])
		os.Stdin.Read(make([]byte, 1))
	}
}

// runSteppingWorker settles the published rounds, and returns once only refused payments are left.
func runSteppingWorker(directory, url string) error {
	ctx, network := context.Background(), cryptotest.Must(protocol.LoadNetwork(filepath.Join(directory, "network.json")))
	config, tracer := cryptotest.Must(pgx.ParseConfig(url)), &stepTracer{directory: directory, statements: map[*pgx.Conn][]string{}}
	config.Tracer = tracer
	outbox, err := sqlstore.OpenOutbox(ctx, stdlib.OpenDB(*config), sqlstore.PostgreSQL)
	if err != nil {
		return err
	}
	tracer.isEnabled.Store(true)
	pay := func(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
		for _, output := range payments.Outputs {
			if output.Index == refusedIndex {
				return errors.New("malformed payload")
			}
		}
		return recordPayments(ctx, tx, payments)
	}
	go outbox.RunPayments(ctx, pay, func(error) {})
	// With uncharged inputs allowed, only the checkpoint prevents a second payment.
	guarded := payout.GuardAgainstRollback(outbox, filepath.Join(directory, "checkpoint.json"))
	err = payout.Run(ctx, network, guarded, payout.Options{StopAtLatest: true, AllowUnchargedInputs: true})
	for ; err == nil; time.Sleep(20 * time.Millisecond) {
		var backlog sqlstore.Backlog
		backlog, err = outbox.GetBacklog(ctx)
		if backlog.PaymentCount == backlog.RefusedCount {
			break
		}
	}
	return err
}

func TestBooksBalanceAfterACrashAtEachStep(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"worker", "database", "primary"} {
		t.Run(victim, func(t *testing.T) {
			sample.SkipUnlessSelected(t)
			t.Parallel()
			testCrashAtEachStep(t, victim)
		})
	}
}

func testCrashAtEachStep(t *testing.T, victim string) {
	const minStepCount = 45
	sentCount, unsentCount := *crashOutputCount, *crashRefundCount
	// The page cache outlives the server, so it needs no fsync. It loses each commit that the store leaves asynchronous.
	settings := []string{"fsync=off", "synchronous_commit=off", "wal_writer_delay=10s"}
	if victim == "primary" {
		settings = append(settings, "synchronous_standby_names=*")
	}
	server := postgrestest.Start(t, settings...)
	var standby *localpostgres.Server
	if victim == "primary" {
		standby = cryptotest.Must(server.StartStandby(t.Context()))
		defer func() { standby.Stop() }()
	}
	l := &testLedger{t: t, dialect: sqlstore.PostgreSQL, cluster: apitest.Start(t, 3), dataSource: server.FormatURL("postgres")}
	l.db = cryptotest.Must(sql.Open("pgx", l.dataSource))
	defer l.db.Close()
	cryptotest.Must(l.db.Exec("CREATE TABLE entries (kind TEXT, subject TEXT)"))
	l.outbox = l.openOutbox()
	l.Store = l.outbox.Store
	c, directory := l.cluster, t.TempDir()
	expectError(t, os.WriteFile(filepath.Join(directory, "network.json"), c.Encode(), 0o600), nil)
	submissions := c.GenerateSubmissions(1, sentCount+unsentCount)
	l.chargeConcurrently(submissions)
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	for batch := range slices.Chunk(submissions[:sentCount], payout.RangeSize) {
		c.AddSubmissions(batch)
	}
	c.PublishRound() // It pays several ranges, and refunds the unsent charges.

	stopLoad := l.startChargingLoad(3)
	stepCount := 0
	for isDone := false; !isDone; {
		worker := exec.CommandContext(t.Context(), os.Args[0])
		worker.Env = append(os.Environ(), workerDirectoryVariable+"="+directory, workerDatabaseVariable+"="+l.dataSource)
		input, output := cryptotest.Must(worker.StdinPipe()), bufio.NewScanner(cryptotest.Must(worker.StdoutPipe()))
		expectError(t, worker.Start(), nil)
		earlierStepCount := stepCount
		for output.Scan() {
			t.Log(output.Text())
			if !strings.HasPrefix(output.Text(), stepPrefix) {
				continue
			}
			stepCount++
			switch victim {
			case "worker":
				worker.Process.Kill()
				continue
			case "database":
				expectError(t, server.Crash(t.Context()), nil)
			case "primary":
				standby = l.failOver(server, standby)
			}
			input.Write([]byte{'\n'})
		}
		err := worker.Wait()
		isDone = stepCount == earlierStepCount
		if isDone {
			expectError(t, err, nil)
		}
	}
	loadCount := stopLoad()
	t.Logf("%d crashes during %d charges", stepCount, loadCount)
	if stepCount < minStepCount || loadCount < stepCount {
		t.Errorf("expected at least %d crashes, and a charge for each", minStepCount)
	}

	l.db.SetMaxIdleConns(0) // It drops the connections that a crash has broken.
	l.db.SetMaxIdleConns(8)
	l.expectRowCount(fmt.Sprint("petrel_outbox WHERE attempt_count > 0 AND output_index = ", refusedIndex), 1)
	cryptotest.Must(l.db.Exec("UPDATE petrel_outbox SET due_at = 0"))
	l.payDue()
	l.expectEntries(len(submissions)+loadCount, sentCount, unsentCount)
	l.expectRowCount("petrel_charges WHERE status = 'published' AND round = 2", sentCount)
	l.expectRowCount("petrel_charges JOIN entries ON subject = submission_id AND kind = 'refund' AND status = 'expired'", unsentCount)
	c.PublishRound()
	c.PublishRound()
	expectError(t, l.catchUp(l, payout.Options{}), nil)
	l.expectEntries(len(submissions)+loadCount, sentCount, unsentCount+loadCount)
	for _, table := range []string{"petrel_outbox", "petrel_outbox_ranges", "petrel_staged_inputs"} {
		l.expectRowCount(table, 0)
	}
}

// failOver replaces the primary once it has a commit that standby lacks, and returns the next standby.
func (l *testLedger) failOver(primary, standby *localpostgres.Server) *localpostgres.Server {
	expectError(l.t, standby.Stop(), nil)
	clustertest.WaitUntil(l.t, time.Millisecond, func() error {
		var pid int
		return l.db.QueryRow("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'").Scan(&pid)
	})
	expectError(l.t, primary.FailOver(l.t.Context()), nil)
	return cryptotest.Must(primary.StartStandby(l.t.Context()))
}

// startChargingLoad repeats each charge until it is confirmed, and never after that. stopLoad returns their number.
func (l *testLedger) startChargingLoad(label uint64) (stopLoad func() int) {
	var callers sync.WaitGroup
	var confirmedCount atomic.Int64
	var shouldStop atomic.Bool
	ctx, charger := l.t.Context(), l.NewCharger(recordDebits)
	for range 8 {
		callers.Go(func() {
			ticker := time.NewTicker(20 * time.Millisecond)
			defer ticker.Stop()
			for ; !shouldStop.Load() && ctx.Err() == nil; <-ticker.C {
				charge := l.generateCharges(label, 1)[0]
				charge.WithdrawalKey = "order"
				for charger.AddCharge(ctx, charge) != nil && ctx.Err() == nil {
					<-ticker.C
				}
				confirmedCount.Add(1)
			}
		})
	}
	return func() int {
		shouldStop.Store(true)
		callers.Wait()
		return int(confirmedCount.Load())
	}
}
