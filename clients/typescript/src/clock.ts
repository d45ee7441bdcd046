import { v7 } from "uuid";

/**
 * An operation ID has a date, and the cluster refuses one that is over a minute ahead or some minutes
 * behind. A shopper's device may well be that wrong, so proxies tell users the time with each answer.
 */
let offsetMs = 0;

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
  if (Number.isSafeInteger(told) && told > 0) offsetMs = Math.min(Math.max(offsetMs, told - Date.now()), told - sent);
  return response;
}
