/**
 * Runs `count` calls of `task` at a time. The first failure aborts their signal,
 * and is thrown once all have ended, so that no transaction outlasts the caller.
 */
export async function runConcurrently(count: number, task: (signal: AbortSignal) => Promise<void>): Promise<void> {
  const controller = new AbortController();
  const failures: unknown[] = [];
  await Promise.all(Array.from({ length: count }, () => task(controller.signal).catch((error: unknown) => {
    failures.push(error);
    controller.abort();
  })));
  if (failures.length > 0) throw failures[0];
}
