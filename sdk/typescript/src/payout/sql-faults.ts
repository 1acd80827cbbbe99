// Tells a failure of the database or of a connection from one that a payload or a charge has caused.
import { PayoutError } from "./errors.js";

/** The SQLSTATEs of an expired lock_timeout and of a deadlock. */
const LOCK_CONFLICT_PATTERN = /^(55P03|40P01)$/;
/** The SQLSTATE classes of lost connections, conflicts, exhausted resources, locks, cancellations, I/O errors and damaged data. */
const SERVER_FAULT_PATTERN = /^(08|40|53|55|57|58|XX)\w{3}$/;
/** SQLITE_BUSY, LOCKED, NOMEM, READONLY, INTERRUPT, IOERR, CORRUPT, FULL and CANTOPEN. Some leave the transaction open. */
const SQLITE_FAULT_CODES = [5, 6, 7, 8, 9, 10, 11, 13, 14];
/** The codes with which Node.js and its fetch report a timeout or a failed connection. */
const CONNECTION_FAULT_PATTERN = /^(ECONN\w+|ETIMEDOUT|EPIPE|E(HOST|NET)(UNREACH|DOWN)|ENOTFOUND|EAI_AGAIN|UND_ERR_(SOCKET|\w+_TIMEOUT))$/;
/** The package "pg" reports its timeouts and lost connections without a code. */
const PG_FAULT_PATTERN = /^(Query read timeout|Connection terminated|timeout exceeded when trying to connect|timeout expired|Client .* is not queryable)/;

/** Reports whether `error`, or its cause, has a SQLSTATE of PostgreSQL that matches `pattern`. */
function hasSqlState(error: unknown, pattern: RegExp): error is Error {
  return error instanceof Error && (pattern.test(String((error as { code?: unknown }).code)) || hasSqlState(error.cause, pattern));
}

/** Reports whether `error`, or its cause, is a timeout, a cancellation or a failed connection on the wallet's side. */
export function isInterruption(error: unknown): boolean {
  if (!(error instanceof Error)) return false;
  const hasFaultCode = CONNECTION_FAULT_PATTERN.test(String((error as { code?: unknown }).code));
  return PG_FAULT_PATTERN.test(error.message) || hasFaultCode || ["TimeoutError", "AbortError"].includes(error.name) || isInterruption(error.cause);
}

function isSqliteFault(error: unknown): boolean {
  return error instanceof Error && (SQLITE_FAULT_CODES.includes(((error as { errcode?: number }).errcode ?? 0) & 0xff) || isSqliteFault(error.cause));
}

export function isServerFault(error: unknown): boolean {
  return hasSqlState(error, SERVER_FAULT_PATTERN) || isSqliteFault(error);
}

export function isDeadlock(error: unknown): boolean {
  return hasSqlState(error, /^40P01$/);
}

/** Throws `error`, or the PayoutError `store_busy` for a lock conflict. */
export function throwAsBusy(error: unknown): never {
  if (!hasSqlState(error, LOCK_CONFLICT_PATTERN)) throw error;
  throw new PayoutError("store_busy", `another transaction holds the store's lock: ${error.message}`);
}

/** Returns a text that each database accepts, although `refusal` can quote a payload. */
export function formatRefusal(refusal: unknown): string {
  return String(refusal).replaceAll("\0", "\ufffd");
}
