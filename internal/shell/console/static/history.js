// The cluster's traffic over the last minutes. The atlas's leader keeps it in memory, so a new
// leader starts with none. The page therefore keeps what it has seen.

export const period = 5 * 60 * 1000;
export const sampleEvery = 5000;

export class History {
  samples = []; // oldest first, each with its end as "at", on the page's clock

  // add takes the "traffic" of a status that has just come.
  add(traffic = [], now = Date.now()) {
    const fresh = traffic.map((sample) => ({ ...sample, at: now - sample.age_ms }));
    const known = fresh.length > 0 ? fresh[0].at - sampleEvery / 2 : Infinity;
    this.samples = [...this.samples.filter(({ at }) => at < known), ...fresh].filter(({ at }) => at > now - period);
    this.now = now;
  }

  // latest is the newest sample, unless that is out of date.
  latest() {
    const last = this.samples.at(-1);
    return last && this.now - last.at < 2 * sampleEvery ? last : undefined;
  }

  // operations names all that have waits: procedures first, and the commonest of them first.
  operations() {
    const counts = new Map();
    for (const { operation, count } of this.samples.flatMap((sample) => sample.waits)) counts.set(operation, (counts.get(operation) ?? 0) + count);
    return [...counts.keys()].sort((a, b) => b.includes(".") - a.includes(".") || counts.get(b) - counts.get(a));
  }
}
