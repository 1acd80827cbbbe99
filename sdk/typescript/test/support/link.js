// A link of limited capacity, in virtual time.
import { setImmediate as waitForImmediate } from "node:timers/promises";

const TICK_MS = 50;

/**
 * Replaces the clocks and timers until test `t` ends. `transfer(size, signal, maxRate)` resolves once `size` bytes have crossed
 * the link, whose capacity all transfers share equally. `runUntilSettled(promise)` advances the time, and returns the promise's result.
 */
export function startLink(t, bytesPerSecond) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const transfers = new Set();
  const link = { bytesPerSecond, transferredSize: 0, timeMs: 0 };
  const getTime = performance.now;
  performance.now = () => link.timeMs; // A mock would record millions of calls.
  t.after(() => (performance.now = getTime));
  link.transfer = (size, signal, maxRate = Infinity) => new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const abortTransfer = () => transfers.delete(transfer) && reject(signal.reason);
    const transfer = { size, maxRate, finish: () => resolve(signal.removeEventListener("abort", abortTransfer)) };
    transfers.add(transfer);
    signal.addEventListener("abort", abortTransfer);
  });
  link.runUntilSettled = async (promise, timeoutMs) => {
    let isSettled = false;
    promise.catch(() => undefined).then(() => (isSettled = true));
    for (const deadline = link.timeMs + timeoutMs; !isSettled; await waitForImmediate()) {
      if (link.timeMs > deadline) throw new Error(`not settled after ${timeoutMs} ms and ${link.transferredSize} bytes`);
      let [capacity, remainingCount] = [(link.bytesPerSecond * TICK_MS) / 1000, transfers.size];
      const getDemand = ({ size, maxRate }) => Math.min(size, (maxRate * TICK_MS) / 1000);
      for (const transfer of [...transfers].sort((a, b) => getDemand(a) - getDemand(b))) {
        const size = Math.min(getDemand(transfer), capacity / remainingCount--);
        [capacity, link.transferredSize] = [capacity - size, link.transferredSize + size];
        if ((transfer.size -= size) <= 0 && transfers.delete(transfer)) transfer.finish();
      }
      link.timeMs += TICK_MS;
      t.mock.timers.tick(TICK_MS);
    }
    return promise;
  };
  return link;
}
