// Everything around the map.

import { overloads, sum } from "./cluster.js";
import { byId, html, show } from "./dom.js";

const maxHot = 12;
const maxTroubles = 60;

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });
const number = (value) => (value < 100000 ? Math.round(value).toLocaleString("en") : compact.format(value));
const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
const percent = (part, whole) => `${Math.round((100 * part) / (whole || 1))}%`;

function showHealth(tone, text) {
  Object.assign(byId("health"), { className: `pill ${tone}`, textContent: text });
}

// showSilence takes back whatever the last status said of the cluster's health. There may have been none.
export function showSilence(cluster, followed, reason) {
  showHealth("bad", `No answer from ${cluster?.status.proxy ?? "this proxy"}`);
  for (const figure of byId("figures").querySelectorAll("dd")) figure.textContent = "?";
  const links = (cluster?.others() ?? []).map(({ name, url }) => html("a", { href: `${url.replace(/\/$/, "")}/console/` }, name));
  show(byId("trouble"), []);
  show(byId("found"), followed.key ? [html("p", { class: "bad" }, "Its place is unknown while this proxy does not answer.")] : []);
  show(byId("silence"), [
    html("p", {}, `The cluster's state is unknown (${reason}).`, cluster ? " This page shows how it last was." : ""),
    html("p", {}, links.length > 0 ? "Try the console of" : "", links),
  ]);
}

export function showPanels(cluster, followed) {
  const { status } = cluster;
  const troubles = cluster.troubles();
  const overload = status.refusals?.find(overloads);
  byId("viewpoint").textContent = `seen from ${status.proxy} · ${status.placement} placement · atlas ${status.atlas_version}`;
  if (status.outages) showHealth("bad", "Refusing requests");
  else if (status.warnings?.some(({ refusing }) => refusing)) showHealth("bad", "Refusing writes");
  else if (overload) showHealth(overload.priority === "high" ? "bad" : "warn", "Overloaded");
  else if (troubles.some((trouble) => trouble.tone === "bad")) showHealth("bad", "In trouble");
  else if (status.refusals?.some(({ reason }) => reason !== "caller")) showHealth("warn", "Refusing some");
  else if (status.warnings) showHealth("warn", "Needs attention");
  else if (status.proxies.some((proxy) => proxy.full)) showHealth("warn", "Busy");
  else if (troubles.some((trouble) => trouble.tone === "warn") || !status.settled) showHealth("warn", "Settling");
  else showHealth("good", "Healthy");
  show(byId("silence"), []);
  show(byId("figures"), figures(cluster));
  show(byId("regions"), cluster.regions.map((region) => regionCard(cluster, region)));
  show(byId("trouble"), troubleList(troubles));
  show(byId("hot"), hotList(cluster, followed));
  show(byId("found"), finding(cluster, followed));
}

function figures({ status, regions }) {
  const { proxies, shelves, moves } = status;
  const ifComplete = (text) => (status.complete ? text : "?");
  return Object.entries({
    regions: number(regions.length),
    "proxies up": `${proxies.filter((proxy) => proxy.up).length} / ${proxies.length}`,
    "shelves whole": ifComplete(`${shelves.filter((shelf) => shelf.holder && !shelf.short).length} / ${shelves.length}`),
    "highest load": ifComplete(`${Math.max(...proxies.map((proxy) => proxy.load))}%`),
    objects: ifComplete(number(sum(proxies.map((proxy) => proxy.objects)))),
    "moves a second": ifComplete(number(sum(moves.map((move) => move.objects)))),
  }).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value)));
}

function regionCard(cluster, region) {
  const trip = region.round_trips_ms[region.parent];
  const place = !region.parent ? "root of the tree" : trip ? `${number(trip)} ms to ${region.parent}` : `under ${region.parent}`;
  const gauges = region.proxies.map((proxy) =>
    html("li", {
      class: !proxy.up ? "down" : proxy.full ? "full" : "",
      title: cluster.status.complete ? `${proxy.name}: ${proxy.load}% load, ${count(proxy.objects, "object")}` : proxy.name,
      "--share": `${proxy.load}%`,
    }));
  const load = percent(sum(region.proxies.map((proxy) => proxy.load)), 100 * region.proxies.filter((proxy) => proxy.up).length);
  const objects = cluster.status.complete ? count(sum(region.proxies.map((proxy) => proxy.objects)), "object") : "? objects";
  return html("article", { class: "region", "--colour": cluster.colour(region.name) },
    html("h3", {}, region.name, html("small", {}, objects)),
    html("p", {}, place, html("span", {}, cluster.status.complete ? `${load} load` : "")),
    html("ul", {}, gauges));
}

function troubleList(troubles) {
  if (troubles.length === 0) return [html("li", { class: "good muted" }, "Every proxy is up and every shelf is whole.")];
  const items = troubles.slice(0, maxTroubles).map(({ tone, who, what, commands = [] }) =>
    html("li", { class: tone }, html("span", {}, html("b", {}, who), ` ${what}`, commands.map((command) => html("code", {}, command)))));
  if (troubles.length > maxTroubles) items.push(html("li", { class: "muted" }, `and ${troubles.length - maxTroubles} more`));
  return items;
}

function hotList(cluster, followed) {
  if (!cluster.status.complete) return [html("li", { class: "muted" }, "Unknown, since the atlas's leader is out of reach.")];
  const hottest = cluster.status.hot.slice(0, maxHot);
  if (hottest.length === 0) return [html("li", { class: "muted" }, "No object that this token may read is busy.")];
  return hottest.map((hot) => {
    const demand = Object.entries(hot.demand).sort((a, b) => b[1] - a[1]);
    const total = sum(demand.map(([, rate]) => rate));
    const leaders = demand.slice(0, 2).map(([region, rate]) => `${region} ${percent(rate, total)}`);
    if (demand.length > 2) leaders.push(`${demand.length - 2} more`);
    return html("li", {}, html("button", { "data-key": hot.key, "aria-pressed": hot.key === followed.key },
      html("span", { class: "key" }, hot.key),
      html("span", { class: "rate" }, number(hot.rate)),
      html("span", { class: "bar", "--share": percent(hot.rate, hottest[0].rate) },
        demand.map(([region, rate]) => html("i", { "--share": (100 * rate) / total, "--colour": cluster.colour(region) }))),
      html("small", {}, leaders.join(" · ")),
      html("small", {}, `at ${hot.holder}`)));
  });
}

function finding(cluster, { key, location, error }) {
  if (!key) return [];
  if (error) return [html("p", { class: "bad" }, error)];
  if (!location) return [html("p", { class: "muted" }, "Looking…")];
  const holder = html("b", {}, location.holder);
  const stops = (kind, names) =>
    html("ol", { class: kind }, names.map((name) => html("li", { "--colour": cluster.colourOfProxy(name) }, html("span", {}, name))));
  return [
    location.exists
      ? html("p", {}, "Held by ", holder, ".")
      : html("p", {}, "There is no such object. Its name is kept by ", holder, "."),
    html("h3", {}, "A request goes"),
    location.way.length > 0 ? stops("way", location.way) : html("p", { class: "bad" }, "It got no answer."),
    html("h3", {}, "The tree's path"),
    stops("path", location.path),
  ];
}
