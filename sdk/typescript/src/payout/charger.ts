import type { ChargeHistogram } from "./metrics.js";
import { splitInHalf } from "./ranges.js";
import { addCharges, type DebitAccounts, parseCharge, runChargeTransaction } from "./sql-charges.js";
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
  #groupCount = 0;
  /** A transaction is beginning, and takes its group from the queue after that. */
  #isBeginning = false;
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
      const request = { charge: parseCharge(charge), resolve, reject };
      this.#queue.push(request);
      if (this.#canJoinGroup(request)) this.#startGroup();
    }));
  }

  #canJoinGroup({ charge }: ChargeRequest<C>): boolean {
    return !this.#busyAccounts.has(charge.account) && !this.#busyIds.has(charge.id);
  }

  /** Only one group begins at a time, or else the first calls of a burst would each occupy a transaction. */
  #startGroup(): void {
    if (this.#isBeginning || this.#groupCount === this.database.dialect.chargeConcurrency) return;
    this.#isBeginning = true;
    this.#groupCount++;
    let group: ChargeRequest<C>[] | undefined;
    void this.#commitGroup(() => (group ??= this.#takeGroup())).then(() => {
      for (const { charge } of group ?? []) {
        this.#busyAccounts.delete(charge.account);
        this.#busyIds.delete(charge.id);
      }
      this.#groupCount--;
      if (this.#queue.some((request) => this.#canJoinGroup(request))) this.#startGroup();
    });
  }

  #takeGroup(): ChargeRequest<C>[] {
    const [group, waiting]: ChargeRequest<C>[][] = [[], []];
    for (const request of this.#queue) {
      if (group.length < MAX_GROUP_SIZE && this.#canJoinGroup(request)) {
        this.#busyAccounts.add(request.charge.account);
        this.#busyIds.add(request.charge.id);
        group.push(request);
      } else {
        waiting.push(request);
      }
    }
    [this.#queue, this.#isBeginning] = [waiting, false];
    if (group.length === MAX_GROUP_SIZE && waiting.some((request) => this.#canJoinGroup(request))) this.#startGroup();
    return group;
  }

  /**
   * Gives each request of a group its result. It calls `getGroup` only once
   * the transaction has begun, so that the calls of those round trips can still join.
   */
  async #commitGroup(getGroup: () => ChargeRequest<C>[]): Promise<void> {
    let hasBegun = false;
    try {
      const refusals = await runChargeTransaction(this.database, (tx) => {
        hasBegun = true;
        return addCharges(tx, getGroup().map(({ charge }) => charge), this.debit);
      });
      for (const { charge, resolve, reject } of getGroup()) {
        if (refusals.has(charge.account)) reject(refusals.get(charge.account));
        else resolve();
      }
    } catch (error) {
      const group = getGroup();
      const isOutage = !hasBegun || isServerFault(error) || isInterruption(error);
      if (group.length === 1 || (isOutage && !isDeadlock(error))) for (const { reject } of group) reject(error);
      else for (const half of splitInHalf(group)) await this.#commitGroup(() => half);
    }
  }
}
