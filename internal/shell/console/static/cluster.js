// Cluster is one answer of /v1/status, indexed.

const palette = ["#5cc8ff", "#a99bff", "#56d9a3", "#f590d0", "#c3e06b", "#6fe3e1", "#7f9dff", "#e3b9ff"];

const collator = new Intl.Collator("en", { numeric: true });
const byName = (a, b) => collator.compare(a.name, b.name);

export const sum = (values) => values.reduce((total, value) => total + value, 0);

export class Cluster {
  constructor(status) {
    this.status = status;
    // Demand fades slowly, and a trace of it is not worth a line on the map.
    for (const hot of status.hot) {
      hot.demand = Object.fromEntries(Object.entries(hot.demand).filter(([, rate]) => rate >= hot.rate / 200));
    }
    this.proxies = new Map(status.proxies.map((proxy) => [proxy.name, proxy]));
    this.colours = new Map(status.regions.map((region, i) => [region.name, palette[i % palette.length]]));
    this.regions = status.regions
      .map((region) => ({ ...region, proxies: status.proxies.filter((proxy) => proxy.region === region.name).sort(byName) }))
      .filter((region) => region.proxies.length > 0)
      .sort(byName);
  }

  colour(region) {
    return this.colours.get(region) ?? "#8b9ab5";
  }

  colourOfProxy(name) {
    return this.colour(this.proxies.get(name)?.region);
  }

  // troubles lists what an operator should look at, worst first.
  troubles() {
    const { complete, proxies, shelves, failing = [], outages = [] } = this.status;
    const found = [...failing.map(procedureTrouble), ...proxies.map(proxyTrouble), ...shelves.map((shelf) => shelfTrouble(shelf, complete))].filter(Boolean);
    if (!complete) found.unshift({ tone: "bad", who: "The atlas's leader", what: "is out of reach, so holders and demand are unknown" });
    found.unshift(...outages.map(outageTrouble));
    return found.sort((a, b) => (b.tone === "bad") - (a.tone === "bad"));
  }
}

function outageTrouble({ cause, problem, advice, commands }) {
  return { tone: "bad", who: `Outage (${cause}).`, what: `${problem} ${advice}`, commands };
}

function procedureTrouble({ procedure: who, calls, errors }) {
  return { tone: "bad", who, what: `is failing, with errors in ${errors.toLocaleString("en")} of ${calls.toLocaleString("en")} recent calls` };
}

function proxyTrouble({ name: who, state }) {
  if (state === "down") return { tone: "bad", who, what: "is down" };
  if (state === "absent") return { tone: "bad", who, what: "is absent; other proxies take over its replicas" };
  if (state === "leaving") return { tone: "warn", who, what: "is leaving" };
}

function shelfTrouble(shelf, complete) {
  const who = `Shelf ${shelf.id}`;
  const at = `in ${shelf.region}`;
  if (shelf.stranded) return { tone: "bad", who, what: `${at} is stranded, and its objects are refused` };
  if (!complete) return;
  if (shelf.state !== "open") return { tone: "warn", who, what: `${at} is ${shelf.state}` };
  if (!shelf.holder) return { tone: "bad", who, what: `${at} has no holder` };
  if (shelf.short) return { tone: "warn", who, what: `${at} has ${shelf.healthy.length} of ${shelf.voters.length} replicas` };
  if (shelf.holder !== shelf.home) return { tone: "warn", who, what: `${at} is held by ${shelf.holder}, standing in for ${shelf.home}` };
}
