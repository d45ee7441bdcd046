import type { Cluster } from "./cluster.js";

/** How long a proxy that failed or fell silent comes last. */
const avoidForMs = 5_000;
/** The number of places for the open attempts of one operation. */
export const maxUnderWay = 3;
/** Allows for a new connection, with TLS, and has one to spare. */
const probeRoundTrips = 4;

/** A proxy as all operations of a client know it, so that only the first pays for finding it dead. */
export interface Proxy {
  readonly url: string;
  readonly cluster: Cluster;
  failedAt: number;
  /** When an answer last began to arrive. */
  heardAt: number;
  /** The same, leaving out probes. */
  servedAt: number;
  /** When it was last asked whether it is there. */
  probedAt: number;
  /** The shortest wait for an answer lately. */
  quickestMs?: number;
  /** What it has last asked attempts to name. */
  run?: string;
}

export function newProxy(url: string, cluster: Cluster): Proxy {
  return { url: new URL(url).href.replace(/\/+$/, ""), cluster, failedAt: -Infinity, heardAt: -Infinity, servedAt: -Infinity, probedAt: -Infinity };
}

export function hear(proxy: Proxy, askedAt: number, served: boolean): void {
  proxy.heardAt = performance.now();
  if (served) proxy.servedAt = proxy.heardAt;
  const tookMs = proxy.heardAt - askedAt;
  const before = proxy.quickestMs ?? tookMs;
  proxy.quickestMs = Math.min(tookMs, before + (tookMs - before) / 8); // it falls at once, and rises slowly
}

/**
 * Says whether a proxy that has owed an answer since some time should be probed now, or has failed that test.
 * One probe does for all attempts that began before it. A proxy that has never been heard may be far, or have
 * a crowd to admit. A probe would add to that crowd, so it is only given until its attempt's place is needed.
 */
export function judge(proxy: Proxy, askedAt: number, hedgeAfterMs: number, now: number): "wait" | "probe" | "silent" {
  if (proxy.quickestMs === undefined) return now - askedAt < maxUnderWay * hedgeAfterMs ? "wait" : "silent";
  const probeAfterMs = Math.max(0.3 * hedgeAfterMs, 2 * proxy.quickestMs);
  const allowedMs = Math.max(0.2 * hedgeAfterMs, probeRoundTrips * proxy.quickestMs);
  const since = Math.max(askedAt, proxy.heardAt);
  const passed = proxy.heardAt > Math.max(askedAt, proxy.servedAt); // the test is then repeated
  if (now - since < Math.max(probeAfterMs, passed ? hedgeAfterMs - allowedMs : 0)) return "wait";
  if (proxy.probedAt > since) return now - proxy.probedAt < allowedMs ? "wait" : "silent";
  proxy.probedAt = now;
  return "probe";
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
