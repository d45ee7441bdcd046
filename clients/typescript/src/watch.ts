import { parseProblem } from "./attempt.js";
import { States, watchPath } from "./changes.js";
import { FletchError, type Problem } from "./error.js";
import { sharedSource, type Watcher } from "./groups.js";
import { Lease, silenceMs } from "./lease.js";
import { Openings, type Opened } from "./openings.js";
import { backoff, permanent } from "./operation.js";
import { sleep } from "./progress.js";
import { choose, lose, type Losses, type Proxy } from "./proxies.js";
import type { Open, Piece, Source } from "./source.js";
import { lacksToken, noToken, type Tokens } from "./token.js";

/** So long without a heartbeat shows that it was not at hand, so that it is not the caller who made it late. */
const realWaitMs = 100;
/**
 * A watch leaves a proxy at which a key stays stale, after a patience that doubles. The holder
 * may be at fault, and all its watchers should not then go round the proxies.
 */
const firstPatienceMs = 3_000;
const longestPatienceMs = 30_000;
/** The time over which the watchers of a proxy that has ended come to the next. Operations, which do not wait, go ahead of them. */
const returnSpreadMs = 500;
const firstPauseMs = 50;
const longestPauseMs = 2_000;
/** The statuses that balancers give to a long URL. */
const tooLong = [400, 414, 431];

/**
 * News of a watched key. An absent key has version 0 and no value. "stale" says that the last
 * state may be old, since the key's holder is out of reach or the watch has fallen behind, and "live" takes that back.
 */
export type WatchEvent<T = unknown> = { type: "object"; key: string; version: number; value?: T } | { type: "stale" | "live"; key: string };

interface WatchedKey {
  /** What the caller has been told. The state is as its event had it. */
  state?: string;
  absent?: boolean;
  stale: boolean;
  /** What the present stream has said: anything at all, a state, and that the key is stale. */
  mentioned: boolean;
  stated: boolean;
  doubted: boolean;
}

interface End {
  proxy: Proxy;
  problem: Problem;
  /** Set if a refusal came after a stream that it shared, when its token may have been of any age. */
  late?: boolean;
}

/** Makes one sequence of events out of many streams. It uses fetch, since an EventSource cannot send a token. */
export class Watch<T> {
  readonly #proxies: Proxy[];
  readonly #keys: Map<string, WatchedKey>;
  readonly #tokens: Tokens;
  readonly #openings: Openings;
  readonly #decode: (text: string) => unknown;
  /** They are forgotten once a stream has given the state of every key. */
  readonly #losses: Losses = new Map();
  /** Where a server on the way has turned down the request itself, since the last stream. */
  readonly #tooLongFor = new Set<Proxy>();
  /**
   * The proxy whose stream ended last with a key live, and when the search for a better one began.
   * The watch goes back there once if that search gives no state for `silenceMs`.
   */
  #refuge: { proxy: Proxy; leftAt: number } | undefined;
  /** When the present stream last completed an event or a heartbeat. */
  #heardAt = -Infinity;
  #patienceMs = firstPatienceMs;
  /**
   * Set from an event or a wait beyond the end of the lease, until a heartbeat renews that on time. After a proxy's
   * clock has stood still, all its heartbeats are late and their leases short, and only a new stream helps.
   */
  #behind = false;
  /** When its patience with the present stream ends, if it has a reason to leave. */
  #leaveAt = Infinity;

