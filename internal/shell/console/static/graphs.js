// Throughput, waits and errors over the last minutes.

import { byId, field, html, show, svg } from "./dom.js";
import { period, sampleEvery } from "./history.js";

const precise = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const perSecond = (rate) => (rate < 10000 ? precise : compact).format(rate);
const duration = (ms) => (ms < 1000 ? `${precise.format(ms)} ms` : `${precise.format(ms / 1000)} s`);

const rate = (outcome, name, colour, about) => ({ id: outcome, name, colour, about, of: (sample) => sample.rates[outcome] });

const answers = [
  rate("succeeded", "succeeded", "var(--good)", "Reads and writes that succeeded"),
  rate("rejected", "rejected", "#5cc8ff", "A procedure or a condition said no, as when a block is sold out. That is no error"),
];
const errors = [
  rate("error", "in procedures", "var(--bad)", "A procedure went wrong. Its caller got 409, as for a rejection"),
  rate("refused", "refused", "var(--warn)", "429 or 503: overload or an outage. It had no effect"),
  rate("unknown", "unknown", "#f590d0", "Mostly 504: the client was not told whether it happened"),
  rate("invalid", "invalid", "var(--muted)", "The request or its token was at fault, or its procedure is not deployed"),
];

function percentiles(operation) {
  return [["50", "median", "#6fe3e1"], ["90", "p90", "#7f9dff"], ["99", "p99", "#e3b9ff"]].map(([percent, name, colour]) => ({
    id: `p${percent}`, name, colour, about: `${percent}% waited no longer at their proxy. Refused and invalid requests are left out`,
    of: (sample) => sample.waits.find((waits) => waits.operation === operation)?.[`p${percent}_ms`],
  }));
}

export class Graphs {
  constructor(history) {
    this.history = history;
    byId("operation").onchange = () => {
      this.chosen = field("operation").value;
      this.draw();
    };
    // The legends give the values under the pointer, or else the latest.
    for (const plot of /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll(".plot"))) {
      plot.onpointermove = (event) => this.point((event.clientX - plot.getBoundingClientRect().left) / plot.clientWidth);
      plot.onpointerleave = () => this.point(undefined);
    }
  }

  point(share) {
    this.pointer = share;
    this.draw();
  }

  draw() {
    const { samples, now } = this.history;
    const operations = this.history.operations();
    // Only the viewer's choice is kept: what comes first in the earliest sample may never happen again.
    const operation = operations.includes(this.chosen) ? this.chosen : operations[0];
    show(byId("operation"), operations.toSorted().map((name) => html("option", {}, name)));
    field("operation").value = operation;

    const pointedAt = now - (1 - this.pointer) * period;
    this.shown = this.pointer === undefined ? this.history.latest() : samples.find(({ at }) => Math.abs(at - pointedAt) <= 0.6 * sampleEvery);
    this.graph("throughput", answers, perSecond);
    this.graph("waits", percentiles(operation), duration);
    this.graph("errors", errors, perSecond);
    const missing = this.shown ? this.shown.proxies - this.shown.reporting : 0;
    byId("missing").textContent = missing > 0 ? `without ${missing} silent ${missing === 1 ? "proxy" : "proxies"}` : "";
  }

  graph(id, lines, format) {
    const { samples } = this.history;
    const top = roundUp(Math.max(1, ...samples.flatMap((sample) => lines.map((line) => line.of(sample) ?? 0))));
    const partial = samples.filter((sample) => sample.reporting < sample.proxies);
    const graph = byId(id);
    show(graph.querySelector("svg"), [
      svg("path", { class: "partial", d: partial.map(({ at }) => `M${this.x(at)},0 V100 H${this.x(at - 1.02 * sampleEvery)} V0`).join(" ") }),
      svg("path", { class: "grid", d: "M0,0 H100 M0,50 H100 M0,100 H100" }),
      svg("path", { class: "pointer", d: this.pointer !== undefined && this.shown ? `M${this.x(this.shown.at)},0 V100` : "" }),
      ...lines.toReversed().map((line) =>
        svg("path", { class: `line ${line.id} ${samples.some(line.of) ? "" : "idle"}`, d: this.path(line, top), "--colour": line.colour })),
    ]);
    show(graph.querySelector(".scale"), [top, top / 2, 0].map((value) => html("span", {}, value ? format(value) : "0")));
    show(graph.querySelector("ul"), lines.map((line) => {
      const value = this.shown && line.of(this.shown);
      return html("li", { class: line.id, title: line.about, "--colour": line.colour }, `${line.name} `, html("b", {}, value === undefined ? "–" : format(value)));
    }));
  }

  x(at) {
    return Math.max(0, 100 - (100 * (this.history.now - at)) / period).toFixed(2);
  }

  // path breaks where a sample or its value is missing, so that no line stands for what nobody knows.
  path(line, top) {
    const known = this.history.samples.filter((sample) => line.of(sample) !== undefined);
    return known.map((sample, i) => {
      const point = `${this.x(sample.at)},${(100 - (100 * line.of(sample)) / top).toFixed(2)}`;
      return i > 0 && sample.at - known[i - 1].at < 1.5 * sampleEvery ? `L${point}` : `M${point} h0`;
    }).join(" ");
  }
}

// roundUp finds a round number for the top of a scale.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((factor) => power * factor >= value);
}
