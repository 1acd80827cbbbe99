// Finds the outputs that the wallet's function refuses, in the rounds of the option `setAsideRounds`.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Output } from "../client/follow.js";
import { runGuarded, type SqlQuery } from "./sql-database.js";
import { formatRefusal, isInterruption, isServerFault } from "./sql-faults.js";
import type { Transaction } from "./sql-statements.js";
import { cloneSettlement, type Settlement } from "./store.js";

/** Reads only the tables with a deferred foreign key. */
const LIST_SQLITE_DEFERRED_VIOLATIONS = `SELECT tables.name FROM sqlite_master AS tables CROSS JOIN pragma_foreign_key_check(tables.name)
  WHERE tables.type = 'table' AND tables.sql LIKE '%INITIALLY%DEFERRED%' AND (SELECT foreign_keys FROM pragma_foreign_keys)`;

/** Ends a search without the charges, because the result of the wallet's function depends on them. */
class ChargesNeeded extends Error {}

/** Returns `settlement` without the outputs that `apply` refuses, and adds those to petrel_refused_outputs. */
export async function setAsideRefusedOutputs(
  { query, dialect: { lockStatements } }: Transaction, settlement: Settlement,
  apply: (query: SqlQuery, settlement: Settlement) => Promise<unknown>,
): Promise<Settlement> {
  // These checks would otherwise fail only the commit. In SQLite, rows from a time without enforcement do not.
  const countDeferredViolations = async (): Promise<number> => (await query(lockStatements ? "SET CONSTRAINTS ALL IMMEDIATE" : LIST_SQLITE_DEFERRED_VIOLATIONS)).length;
  const earlierCount = lockStatements ? 0 : await countDeferredViolations();
  let shouldCheckDeferred = false;
  const probeOutputs = (outputs: Output[], omitsCharges = false): ReturnType<typeof probeSettlement> =>
    probeSettlement({ ...settlement, outputs, ...(omitsCharges && { published: [], expired: [], otherPublications: [] }) });
  /** Calls `apply` with `probed`, undoes its writes, and returns its error. It throws a failure that no payload has caused. */
  async function probeSettlement(probed: Settlement): Promise<{ error: unknown } | undefined> {
    let refusal: { error: unknown } | undefined;
    await query("SAVEPOINT petrel_probe");
    try {
      // The probe has its own query, so that a concurrent task of a failed `apply` cannot write after the rollback.
      await runGuarded(query, (probeQuery) => apply(probeQuery, cloneSettlement(probed)));
      if (shouldCheckDeferred && (await countDeferredViolations()) > earlierCount) throw new Error("a deferred FOREIGN KEY constraint failed");
    } catch (error) {
      if (isServerFault(error) || isInterruption(error)) throw error;
      refusal = { error };
    }
    await query("ROLLBACK TO petrel_probe");
    await query("RELEASE petrel_probe");
    return refusal;
  }
  /** Returns the candidates that `apply` accepts after `accepted`, and records the others. Without `accepted`, it filters each half alone before it joins them, so that most probes are small. */
  async function selectAccepted(accepted: Output[], candidates: Output[], omitsCharges: boolean): Promise<Output[]> {
    const refusal = candidates.length > 0 && (await probeOutputs(accepted.concat(candidates), omitsCharges));
    if (!refusal) return candidates;
    const middle = Math.floor(candidates.length / 2);
    if (middle > 0) {
      const first = await selectAccepted(accepted, candidates.slice(0, middle), omitsCharges);
      const second = accepted.length === 0 && first.length > 0 ? await selectAccepted([], candidates.slice(middle), omitsCharges) : candidates.slice(middle);
      // Two outputs can conflict only with each other, as equal payloads do under a unique key.
      return first.concat(await selectAccepted(accepted.concat(first), second, omitsCharges));
    }
    const confirmed = omitsCharges ? await probeOutputs(accepted.concat(candidates)) : refusal;
    if (!confirmed) throw new ChargesNeeded();
    const [{ id, round, index, payload }] = candidates;
    await query("INSERT INTO petrel_refused_outputs VALUES ($1, $2, $3, $4, $5)",
      [id.split(":")[0], round, index, bytesToHex(payload), formatRefusal(confirmed.error)]);
    return [];
  }
  /** Searches without the charges, which keeps the probes small. If a probe with the charges contradicts that search, it undoes it and repeats it with them. */
  async function filterOutputs(candidates: Output[]): Promise<Output[]> {
    await query("SAVEPOINT petrel_filter");
    let accepted = await selectAccepted([], candidates, true).catch((error: unknown): undefined => {
      if (!(error instanceof ChargesNeeded)) throw error;
    });
    if (!accepted || (await probeOutputs(accepted))) {
      await query("ROLLBACK TO petrel_filter");
      accepted = await selectAccepted([], candidates, false);
    }
    await query("RELEASE petrel_filter");
    return accepted;
  }
  const refusal = await probeOutputs([]);
  if (refusal) throw refusal.error; // It depends on no output.
  const filtered = { ...settlement, outputs: await filterOutputs(settlement.outputs) };
  // A deferred constraint can depend on outputs that a probe omits, so it counts only if the whole settlement violates it.
  shouldCheckDeferred = true;
  const violation = await probeSettlement(filtered);
  if (!violation) return filtered;
  const outputs = await filterOutputs(filtered.outputs);
  if (outputs.length === 0 && filtered.outputs.length > 1) throw violation.error;
  return { ...settlement, outputs };
}