  constructor(proxies: Proxy[], keys: string[], tokens: Tokens, decode: (text: string) => unknown) {
    this.#proxies = proxies;
    this.#keys = new Map(keys.map((key) => [key, { stale: false, mentioned: false, stated: false, doubted: false }]));
    this.#tokens = tokens;
    this.#decode = decode;
    const watcher: Watcher = {
      keys: [...this.#keys.keys()],
      heardAll: () => [...this.#keys.values()].every((key) => key.mentioned),
      hasAbsent: () => [...this.#keys.values()].some((key) => key.absent),
    };
    this.#openings = new Openings((proxy, token, signal) => {
      const headers = { Authorization: `Bearer ${token}` };
      const open: Open = (keys, signal) => proxy.cluster.fetch(proxy.url + watchPath(keys), { headers, redirect: "manual", signal });
      return sharedSource(proxy.url, token, open, watcher, signal);
    });
  }

  async *run(signal?: AbortSignal): AsyncGenerator<WatchEvent<T>> {
    const giveUp = () => this.#openings.giveUp();
    signal?.addEventListener("abort", giveUp);
    try {
      yield* this.#reconnect(signal);
    } finally {
      signal?.removeEventListener("abort", giveUp);
      giveUp();
    }
  }

  async *#reconnect(signal?: AbortSignal): AsyncGenerator<WatchEvent<T>> {
    const began = performance.now();
    for (let pauseMs = firstPauseMs; !signal?.aborted; pauseMs = Math.min(2 * pauseMs, longestPauseMs)) {
      const opened = performance.now();
      const { proxy: chosen, returning } = this.#choose(opened);
      this.#heardAt = -Infinity;
      const { proxy, problem } = yield* this.#connect(chosen, signal);
      if (signal?.aborted) return;
      const now = performance.now();
      const live = this.#liveKeys();
      if (!lacksToken(problem)) {
        if (permanent(problem)) throw new FletchError(problem);
        if (tooLong.includes(problem.status ?? 0)) this.#tooLongFor.add(proxy);
        if (this.#tooLongFor.size === this.#proxies.length) {
          throw new FletchError({ ...problem, outcome: "refused", detail: `${problem.detail}; the watch's keys may be too long for a server on the way` });
        }
        proxy.failedAt = now;
      }
      yield* this.#doubt(now - began > 1_000 ? "all" : "shown");
      if (now - opened > silenceMs) pauseMs = firstPauseMs;
      const binding = this.#proxies.length === 1 || problem.status === 429; // otherwise it speaks for that proxy alone
      const spreadMs = live > 0 && now - opened > silenceMs ? Math.random() * returnSpreadMs : 0;
      await sleep(spreadMs + backoff(pauseMs, binding ? problem.retryAfterMs : 0), signal);
      // A vain return is the same outage, and counts once.
      if (!lacksToken(problem) && (live > 0 || !returning)) this.#leave(proxy, opened, live);
    }
  }

