/**
 * Keeps streams from starving other requests. Over HTTP/1.1 a browser has six connections to a proxy, and queues what
 * finds none. A page cannot see which protocol is in use, so a stream that may have taken the last one sends a request to find out.
 * If that has no answer, the stream ends. The queue then empties, ahead of its watches' next request.
 */
import { heldUnder, hold } from "./locks.js";
import type { Open } from "./source.js";

const connections = 6;
/** How much longer than the stream's own request the other may take. */
const slackMs = 500;
const longestWaitMs = 2_000;

/** Opens streams that end if they leave no connection to a proxy. */
export function givingWay(url: string, open: Open): Open {
  const lock = `fletch-stream-1 ${url} open`;
  return async (keys, signal) => {
    signal.throwIfAborted();
    const stream = new AbortController();
    signal.addEventListener("abort", () => stream.abort(), { signal: stream.signal });
    const askedAt = performance.now();
    const response = await open(keys, stream.signal);
    const patienceMs = Math.min(performance.now() - askedAt + slackMs, longestWaitMs);
    if (response.status === 200) endIfLast(lock, open, stream, patienceMs).catch(() => {});
    return response;
  };
}

async function endIfLast(lock: string, open: Open, stream: AbortController, patienceMs: number): Promise<void> {
  await hold(lock, stream.signal, { mode: "shared" });
  if ((await heldUnder(lock)).length < connections) return;
  const timer = setTimeout(() => stream.abort(), patienceMs);
  const refusal = await open([], stream.signal).finally(() => clearTimeout(timer));
  await refusal.text();
}
