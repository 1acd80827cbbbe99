// "petrel-sdk/payout": the payout loop and its SQL store.
export { type Checkpoint, type Closure, isLabelDecided } from "./checkpoint.js";
export { PayoutError } from "./errors.js";
export { abandonNetwork, type PayoutOptions, runPayoutLoop } from "./loop.js";
export { type SqlDatabase, type SqlQuery, wrapPostgres, wrapSqlite } from "./sql-database.js";
export { type ApplySettlement, type Outcome, SqlStore } from "./sql-store.js";
export type { Charge, PayoutStore, Settle, Settlement } from "./store.js";