  #choose(now: number): { proxy: Proxy; returning: boolean } {
    const refuge = this.#refuge;
    if (!refuge || now - refuge.leftAt < silenceMs) return { proxy: choose(this.#proxies, this.#losses, now), returning: false };
    this.#refuge = undefined;
    return { proxy: refuge.proxy, returning: true };
  }

  /** Counts the keys that a stream served up to its end, or until it fell silent. */
  #liveKeys(): number {
    if (this.#heardAt === -Infinity) return 0;
    return [...this.#keys.values()].filter((key) => key.stated && !key.doubted).length;
  }

  /** Notes what a stream was worth. One that served only some keys is a loss, or a few such proxies would hide the rest. */
  #leave(proxy: Proxy, opened: number, live: number): void {
    const now = performance.now();
    if (live > 0) this.#refuge = { proxy, leftAt: now };
    const lostSince = live === this.#keys.size && !this.#behind ? this.#heardAt : opened;
    lose(this.#losses, proxy, Math.min(now - lostSince, silenceMs)); // a long stream was not all loss
  }

  /** Follows a stream, and another whenever the proxy refuses the token. That is final only if the token has come straight from the source. */
  async *#connect(proxy: Proxy, signal?: AbortSignal): AsyncGenerator<WatchEvent<T>, End> {
    try {
      for (let token = await this.#tokens.get(signal), newest = false; ; ) {
        const end = yield* this.#follow(proxy, token, signal);
        if (end.problem.status !== 401 || (newest && !end.late)) return end;
        yield* this.#doubt("shown"); // no lease runs while it waits
        const [refused, fetched] = [token, this.#tokens.fetched];
        token = await this.#tokens.get(signal, refused);
        if (token === refused) return end;
        newest = this.#tokens.fetched > fetched;
      }
    } catch (cause) {
      return { proxy, problem: noToken(cause) };
    }
  }

  *#doubt(which: "all" | "shown"): Generator<WatchEvent<T>> {
    for (const [name, key] of this.#keys) {
      if (which === "all" || key.state !== undefined) yield* this.#setStale(name, key, true);
    }
  }

  /** Reads one stream to its end, which is always a failure. */
  async *#follow(proxy: Proxy, token: string, signal?: AbortSignal): AsyncGenerator<WatchEvent<T>, End> {
    let opened: Opened | undefined;
    const abort = () => opened?.controller.abort();
    // The timer runs only while we wait, so that a slow caller is not taken for a silent proxy.
    const timed = <R>(waited: Promise<R>): Promise<R> => {
      const timer = setTimeout(abort, silenceMs);
      return waited.finally(() => clearTimeout(timer));
    };
    signal?.addEventListener("abort", abort);
    try {
      signal?.throwIfAborted();
      opened = await this.#openings.wait(proxy, token);
      signal?.throwIfAborted();
      const { source } = opened;
      const next = () => timed(source());
      let piece = opened.first;
      proxy = opened.proxy;
      this.#behind = false;
      let lease: Lease | undefined;
      while (piece?.type === "head") {
        this.#tooLongFor.clear();
        lease = new Lease(piece.at, lease, piece.waitedMs);
        if (lease.late) yield* this.#setBehind(true);
        piece = yield* this.#read(proxy, next, lease, new States(piece.keys));
      }
      if (piece?.type !== "refusal") return { proxy, problem: { outcome: "refused", detail: "the stream has ended" } };
      const body = timed(piece.response.text());
      return { proxy, problem: parseProblem(piece.response, lease ? yield* this.#await(body, lease) : await body), late: lease !== undefined };
    } catch (cause) {
      return { proxy, problem: { outcome: "refused", detail: String(cause), cause } };
    } finally {
      signal?.removeEventListener("abort", abort);
      abort();
    }
  }

  /** Reads the bytes after a head, and returns the piece that follows them, unless it gives up. */
  async *#read(proxy: Proxy, next: Source, lease: Lease, states: States): AsyncGenerator<WatchEvent<T>, Piece | undefined> {
    for (const key of this.#keys.values()) Object.assign(key, { mentioned: false, stated: false, doubted: false });
    const decoder = new TextDecoder();
    let text = "";
    this.#leaveAt = Infinity;
    for (;;) {
      const piece = yield* this.#await(next(), lease);
      if (piece?.type !== "bytes") return piece;
      const blocks = (text + decoder.decode(piece.bytes, { stream: true })).split("\n\n");
      text = blocks.pop() ?? "";
      for (const block of blocks) {
        proxy.cluster.hearStream(block);
        for (const whole of states.expand(block)) yield* this.#take(whole, lease);
        this.#heardAt = performance.now();
      }
      // An event that trickles in holds up all that follows. It is read to its end, or a slow link would get none.
      if (text.startsWith("event") && lease.ended) yield* this.#setBehind(true);
      if (blocks.length === 0) continue;
      // Even at the same URL a new stream sheds a backlog, and a balancer may give it another proxy.
      if (!this.#behind && ![...this.#keys.values()].some((key) => key.doubted)) {
        this.#leaveAt = Infinity;
      } else if (this.#leaveAt === Infinity) {
        this.#leaveAt = performance.now() + this.#patienceMs * (1 + Math.random() / 2);
      } else if (performance.now() > this.#leaveAt) {
        this.#patienceMs = Math.min(2 * this.#patienceMs, longestPatienceMs);
        return undefined;
      }
    }
  }

  /** Waits for a read, and says "stale" if the lease ends meanwhile. */
  async *#await<R>(read: Promise<R>, lease: Lease): AsyncGenerator<WatchEvent<T>, R> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const lapsed = new Promise<true>((resolve) => (timer = setTimeout(resolve, lease.ended ? realWaitMs : lease.leftMs, true)));
    if (await Promise.race([read.then(() => false), lapsed]).finally(() => clearTimeout(timer))) yield* this.#setBehind(true);
    return await read;
  }

  *#take(block: string, lease: Lease): Generator<WatchEvent<T>> {
    if (lease.renew(block)) {
      const waited = performance.now() - this.#heardAt > realWaitMs; // or a slow caller would be told stale and live for ever
      yield* this.#setBehind((this.#behind && lease.late) || ((this.#behind || waited) && lease.ended));
      return;
    }
    const [, type, data] = /^event: (object|stale|live)\ndata: (.*)$/s.exec(block) ?? [];
    if (data === undefined) return;
    const state = this.#decode(data) as { key: string; version: number; value?: T };
    const key = this.#keys.get(state.key);
    if (!key) return;
    if (lease.ended) yield* this.#setBehind(true);
    if (!key.mentioned && [...this.#keys.values()].every((k) => k.mentioned || k === key)) lease.coverAll();
    key.mentioned = true;
    if (type === "object" && !key.stated) {
      // A new stream would begin with the same keys again, and might never get to the last.
      key.stated = true;
      this.#leaveAt = Infinity;
      this.#refuge = undefined;
      if ([...this.#keys.values()].every((k) => k.stated)) this.#losses.clear();
    }
    if (type !== "object") {
      key.doubted = type === "stale";
      if (type === "live") this.#patienceMs = firstPatienceMs;
    } else if (key.state !== data) {
      // A new stream begins with the present state, which may be no news. It may also come from another cluster, where the same version has another value.
      key.state = data;
      key.absent = state.version === 0;
      yield { type, ...state };
    }
    yield* this.#setStale(state.key, key, key.doubted || this.#behind);
  }

  *#setBehind(behind: boolean): Generator<WatchEvent<T>> {
    if (this.#behind === behind) return;
    this.#behind = behind;
    for (const [name, key] of this.#keys) {
      if (behind || key.mentioned) yield* this.#setStale(name, key, behind || key.doubted);
    }
  }

  *#setStale(name: string, key: WatchedKey, stale: boolean): Generator<WatchEvent<T>> {
    if (key.stale === stale) return;
    key.stale = stale;
    yield { type: stale ? "stale" : "live", key: name };
  }
}
