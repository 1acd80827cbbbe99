// "petrel-sdk/payout": the payout loop and its SQL store.
export { abandonNetwork, type AbandonOptions } from "./abandon.js";
export { type Checkpoint, type Closure, describeUnreachableNetwork, type Exception, isLabelDecided, type RecordedRounds } from "./checkpoint.js";
export { PayoutError } from "./errors.js";
export { runPayoutLoop } from "./loop.js";
export type { PayoutOptions } from "./options.js";
export { type CheckpointCopy, guardAgainstRollback } from "./rollback.js";
export type { Outcome } from "./sql-charges.js";
export { type SqlDatabase, type SqlQuery, wrapPostgres, wrapSqlite } from "./sql-database.js";
export { type ApplySettlement, SqlStore } from "./sql-store.js";
export type { Charge, PayoutStore, Publication, Settle, Settlement } from "./store.js";
export { isLabelBeforeStart, isLabelUnrecorded } from "./unread.js";
