// An attempt without an answer may be at a silent proxy, in a busy cluster, or on a slow link. A copy cures
// the first, and makes the others worse. So the client asks the proxy, with a probe. docs/clients.md has the rules.

import { hear, type Proxy } from "./proxies.js";

/** The size above which a proxy tells how much of a body it has. */
export const largeBody = 8 << 10;
/** How much may have crossed the link and not be counted yet. */
const tlsRecord = 16 << 10;

/** Returns how much a proxy has of the body with some ID, or -1 if it does not say. It throws unless the proxy answers. */
export async function probe(proxy: Proxy, signal: AbortSignal, id?: string | null): Promise<number> {
  const askedAt = performance.now();
  const response = await fetch(`${proxy.url}/v1/progress${id ? `?id=${encodeURIComponent(id)}` : ""}`, { redirect: "manual", signal });
  hear(proxy, askedAt, false);
  const answer = (await response.json().catch(() => null)) as { received?: number } | null;
  return answer?.received ?? -1;
}

/** Ends early if the signal is aborted. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", wake);
  });
}

/** Reads an answer. If that is large, `moved` is told how many of its bytes have come. */
export async function download(response: Response, moved: (done: number, total: number) => void): Promise<string> {
  const total = Number(response.headers.get("Content-Length"));
  if (!response.body || (total > 0 && total <= largeBody)) return response.text();
  let done = 0;
  const counter = new TransformStream<Uint8Array, Uint8Array>({
    transform: (chunk, onward) => {
      done += chunk.length;
      if (Math.max(done, total) > largeBody) moved(done, total);
      onward.enqueue(chunk);
    },
  });
  return new Response(response.body.pipeThrough(counter)).text();
}

/** Knows when an operation's bytes were last seen to cross the link fast enough. */
export class Transfer {
  readonly #hedgeAfterMs: number;
  /** Before this, no copy should share the link. */
  holdsUntil = -Infinity;

  constructor(hedgeAfterMs: number) {
    this.#hedgeAfterMs = hedgeAfterMs;
  }

  /** Takes an attempt's new count of bytes. A pace at which they would not all cross in time is no progress. */
  note(done: number, total: number, began: number, allowedMs: number): void {
    const now = performance.now();
    if ((done + tlsRecord) * allowedMs >= total * (now - began)) this.holdsUntil = now + 2 * this.#hedgeAfterMs;
  }

  /** Waits until the link is free. It sends a probe, since a full link delays the news of another attempt's progress as much as it delays that. */
  async awaitLink(proxy: Proxy, signal: AbortSignal): Promise<void> {
    for (;;) {
      const askedAt = performance.now();
      await probe(proxy, signal);
      if (this.holdsUntil < askedAt) return;
      await sleep(this.#hedgeAfterMs, signal);
    }
  }

  /** Asks after a body until the signal is aborted. One that is alone is given time for its first record. */
  async followUpload(proxy: Proxy, upload: { id: string | null; bytes: number; alone: boolean }, allowedMs: number, signal: AbortSignal): Promise<void> {
    const began = performance.now();
    for (let known = upload.alone ? -1 : 0; !signal.aborted; ) {
      await sleep(Math.min(this.#hedgeAfterMs / 2, allowedMs), signal);
      const received = await probe(proxy, signal, upload.id).catch(() => -1);
      if (received > known) this.note(received, upload.bytes, began, allowedMs);
      known = Math.max(known, received);
    }
  }
}
