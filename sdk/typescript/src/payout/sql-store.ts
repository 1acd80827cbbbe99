import type { SubmissionReference } from "../client/client.js";
import { check, getLabel, parseSubmissionId } from "../protocol/index.js";
import { hex32 } from "../protocol/json.js";
import { type Checkpoint, isLabelDecided } from "./checkpoint.js";
import { PayoutError } from "./errors.js";
import type { SqlDatabase, SqlQuery } from "./sql-database.js";
import type { Charge, PayoutStore, Settle, Settlement } from "./store.js";

const SCHEMA = [
  "CREATE TABLE IF NOT EXISTS petrel_checkpoint (id INTEGER PRIMARY KEY, checkpoint TEXT NOT NULL)",
  `CREATE TABLE IF NOT EXISTS petrel_charges (
    submission_id TEXT PRIMARY KEY, network_id TEXT NOT NULL, account TEXT NOT NULL, status TEXT NOT NULL, round BIGINT NOT NULL)`,
  "CREATE INDEX IF NOT EXISTS petrel_pending_charges ON petrel_charges (status) WHERE status = 'pending'",
];
/** The number of charges in one UPDATE statement. */
const UPDATE_BATCH_SIZE = 1000;

/** The state of a submission by the rounds that the store has consumed. */
export interface Outcome {
  /** `unknown` is a submission that has no charge but can still get one. `published` and `expired` are final. */
  status: "unknown" | "pending" | "published" | "expired";
  /** The round that published the submission, or 0. */
  round: number;
}

/** Pays the `outputs` of a settlement and refunds its `expired` charges. It must act only through `query`, because the transaction can still fail afterwards. */
export type ApplySettlement = (query: SqlQuery, settlement: Settlement) => Promise<unknown>;

/**
 * A PayoutStore in the wallet's own database, which several processes can share. It creates the tables petrel_checkpoint and
 * petrel_charges. The Go package uses the same two, so the back end and the payout worker can be in different languages.
 */
export class SqlStore implements PayoutStore {
  private constructor(
    private readonly database: SqlDatabase,
    private readonly applySettlement: ApplySettlement | undefined,
  ) {}

  /** A process that only adds charges needs no `applySettlement`. */
  static async open(database: SqlDatabase, applySettlement?: ApplySettlement): Promise<SqlStore> {
    await database.runTransaction(async (query) => {
      if (database.lockStatements) await query(database.lockStatements.schema);
      for (const statement of SCHEMA) await query(statement);
    });
    return new SqlStore(database, applySettlement);
  }

  loadCheckpoint(): Promise<Checkpoint | undefined> {
    return this.database.runTransaction(readCheckpoint);
  }

  /** In PostgreSQL, new charges wait for this transaction only if it closes a network. */
  async commit(settle: Settle): Promise<void> {
    const { database: { lockStatements }, applySettlement } = this;
    check(applySettlement !== undefined, "the store was opened without applySettlement, so it can neither pay nor refund");
    await this.database.runTransaction(async (query) => {
      if (lockStatements) await query(lockStatements.checkpoint);
      const stored = await readCheckpoint(query);
      let settlement = settle(stored, await listPendingCharges(query));
      if (settlement.closesNetwork && lockStatements) {
        await query(lockStatements.charges); // No later round would refund a charge that is being added now, so wait for those.
        settlement = settle(stored, await listPendingCharges(query));
      }
      await writeOutcome(query, settlement.published, { status: "published", round: settlement.header?.round ?? 0 });
      await writeOutcome(query, settlement.expired, { status: "expired", round: 0 });
      await query("INSERT INTO petrel_checkpoint VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET checkpoint = excluded.checkpoint", [JSON.stringify(settlement.checkpoint)]);
      await applySettlement(query, settlement);
    });
  }

  /**
   * Records `charge` and calls `debit` in one transaction. For a charge that is pending or published it does neither, so a device can
   * repeat its request. Release the submission's signature only after this has resolved. Throws a PayoutError: `expired` or `other_account`.
   */
  async addCharge(charge: Charge, debit: (query: SqlQuery) => Promise<unknown>): Promise<void> {
    const { networkId, id } = parseReference(charge);
    check(typeof charge.account === "string", "account must be a string");
    await this.database.runTransaction(async (query) => {
      if (this.database.lockStatements) await query(this.database.lockStatements.chargesShared);
      if ((await readOutcome(query, { networkId, id })).status === "expired") throw new PayoutError("expired", "the submission is never paid, and nothing is owed for it");
      const inserted = await query("INSERT INTO petrel_charges VALUES ($1, $2, $3, 'pending', 0) ON CONFLICT DO NOTHING RETURNING account", [id, networkId, charge.account]);
      if (inserted.length > 0) {
        await debit(query);
      } else if ((await query("SELECT account FROM petrel_charges WHERE submission_id = $1", [id]))[0].account !== charge.account) {
        throw new PayoutError("other_account", "the submission belongs to another account");
      }
    });
  }

  /** A device may encrypt its payload again once the status is `expired`. */
  getOutcome(reference: SubmissionReference): Promise<Outcome> {
    return this.database.runTransaction((query) => readOutcome(query, parseReference(reference)));
  }
}

/** IDs are compared as text, so only the canonical form may be stored. */
function parseReference({ networkId, id }: SubmissionReference): SubmissionReference {
  return { networkId: hex32.parse(networkId, "networkId"), id: parseSubmissionId(id) };
}

async function readCheckpoint(query: SqlQuery): Promise<Checkpoint | undefined> {
  const [row] = await query("SELECT checkpoint FROM petrel_checkpoint");
  return row && JSON.parse(row.checkpoint as string);
}

async function listPendingCharges(query: SqlQuery): Promise<Charge[]> {
  const rows = await query("SELECT submission_id, network_id, account FROM petrel_charges WHERE status = 'pending'");
  return rows.map((row) => ({ networkId: row.network_id, id: row.submission_id, account: row.account }) as Charge);
}

async function readOutcome(query: SqlQuery, { networkId, id }: SubmissionReference): Promise<Outcome> {
  // In the other order, a charge that is added and published between the two reads would appear expired.
  const checkpoint = await readCheckpoint(query);
  const [row] = await query("SELECT status, round FROM petrel_charges WHERE submission_id = $1", [id]);
  if (row) return { status: row.status as Outcome["status"], round: Number(row.round) };
  return { status: isLabelDecided(checkpoint, networkId, getLabel(id)) ? "expired" : "unknown", round: 0 };
}

async function writeOutcome(query: SqlQuery, charges: Charge[], { status, round }: Outcome): Promise<void> {
  for (let start = 0; start < charges.length; start += UPDATE_BATCH_SIZE) {
    const ids = charges.slice(start, start + UPDATE_BATCH_SIZE).map(({ id }) => id);
    await query(`UPDATE petrel_charges SET status = $1, round = $2 WHERE submission_id IN (${ids.map((_, index) => `$${index + 3}`).join()})`, [status, round, ...ids]);
  }
}
