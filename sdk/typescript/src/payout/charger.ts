import type { ChargeHistogram } from "./metrics.js";
import { splitInHalf } from "./ranges.js";
import { commitCharges, type DebitAccounts, parseCharge } from "./sql-charges.js";
import type { SqlDatabase } from "./sql-database.js";
import { isDeadlock, isInterruption, isServerFault } from "./sql-faults.js";
import type { Charge } from "./store.js";

const MAX_GROUP_SIZE = 1000;

interface ChargeRequest<C> {
  charge: C;
  resolve: () => void;
  reject: (error: unknown) => void;
}

/** Adds the charges of concurrent calls in shared transactions. A process needs only one, from `createCharger`. */
export class Charger<C extends Charge = Charge> {
  #queue: ChargeRequest<C>[] = [];
  #taskCount = 0;
  /** The accounts and submissions of the open groups. A second charge of one waits in the queue. */
  readonly #busyAccounts = new Set<string>();
  readonly #busyIds = new Set<string>();

  constructor(
    private readonly database: SqlDatabase,
    private readonly debit: DebitAccounts<C>,
    private readonly histogram: ChargeHistogram,
  ) {}

  /**
   * Resolves once `charge` and its debit are durable. Only then release the submission's signature. It debits nothing
   * for a charge that is pending or published, so a device can repeat its request after any error. It throws the
   * refusals of SqlStore.addCharge and that of the debit function, which also receives any other member of `charge`.
   */
  addCharge(charge: C): Promise<void> {
    return this.histogram.measureCall(() => new Promise((resolve, reject) => {
      this.#queue.push({ charge: parseCharge(charge), resolve, reject });
      if (this.#taskCount < this.database.dialect.concurrency) void this.#commitGroups();
    }));
  }

  /** Ends if it can take no request. Each one that stays in the queue then waits for the group of another task. */
  async #commitGroups(): Promise<void> {
    this.#taskCount++;
    await new Promise((resolve) => setImmediate(resolve)); // The calls of this turn of the event loop join the group.
    for (let group = this.#takeGroup(); group.length > 0; group = this.#takeGroup()) {
      await this.#commitGroup(group);
      for (const { charge } of group) {
        this.#busyAccounts.delete(charge.account);
        this.#busyIds.delete(charge.id);
      }
    }
    this.#taskCount--;
  }

  #takeGroup(): ChargeRequest<C>[] {
    const [group, waiting]: ChargeRequest<C>[][] = [[], []];
    for (const request of this.#queue) {
      const { account, id } = request.charge;
      if (group.length === MAX_GROUP_SIZE || this.#busyAccounts.has(account) || this.#busyIds.has(id)) {
        waiting.push(request);
      } else {
        this.#busyAccounts.add(account);
        this.#busyIds.add(id);
        group.push(request);
      }
    }
    this.#queue = waiting;
    return group;
  }

  /** Gives each request its result. */
  async #commitGroup(group: ChargeRequest<C>[]): Promise<void> {
    let hasBegun = false;
    try {
      const charges = group.map(({ charge }) => charge);
      const refusals = await commitCharges(this.database, charges, this.debit, () => (hasBegun = true));
      for (const { charge, resolve, reject } of group) {
        if (refusals.has(charge.account)) reject(refusals.get(charge.account));
        else resolve();
      }
    } catch (error) {
      const isOutage = !hasBegun || isServerFault(error) || isInterruption(error);
      if (group.length === 1 || (isOutage && !isDeadlock(error))) for (const { reject } of group) reject(error);
      else for (const half of splitInHalf(group)) await this.#commitGroup(half);
    }
  }
}
