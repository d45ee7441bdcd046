import type { Cluster } from "./cluster.js";

/** How long a proxy that failed or fell silent comes last. */
const avoidForMs = 5_000;

/** A proxy as all operations of a client know it, so that only the first pays for finding it dead. */
export interface Proxy {
  readonly url: string;
  readonly cluster: Cluster;
  failedAt: number;
  /** When an answer last began to arrive. */
  heardAt: number;
}

/** The time that one operation or watch has lost at each proxy. */
export type Losses = Map<Proxy, number>;

export function lose(own: Losses, proxy: Proxy, ms: number): void {
  own.set(proxy, (own.get(proxy) ?? 0) + ms);
}

/**
 * Returns the proxy with the preferred URL, unless that is being avoided, or else the one with the least loss, so that no number
 * of silent proxies hides the rest. Among equals it takes the first that is not being avoided, or else the one whose failure is the oldest.
 */
export function choose(proxies: Proxy[], own: Losses, now: number, preferred?: string): Proxy {
  const avoidedMs = (p: Proxy) => Math.max(p.failedAt + avoidForMs - now, 0);
  // So coarse that a prompt failure is no loss, and any silence is one.
  const steps = (p: Proxy) => Math.floor((own.get(p) ?? 0) / (avoidForMs / 2));
  const compare = (a: Proxy, b: Proxy) => steps(a) - steps(b) || avoidedMs(a) - avoidedMs(b);
  return proxies.find((p) => p.url === preferred && avoidedMs(p) === 0) ?? proxies.reduce((a, b) => (compare(b, a) < 0 ? b : a));
}

/** Makes a proxy the first choice, by avoiding those that are listed before it. */
export function favour(proxies: Proxy[], proxy: Proxy, now: number): void {
  for (const passed of proxies.slice(0, proxies.indexOf(proxy))) passed.failedAt = now;
  proxy.failedAt = -Infinity;
}
