import { inBrowser } from "./cluster.js";

interface LockOptions {
  mode?: "shared";
  steal?: boolean;
  ifAvailable?: boolean;
  signal?: AbortSignal;
}

/** What we use of the browser's Web Locks. It frees a tab's locks when the tab goes. */
interface LockManager {
  request(name: string, options: LockOptions, during: (lock: unknown) => unknown): Promise<unknown>;
  query(): Promise<{ held: { name: string }[] }>;
}

const manager = (globalThis as { navigator?: { locks?: LockManager } }).navigator?.locks;

/** A page that is neither https nor local has none. */
export const hasLocks = inBrowser && manager !== undefined;

/** Waits for a lock, and keeps it until the signal aborts. `stolen` is called if another takes it before that. */
export function hold(name: string, until: AbortSignal, options: LockOptions = {}, stolen?: () => void): Promise<void> {
  return new Promise((granted, failed) => {
    const during = () => {
      until.throwIfAborted();
      granted();
      return new Promise((release) => until.addEventListener("abort", release));
    };
    manager!.request(name, options.steal ? options : { ...options, signal: until }, during).catch((cause: unknown) => {
      failed(cause);
      if (!until.aborted) stolen?.();
    });
  });
}

/** Takes a lock until the signal aborts, unless another has it, and reports whether it did. */
export function holdIfFree(name: string, until: AbortSignal): Promise<boolean> {
  return new Promise((answer, failed) => {
    const during = (lock: unknown) => {
      answer(lock !== null);
      return lock === null || until.aborted ? undefined : new Promise((release) => until.addEventListener("abort", release));
    };
    manager!.request(name, { ifAvailable: true }, during).catch(failed);
  });
}

/** Runs something under a lock, or without it if that takes too long, since a frozen tab keeps its locks. */
export async function patiently<T>(name: string, patienceMs: number, run: () => Promise<T>): Promise<T> {
  const done = new AbortController();
  const timer = setTimeout(() => done.abort(), patienceMs);
  await hold(name, done.signal).catch(() => {});
  clearTimeout(timer);
  return run().finally(() => done.abort());
}

let lastTurn: Promise<unknown> = Promise.resolve();
let turns = 0;

/** Is `patiently`, but waits for this page's earlier turns however long they take, since they cannot be frozen without it. */
export function inTurn<T>(name: string, patienceMs: number, run: () => Promise<T>): Promise<T> {
  const deadline = performance.now() + patienceMs;
  const turn = lastTurn.then(() => (performance.now() < deadline ? patiently(name, deadline - performance.now(), run) : run()));
  turns++;
  lastTurn = turn.catch(() => {}).then(() => turns--);
  return turn;
}

/** Tells a turn whether it is the last that this page has asked for. */
export function isLastTurn(): boolean {
  return turns === 1;
}

/** Returns once the turns that this page has asked for so far are over. */
export async function turnsTaken(): Promise<void> {
  await lastTurn;
}

/** Lists the rest of the names of the locks that are held and begin in some way. */
export async function heldUnder(prefix: string): Promise<string[]> {
  const { held } = await manager!.query();
  return held.filter(({ name }) => name.startsWith(prefix)).map(({ name }) => name.slice(prefix.length));
}
