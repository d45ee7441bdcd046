import { v7 } from "uuid";

/** Clocks that differ by more than this are not both right. */
const toleranceMs = 10_000;
/** How long such a difference is relied on. */
const correctionLastsMs = 2_000;

/** A moment on both clocks, since the monotonic one may stop while the device sleeps, and the other may be set back. */
export class Moment {
  readonly #wall = Date.now();
  readonly #monotonic = performance.now();

  get elapsedMs(): number {
    return Math.max(Date.now() - this.#wall, performance.now() - this.#monotonic);
  }

  /** How far the wall clock has been set since, either way. A sleep of the device may look the same. */
  get steppedMs(): number {
    return Math.abs(Date.now() - this.#wall - (performance.now() - this.#monotonic));
  }
}

/**
 * An operation ID has a date, and the cluster refuses one that is over a minute ahead or some minutes
 * behind. A shopper's device may well be that wrong, so proxies tell users the time with each answer.
 */
let offsetMs = 0;
let heard: Moment | undefined;

/** Whether the offset may be out of date: this device's clock has been set since, or some clock is wrong, and may be repaired at any moment. */
export function timeInDoubt(): boolean {
  return heard !== undefined && (heard.steppedMs > toleranceMs || (Math.abs(offsetMs) > toleranceMs && heard.elapsedMs > correctionLastsMs));
}

/** The time in milliseconds since 1970: this device's, corrected by what proxies have said. */
export function now(): number {
  return Date.now() + offsetMs;
}

/** Makes an operation ID without an epoch, which objects that have been recovered after a loss answer with 410. Prefer a client's `newId`. */
export function newId(): string {
  return v7({ msecs: now() });
}

/**
 * Fetches, and learns the time from the answer. The proxy read its clock at some moment between the
 * two readings here, so the offset changes only as far as that demands. A slow answer does no harm.
 */
export async function fetchAndSetClock(url: string, init: RequestInit): Promise<Response> {
  const sent = Date.now();
  const response = await fetch(url, init);
  const told = Number(response.headers.get("Fletch-Time"));
  if (Number.isSafeInteger(told) && told > 0) {
    offsetMs = Math.min(Math.max(offsetMs, told - Date.now()), told - sent);
    heard = new Moment();
  }
  return response;
}
