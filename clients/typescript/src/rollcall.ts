import { probe } from "./progress.js";
import { lose, type Losses, type Proxy } from "./proxies.js";

const [probeTheAsked, probeTheRest, passTheSilent] = [2, 3, 4];

/**
 * Finds a way past silent proxies for a serial request, whose answer may rightly take seconds. It sends only probes.
 * Its steps are a `hedgeAfterMs` apart, and it begins again whenever a proxy that has the request shows a sign of life.
 */
export class RollCall {
  #began = 0;
  #steppedAt = 0;
  #steps = 0;

  begin(now: number): void {
    [this.#began, this.#steppedAt, this.#steps] = [now, now, 0];
  }

  /** Returns whether an attempt is due, since only other proxies have answered. */
  advance(standings: { proxy: Proxy; busy: boolean; silent: boolean }[], losses: Losses, hedgeAfterMs: number, signal: AbortSignal): boolean {
    const [now, began] = [performance.now(), this.#began];
    if (now - this.#steppedAt < hedgeAfterMs) return false;
    this.#steppedAt = now;
    const step = ++this.#steps;
    for (const { proxy, busy } of standings) {
      if (step === (busy ? probeTheAsked : probeTheRest)) probe(proxy, signal).catch(() => {});
    }
    if (step < passTheSilent) return false;
    this.begin(now);
    const silent = standings.filter((s) => s.proxy.heardAt <= began);
    if (silent.length === standings.length) return false;
    for (const standing of silent) {
      [standing.silent, standing.proxy.failedAt] = [true, now];
      lose(losses, standing.proxy, now - began);
    }
    return true;
  }
}
