// "petrel-sdk/payout": the payout loop and its SQL store.
export type { RoundRange } from "../client/follow.js";
export { abandonNetwork, type AbandonOptions } from "./abandon.js";
export type { Charger } from "./charger.js";
export { type Checkpoint, type Closure, describeUnreachableNetwork, type Exception, isLabelDecided, type RecordedRounds } from "./checkpoint.js";
export { PayoutError } from "./errors.js";
export { runPayoutLoop } from "./loop.js";
export { PayoutMetrics } from "./metrics.js";
export type { PayoutOptions } from "./options.js";
export { type CheckpointCopy, guardAgainstRollback } from "./rollback.js";
export type { Outcome } from "./sql-charge-rows.js";
export type { DebitAccounts, Refusals } from "./sql-charges.js";
export { type SqlDatabase, type SqlQuery, wrapPostgres, wrapSqlite } from "./sql-database.js";
export { type Backlog, type PaymentOptions, SqlOutbox } from "./sql-outbox.js";
export type { MakePayments } from "./sql-payer.js";
export type { Payments } from "./sql-payment-rows.js";
export { type ApplySettlement, SqlStore } from "./sql-store.js";
export type { Charge, PayoutStore, Publication, Settle, Settlement, StagedRange, Staging } from "./store.js";
export { isLabelBeforeStart, isLabelUnrecorded } from "./unread.js";
