// Where things go on the map. A region is a bubble of its proxies, as near to
// its place on earth as the other bubbles allow.

const clamp = (value, low, high) => Math.min(Math.max(value, low), high);

// Degrees of latitude are drawn longer, which suits the latitudes that most regions have.
const stretch = 1.25;

export function layOut(regions, places, width, height) {
  const homes = regions.map((region) => places.find((place) => region.name.toLowerCase().includes(place.name)));
  const project = projection(homes.filter(Boolean), width, height);
  const radius = clamp(Math.sqrt((width * height) / regions.length) / 8, 11, 40);
  const unplaced = regions.filter((_, i) => !homes[i]);
  const bubbles = regions.map((region, i) => {
    const pin = homes[i] && project(homes[i].lon, homes[i].lat);
    const start = pin ?? { x: (width * (unplaced.indexOf(region) + 1)) / (unplaced.length + 1), y: height * 0.8 };
    return { region, pin, x: start.x, y: start.y + i * 0.01 };
  });
  separate(bubbles, radius, width, height);
  return {
    project,
    radius,
    bubbles: new Map(bubbles.map((bubble) => [bubble.region.name, bubble])),
    spots: new Map(bubbles.flatMap((bubble) => seat(bubble, radius))),
  };
}

// projection frames some places, or the whole world if there are none.
function projection(places, width, height) {
  const span = (values, margin, whole) => (values.length ? [Math.min(...values) - margin, Math.max(...values) + margin] : whole);
  const [west, east] = span(places.map((place) => place.lon), 24, [-170, 180]);
  const [south, north] = span(places.map((place) => place.lat), 20, [-55, 75]);
  const scale = Math.min(width / (east - west), height / (north - south) / stretch, 9);
  // The land ends at 78 degrees north, so spare height is spent on the south.
  const middle = Math.max(10, Math.min((north + south) / 2, 80 - height / 2 / scale / stretch));
  return (lon, lat) => ({
    x: width / 2 + (lon - (west + east) / 2) * scale,
    y: height / 2 - (lat - middle) * scale * stretch,
  });
}

function separate(bubbles, radius, width, height) {
  const apart = 2.3 * radius + 18;
  for (let round = 0; round < 120; round++) {
    for (const a of bubbles) {
      for (const b of bubbles) {
        const distance = Math.hypot(a.x - b.x, a.y - b.y);
        if (a === b || distance >= apart) continue;
        const push = (apart - distance) / distance / 4;
        const [dx, dy] = [(a.x - b.x) * push, (a.y - b.y) * push];
        [a.x, a.y, b.x, b.y] = [a.x + dx, a.y + dy, b.x - dx, b.y - dy];
      }
      a.x = clamp(a.x, radius + 14, width - radius - 14);
      a.y = clamp(a.y, radius + 8, height - radius - 50);
    }
  }
}

// seat puts a region's proxies in a ring.
function seat({ region, x, y }, radius) {
  const count = region.proxies.length;
  const ring = count === 1 ? 0 : radius * (count > 5 ? 0.7 : 0.56);
  const size = clamp((2.1 * ring) / count, 1.5, radius / 6.5) || radius / 5;
  return region.proxies.map((proxy, i) => {
    const angle = 2 * Math.PI * (i / count - 0.25);
    return [proxy.name, { x: x + ring * Math.cos(angle), y: y + ring * Math.sin(angle), size }];
  });
}

// Arc is a curve that bows northward by a share of its length, or southward if that is negative.
export class Arc {
  constructor(from, to, bow) {
    const [dx, dy] = [to.x - from.x, to.y - from.y];
    const side = dx < 0 ? -bow : bow;
    this.from = from;
    this.to = to;
    this.length = Math.hypot(dx, dy);
    this.control = { x: from.x + dx / 2 + dy * side, y: from.y + dy / 2 - dx * side };
  }

  at(t) {
    const mix = (axis) => (1 - t) ** 2 * this.from[axis] + 2 * t * (1 - t) * this.control[axis] + t ** 2 * this.to[axis];
    return { x: mix("x"), y: mix("y") };
  }

  get path() {
    return `M${this.from.x},${this.from.y} Q${this.control.x},${this.control.y} ${this.to.x},${this.to.y}`;
  }
}
