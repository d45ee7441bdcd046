/**
 * Which of a user's watches share a stream. A stream lives and dies as one, so a watch must not bring keys into it that
 * would end it for the others: keys that the proxy refuses, or absent ones, which her rate may be unable to pay for.
 *
 * So a watch with new keys first has a trial, on a stream of its own, which lasts only until their first states have come. If the proxy
 * refuses that, the refusal is the watch's own. Watches with absent keys then share only with each other.
 *
 * A trial takes a connection, so there is only one at a time. A watch that begins meanwhile, or a small one that others wait behind, joins without one, and
 * leaves its group if that is refused, or if it turns out to have absent keys.
 */
import { watchPath } from "./changes.js";
import { givingWay } from "./connections.js";
import { silenceMs } from "./lease.js";
import { hasLocks, holdIfFree, inTurn, isLastTurn } from "./locks.js";
import { frozenMs, keysOf, Member, ticketsOf } from "./shared.js";
import { ownSource, type Open, type Piece, type Source } from "./source.js";

/** So many watches get a stream each, since a newcomer makes those that share with it begin anew. */
const unshared = 2;
/** What one stream may have. The path must pass balancers. */
const mostKeys = 512;
const longestPath = 7_500;
/** So many absent keys leave a user enough of the usual rate for their group's next stream. */
const fewKeys = 12;

/** What a watch knows of its keys. */
export interface Watcher {
  readonly keys: string[];
  /** Whether its latest stream has spoken of them all. */
  heardAll(): boolean;
  hasAbsent(): boolean;
}

/** Returns a source that shares its connection with the same user's other watches at a proxy, in all tabs, as far as the browser allows. */
export async function sharedSource(url: string, token: string, open: Open, watcher: Watcher, signal: AbortSignal): Promise<Source> {
  if (!hasLocks) return ownSource(open, watcher.keys, signal);
  try {
    const prefix = `fletch-watch-2 ${url} ${await bearer(token)}`; // tabs that pass other messages have another number
    await ticketsOf(prefix);
    const pieces = share(prefix, givingWay(url, open), watcher, signal);
    return async () => (await pieces.next()).value;
  } catch {
    return ownSource(open, watcher.keys, signal); // a sandboxed frame may not use locks
  }
}

async function* share(prefix: string, open: Open, watcher: Watcher, signal: AbortSignal): AsyncGenerator<Piece, undefined> {
  // It does not return to a group that was turned down, since the member at fault may be in a frozen tab.
  const shunned = new Set<string>();
  for (let tried = watcher.heardAll(); ; tried = true) {
    const turn = new AbortController();
    signal.addEventListener("abort", () => turn.abort(), { signal: turn.signal });
    const apart = watcher.hasAbsent();
    try {
      const member = await inTurn(`${prefix} choosing`, frozenMs, async () => {
        signal.throwIfAborted();
        const { group, needsTrial } = await chooseGroup(prefix, watcher, shunned);
        const worthTrial = isLastTurn() || watcher.keys.length > fewKeys;
        if (needsTrial && !tried && worthTrial && (await holdIfFree(`${prefix} trial`, turn.signal))) return undefined;
        shunned.add(group);
        return new Member(group, open, watcher.keys, signal).join();
      });
      if (member) {
        if (yield* partake(member, watcher, apart)) continue;
        if (!member.turnedDown) return;
      }
      if (!(yield* trial(open, watcher, signal))) return;
    } finally {
      turn.abort();
    }
  }
}

/** Passes a group's streams on. It reports true if the watch has left, since its absent keys endanger the others'. */
async function* partake(member: Member, watcher: Watcher, apart: boolean): AsyncGenerator<Piece, boolean> {
  let withOthers = false;
  for (let piece = await member.take(); piece; piece = await member.take()) {
    if (piece.type === "head") withOthers = piece.keys.length > watcher.keys.length;
    yield piece;
    if (withOthers && !apart && watcher.hasAbsent()) {
      await member.withdraw();
      return true;
    }
  }
  return false;
}

/** Gives a watch the beginning of a stream of its own, and reports whether the proxy has served that. */
async function* trial(open: Open, watcher: Watcher, signal: AbortSignal): AsyncGenerator<Piece, boolean> {
  signal.throwIfAborted();
  const over = new AbortController();
  signal.addEventListener("abort", () => over.abort(), { signal: over.signal });
  const source = ownSource(open, watcher.keys, over.signal);
  const head = await source();
  if (head?.type !== "head") {
    if (head) yield head;
    return false;
  }
  const timer = setTimeout(() => over.abort(), silenceMs); // a slow caller must not keep the connection
  try {
    yield head;
    do {
      const piece = await source();
      if (!piece) return false;
      yield piece;
    } while (!watcher.heardAll());
  } catch (cause) {
    if (!over.signal.aborted) throw cause;
  } finally {
    clearTimeout(timer);
    over.abort();
  }
  return !signal.aborted;
}

/** Names the bearer of a token, and does not give the token away. Each of a user's tabs may have another JWT. */
async function bearer(token: string): Promise<string> {
  const [, claims] = token.split(".");
  const { iss, sub } = (claims ? JSON.parse(atob(claims.replaceAll("-", "+").replaceAll("_", "/"))) : {}) as { iss?: string; sub?: string };
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(sub ? JSON.stringify([iss, sub]) : token));
  return btoa(String.fromCharCode(...new Uint8Array(digest)));
}

async function chooseGroup(prefix: string, watcher: Watcher, shunned: Set<string>): Promise<{ group: string; needsTrial: boolean }> {
  const apart = watcher.hasAbsent();
  const named = (n: number) => `${prefix} ${apart ? "absent " : ""}${n}`;
  for (let n = 0; n < unshared && !apart; n++) {
    if ((await ticketsOf(named(n))).length === 0) return { group: named(n), needsTrial: false };
  }
  for (let n = 0; ; n++) {
    const group = named(n);
    const theirs = keysOf(await ticketsOf(group));
    if (theirs.length === 0) return { group, needsTrial: false };
    if (shunned.has(group)) continue;
    const all = keysOf([{ keys: theirs }, watcher]);
    if (all.length === theirs.length) return { group, needsTrial: false };
    if (all.length <= mostKeys && watchPath(all).length <= longestPath) return { group, needsTrial: true };
  }
}
