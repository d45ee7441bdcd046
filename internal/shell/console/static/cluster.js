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

  // others names a few proxies that were up, to turn to if the one that answered falls silent. Each is in another region.
  others() {
    const found = this.regions.map((region) => region.proxies.find(({ up, name, url }) => up && name !== this.status.proxy && /^https?:/.test(url)));
    return found.filter(Boolean).slice(0, 4);
  }

  // troubles lists what an operator should look at, worst first.
  troubles() {
    const { complete, proxies, shelves, failing = [], outages = [], warnings = [], refusals = [] } = this.status;
    const found = [...warnings.map(warningTrouble), ...failing.map(procedureTrouble), ...refusals.map(refusalTrouble), ...proxies.map(proxyTrouble), ...shelves.map((shelf) => shelfTrouble(shelf, complete))].filter(Boolean);
    if (!complete) found.unshift({ tone: "bad", who: "The atlas's leader", what: "is out of reach, so holders and demand are unknown" });
    found.unshift(...outages.map(outageTrouble));
    return found.sort((a, b) => Number(b.tone === "bad") - Number(a.tone === "bad"));
  }
}

function outageTrouble({ cause, problem, advice, commands }) {
  return { tone: "bad", who: `Outage (${cause}).`, what: `${problem} ${advice}`, commands };
}

function warningTrouble({ refusing, problem, advice }) {
  return { tone: refusing ? "bad" : "warn", who: problem, what: advice };
}

function procedureTrouble({ procedure: who, calls, errors }) {
  return { tone: "bad", who, what: `is failing, with errors in ${errors.toLocaleString("en")} of ${calls.toLocaleString("en")} recent calls` };
}

const reasons = {
  door: "their proxy is full",
  holder: "their objects' holder is full",
  pending: "their proxy has too many under way",
  caller: "their caller is over its own limit",
  memory: "memory is short",
  costly: "their calls are costly",
  large: "too many are large",
  follow_ups: "a shelf has too many follow-ups",
  diverted: "their proxy holds hot objects, and sends its clients to its neighbours",
  unavailable: "what they need is out of reach",
  other: "of the reason in their answers",
};

// overloads reports whether some refusals mean that there is not room for all.
export const overloads = ({ reason }) => ["door", "holder", "pending"].includes(reason);

function refusalTrouble(refusals) {
  const { reason, priority, rate, proxies, most_at: at } = refusals;
  if (reason === "caller") return; // a bot that meets its limit needs nobody's attention
  const where = proxies > 1 ? `at ${proxies} proxies, most at ${at}` : `at ${at}`;
  return {
    tone: priority === "high" && overloads(refusals) ? "bad" : "warn",
    who: `${Math.ceil(rate).toLocaleString("en")} a second of ${priority} priority`,
    what: `are refused because ${reasons[reason]} (${where})`,
  };
}

function proxyTrouble({ name: who, state, full }) {
  if (state === "down") return { tone: "bad", who, what: "is down" };
  if (state === "absent") return { tone: "bad", who, what: "is absent; other proxies take over its replicas" };
  if (state === "leaving") return { tone: "warn", who, what: "is leaving" };
  if (full) return { tone: "warn", who, what: "is full" };
}

function shelfTrouble(shelf, complete) {
  const who = `Shelf ${shelf.id}`;
  const at = `in ${shelf.region}`;
  if (shelf.stranded) return { tone: "bad", who, what: `${at} is stranded, and its objects are refused` };
  if (!complete) return;
  if (shelf.state === "retiring" && shelf.holder && !shelf.objects) return { tone: "muted", who, what: `${at} is empty, and will be gone in some minutes` };
  if (shelf.state !== "open") return { tone: "warn", who, what: `${at} is ${shelf.state}` };
  if (!shelf.holder) return { tone: "bad", who, what: `${at} has no holder` };
  if (shelf.timeless) return { tone: "bad", who, what: `${at} cannot tell the time, since its voters' clocks disagree. Procedures that use it wait` };
  if (shelf.no_room) return { tone: "warn", who, what: `${at} waits for room, to get a new voter or to retire` };
  if (shelf.short) return { tone: "warn", who, what: `${at} has ${shelf.healthy.length} of ${shelf.voters.length} replicas` };
  if (shelf.holder !== shelf.home) return { tone: "warn", who, what: `${at} is held by ${shelf.holder}, standing in for ${shelf.home}` };
}
