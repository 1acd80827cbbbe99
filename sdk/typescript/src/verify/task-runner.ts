/** What a module needs of the WorkerPool, which itself imports every module that has a task. */
export interface TaskRunner<Tasks extends Record<string, (...parameters: never[]) => unknown>> {
  readonly threadCount: number;
  run<Name extends keyof Tasks>(name: Name, ...parameters: Parameters<Tasks[Name]>): Promise<Awaited<ReturnType<Tasks[Name]>>>;
}
