import type { Request } from "./attempt.js";
import type { Problem } from "./error.js";

/** Retry-After is in whole seconds, so clients spread their returns over the second that follows. */
export const turnSpreadMs = 1_000;
/** How many refusals make a key suspect, and how many more than answers a kind of request may have. */
const tolerated = 10;
/** Each further refusal holds back one more request in so many. The last one is always sent, as a probe. */
const steps = 20;
/** Bounds the throttle's memory. What still matters is soon learnt again. */
const maxTallies = 4096;

/** Counts refusals, and lapses once the turn that the last one gave has passed. */
interface Tally {
  refusals: number;
  retryAfterMs: number;
  at: number;
}

class Tallies {
  readonly #tallies = new Map<string, Tally>();

  get(name: string, now: number): Tally {
    const tally = this.#tallies.get(name);
    return tally && now - tally.at < tally.retryAfterMs + turnSpreadMs ? tally : { refusals: 0, retryAfterMs: 0, at: now };
  }

  refuse(name: string, retryAfterMs: number, now: number): void {
    if (this.#tallies.size >= maxTallies) this.#tallies.clear();
    this.#tallies.set(name, { refusals: Math.min(this.get(name, now).refusals + 1, tolerated + steps - 1), retryAfterMs, at: now });
  }
}

/** Lists a request's keys and their folders, each with what the request does. */
export function namesOf({ method, path, headers, keys = [] }: Request): string[] {
  const action = `${method === "POST" ? path : method} ${headers.get("Fletch-Priority") ?? ""} `;
  const names = keys.flatMap((key) => {
    const [name = "", region = ""] = key.split("@");
    return [action + key, `${action}${name.slice(0, name.lastIndexOf("/") + 1)}*@${region}`];
  });
  return [...new Set(names)].sort();
}

/**
 * Holds back requests that would probably be refused for overload. Refusals raise the share
 * that is held back and answers lower it, so it grows only while most of what is sent is refused.
 *
 * A refusal does not say which key was overloaded. So a request's kind is what it does, with all
 * those of its keys and their folders that are suspect. A key that is only ever refused beside
 * a hot one then makes another kind without it, and is not held back.
 */
export class Throttle {
  readonly #names = new Tallies();
  readonly #kinds = new Tallies();

  /** The refusal that a proxy would probably give, or undefined if the request is to be sent. */
  holdsBack(names: string[], now: number): Problem | undefined {
    const { refusals, retryAfterMs } = this.#kinds.get(this.#kind(names, now), now);
    if (Math.random() * steps >= refusals - tolerated) return undefined;
    return { outcome: "refused", status: 429, code: "overloaded", retryAfterMs, detail: "not sent, since such requests are being refused for overload" };
  }

  /** Takes the end of an attempt, where undefined is a success. */
  learn(names: string[], problem: Problem | undefined, now: number): void {
    const kind = this.#kind(names, now);
    if (!problem || problem.outcome === "rejected" || problem.code === "absent") {
      const known = this.#kinds.get(kind, now);
      known.refusals = Math.max(known.refusals - 1, 0);
    } else if (problem.code === "overloaded") {
      const { retryAfterMs = 0 } = problem;
      for (const name of names) this.#names.refuse(name, retryAfterMs, now);
      if (kind !== "") this.#kinds.refuse(kind, retryAfterMs, now);
    }
  }

  /** Is "" if none of the names is suspect. */
  #kind(names: string[], now: number): string {
    return names.filter((name) => this.#names.get(name, now).refusals >= tolerated).join("\n");
  }
}
