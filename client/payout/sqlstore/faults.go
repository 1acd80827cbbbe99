package sqlstore

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"petrel.example/petrel/client/payout"
)

// The SQLSTATEs of an expired lock_timeout and of a deadlock.
const lockTimeoutState, deadlockState = "55P03", "40P01"

// serverFaultPattern matches the SQLSTATE classes of lost connections, conflicts, exhausted resources, locks,
// cancellations, I/O errors and damaged data.
var serverFaultPattern = regexp.MustCompile(`^(08|40|53|55|57|58|XX)`)

// sqliteFaultCodes are SQLITE_BUSY, LOCKED, NOMEM, READONLY, INTERRUPT, IOERR, CORRUPT, FULL and CANTOPEN. Some leave
// the transaction open.
var sqliteFaultCodes = []int{5, 6, 7, 8, 9, 10, 11, 13, 14}

// codeError is the error type of modernc.org/sqlite. The low byte of its code is the primary result code.
type codeError interface {
	error
	Code() int
}

func isServerFault(err error) bool {
	coded, hasCode := errors.AsType[codeError](err)
	if hasCode && slices.Contains(sqliteFaultCodes, coded.Code()&0xff) {
		return true
	}
	failure, hasState := errors.AsType[stateError](err)
	return hasState && serverFaultPattern.MatchString(failure.SQLState())
}

// isInterruption reports whether err is a timeout, a cancellation or a failed connection on the wallet's side.
func isInterruption(err error) bool {
	if failure, isNetworkError := errors.AsType[net.Error](err); isNetworkError && failure.Timeout() {
		return true
	} else if failure, isURLError := errors.AsType[*url.Error](err); isURLError && failure.Op != "parse" {
		return true // A request got no response.
	}
	_, isConnectionError := errors.AsType[*net.OpError](err)
	return isConnectionError || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) ||
		errors.Is(err, driver.ErrBadConn)
}

// stateError is the error type of the PostgreSQL drivers.
type stateError interface {
	error
	SQLState() string
}

func hasSQLState(err error, states ...string) bool {
	failure, hasState := errors.AsType[stateError](err)
	return hasState && slices.Contains(states, failure.SQLState())
}

// markBusy adds payout.ErrStoreBusy to the error of a lock conflict.
func markBusy(err error) error {
	if hasSQLState(err, lockTimeoutState, deadlockState) && !errors.Is(err, payout.ErrStoreBusy) {
		return fmt.Errorf("%w: %w", payout.ErrStoreBusy, err)
	}
	return err
}

// formatRefusal returns a text that each database accepts, although refusal can quote a payload.
func formatRefusal(refusal error) string {
	return strings.ReplaceAll(strings.ToValidUTF8(refusal.Error(), "\ufffd"), "\x00", "\ufffd")
}
