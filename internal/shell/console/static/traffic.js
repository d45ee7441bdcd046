// Objects in flight. The status counts a second's moves between two proxies, and
// a few sparks, spread over the next second, stand for them.

import { fitCanvas } from "./dom.js";

// More than this many a second would hide the map and strain the browser.
const maxSparks = 160;
const stillness = matchMedia("(prefers-reduced-motion: reduce)");

export class Traffic {
  sparks = [];

  constructor(canvas) {
    this.canvas = canvas;
  }

  reset(size) {
    this.context = fitCanvas(this.canvas);
    Object.assign(this.context, { lineWidth: size, lineCap: "round" });
    this.sparks = [];
  }

  // launch takes a second's flows, each {arc, objects, colour}.
  launch(flows) {
    if (stillness.matches || document.hidden) return;
    const wanted = flows.flatMap((flow) => Array(Math.ceil(Math.sqrt(flow.objects))).fill(flow));
    for (const { arc, colour } of wanted.filter(() => Math.random() < maxSparks / wanted.length)) {
      this.sparks.push({ arc, colour, start: performance.now() + 1000 * Math.random(), duration: 450 + 2.2 * arc.length });
    }
    this.request ??= requestAnimationFrame((now) => this.frame(now));
  }

  frame(now) {
    this.context.clearRect(0, 0, this.canvas.clientWidth, this.canvas.clientHeight);
    this.sparks = this.sparks.filter((spark) => now < spark.start + spark.duration);
    for (const spark of this.sparks) if (now > spark.start) this.draw(spark, (now - spark.start) / spark.duration);
    this.request = this.sparks.length > 0 ? requestAnimationFrame((next) => this.frame(next)) : null;
  }

  // Three strokes look like a fading tail, at a fraction of a gradient's cost.
  draw({ arc, colour }, progress) {
    const context = this.context;
    const head = arc.at(progress);
    const reach = Math.min(0.4, (9 * context.lineWidth) / arc.length);
    for (const [share, style] of /** @type {const} */ ([[1, `${colour}40`], [0.45, `${colour}b0`], [0.02, "#ffffff"]])) {
      const tail = arc.at(Math.max(0, progress - share * reach));
      context.strokeStyle = style;
      context.beginPath();
      context.moveTo(tail.x, tail.y);
      context.lineTo(head.x, head.y);
      context.stroke();
    }
  }
}
