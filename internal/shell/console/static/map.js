// The map: land, the tree, and the arrows and demand of one key.

import { byId, fitCanvas, show, svg } from "./dom.js";
import { Arc, layOut } from "./layout.js";
import { Traffic } from "./traffic.js";

// land.txt has a character for every 1.5 degrees, from 78 north and 180 west.
const grid = { step: 1.5, north: 78, west: -180 };
const treeBow = 0.22;
const wayBow = -0.08; // so that a request between neighbours does not hide their link in the tree

export class WorldMap {
  constructor(places, land) {
    this.places = places;
    this.land = land.split("\n");
    this.traffic = new Traffic(byId("traffic"));
    new ResizeObserver(() => this.cluster && this.draw(this.cluster, this.followed)).observe(byId("map"));
  }

  draw(cluster, followed) {
    this.cluster = cluster;
    this.followed = followed;
    this.arrange();
    const proxies = cluster.status.proxies;
    show(byId("tree"), [...cluster.regions.map((region) => this.bubble(region)), ...proxies.flatMap((proxy) => this.edge(proxy))]);
    show(byId("proxies"), [...proxies.map((proxy) => this.proxy(proxy)), ...cluster.regions.map((region) => this.name(region))]);
    show(byId("demand"), this.demand(cluster.status.hot.find((hot) => hot.key === followed.key)));
    show(byId("arrows"), this.arrows(followed.location ?? { path: [], way: [] }));
  }

  // play sets off the moves of the cluster that was drawn last.
  play() {
    const flows = this.cluster.status.moves.map(({ from, to, objects }) =>
      ({ arc: this.arc(from, to, treeBow), objects, colour: this.cluster.colourOfProxy(from) }));
    this.traffic.launch(flows.filter((flow) => flow.arc));
  }

  arrange() {
    const { clientWidth: width, clientHeight: height } = byId("map");
    const shape = JSON.stringify([width, height, [...this.cluster.proxies.keys()]]);
    if (shape === this.shape) return;
    this.shape = shape;
    this.layout = layOut(this.cluster.regions, this.places, width, height);
    this.drawLand();
    this.traffic.reset(1.5 + this.layout.radius / 22);
  }

  drawLand() {
    const context = fitCanvas(byId("land"));
    const { project } = this.layout;
    const size = (project(grid.step, 0).x - project(0, 0).x) * 0.25;
    context.fillStyle = "#283854";
    this.land.forEach((row, i) => {
      for (const { index } of row.matchAll(/#/g)) {
        const { x, y } = project(grid.west + (index + 0.5) * grid.step, grid.north - i * grid.step);
        context.beginPath();
        context.arc(x, y, size, 0, 2 * Math.PI);
        context.fill();
      }
    });
  }

  arc(from, to, bow) {
    const [a, b] = [this.layout.spots.get(from), this.layout.spots.get(to)];
    const near = this.cluster.proxies.get(from)?.region === this.cluster.proxies.get(to)?.region;
    return a && b && a !== b ? new Arc(a, b, near ? 0 : bow) : null;
  }

  bubble(region) {
    const { x, y, pin } = this.layout.bubbles.get(region.name);
    const mark = pin ? [svg("path", { class: "pin", d: `M${x},${y} L${pin.x},${pin.y}` }), svg("circle", { class: "pin", cx: pin.x, cy: pin.y, r: 1.5 })] : [];
    return svg("g", { "--colour": this.cluster.colour(region.name) }, mark, svg("circle", { class: "bubble", cx: x, cy: y, r: this.layout.radius }));
  }

  name(region) {
    const { x, y } = this.layout.bubbles.get(region.name);
    const size = Math.min(13, 7 + this.layout.radius / 6);
    return svg("text", { class: "name", x, y: y + this.layout.radius + size + 1, "font-size": size }, region.name);
  }

  edge(proxy) {
    const arc = this.arc(proxy.name, proxy.parent, treeBow);
    if (!arc) return [];
    const inner = this.cluster.proxies.get(proxy.parent).region === proxy.region;
    return svg("path", { class: inner ? "edge inner" : "edge", d: arc.path, "--colour": this.cluster.colour(proxy.region) });
  }

  proxy(proxy) {
    const { x, y, size } = this.layout.spots.get(proxy.name);
    const root = proxy.state === "up" && !proxy.parent;
    const kind = !proxy.up ? "down" : root ? "root" : "";
    const holds = this.cluster.status.complete ? ` and holds ${proxy.objects.toLocaleString("en")} objects` : "";
    const about = `${proxy.name} is ${proxy.state}${holds}${root ? ". It is the root" : ""}`;
    return svg("circle", { class: `proxy ${kind}`, cx: x, cy: y, r: size, "--colour": this.cluster.colour(proxy.region) }, svg("title", {}, about));
  }

  demand(hot) {
    const holder = this.layout.spots.get(hot?.holder);
    if (!holder) return [];
    return Object.entries(hot.demand).flatMap(([region, rate]) => {
      const bubble = this.layout.bubbles.get(region);
      if (!bubble || region === this.cluster.proxies.get(hot.holder).region) return [];
      const weight = 1.5 + 4 * Math.min(1, rate / hot.rate);
      return svg("path", { class: "want", d: new Arc(bubble, holder, -0.2).path, "stroke-width": weight, "--colour": this.cluster.colour(region) });
    });
  }

  arrows({ path, way }) {
    const holder = this.layout.spots.get(path.at(-1));
    const ring = holder ? [svg("circle", { class: "holder", cx: holder.x, cy: holder.y, r: holder.size + 4 })] : [];
    const legs = (stops, bow) => stops.slice(1).flatMap((to, i) => this.arc(stops[i], to, bow) ?? []);
    return [
      ...legs(path, treeBow).map((arc) => svg("path", { class: "branch", d: arc.path })),
      ...legs(way, wayBow).flatMap((arc) => this.arrow(arc)),
      ...ring,
    ];
  }

  arrow(arc) {
    const [tail, tip] = [arc.at(0.5), arc.at(0.51)];
    const angle = (Math.atan2(tip.y - tail.y, tip.x - tail.x) * 180) / Math.PI;
    const transform = `translate(${tail.x},${tail.y}) rotate(${angle}) scale(${Math.min(1.3, arc.length / 36)})`;
    return [svg("path", { class: "arrow", d: arc.path }), svg("polygon", { class: "arrowhead", points: "6,0 -5,5 -2.5,0 -5,-5", transform })];
  }
}
