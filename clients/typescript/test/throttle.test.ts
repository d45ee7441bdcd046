import assert from "node:assert/strict";
import { test } from "node:test";

import { backoff } from "../src/operation.js";
import { namesOf, Throttle } from "../src/throttle.js";

const overloaded = { outcome: "refused", detail: "no", code: "overloaded", retryAfterMs: 5_000 } as const;

/** Offers requests that each have a cart of their own, and returns how many were sent. */
function offer(throttle: Throttle, count: number, block: string, { refused = false, now = 0, path = "/v1/call/shop.checkout", headers = {} } = {}): number {
  let sent = 0;
  for (let i = 0; i < count; i++) {
    const names = namesOf({ method: "POST", path, headers: new Headers(headers), keys: [`cart/${Math.random()}`, block, "ledger"] });
    if (throttle.holdsBack(names, now)) continue;
    sent++;
    throttle.learn(names, refused ? overloaded : undefined, now);
  }
  return sent;
}

test("only what is being refused is held back, until its probes are answered", () => {
  const throttle = new Throttle();
  const sent = offer(throttle, 2000, "block/hot", { refused: true });
  assert.ok(sent > 60 && sent < 220, `it sent ${sent}`);
  assert.equal(offer(throttle, 50, "block/quiet"), 50);
  assert.equal(offer(throttle, 50, "block/hot", { path: "/v1/call/shop.release" }), 50);
  assert.equal(offer(throttle, 50, "block/hot", { headers: { "Fletch-Priority": "low" } }), 50);
  offer(throttle, 1000, "block/hot");
  assert.equal(offer(throttle, 50, "block/hot"), 50);
});

test("refusals are forgotten once their turn has passed", () => {
  const throttle = new Throttle();
  offer(throttle, 200, "block/hot", { refused: true });
  assert.equal(offer(throttle, 20, "block/hot", { refused: true, now: 6_000 }), 20);
});

test("returns are spread over the second after their turn, or over half of the time that is left", () => {
  for (const [leftMs, lastMs] of [[30_000, 8_000], [7_400, 7_200]] as const) {
    const waits = Array.from({ length: 100 }, () => backoff(50, 7_000, leftMs));
    assert.ok(waits.every((ms) => ms >= 7_000 && ms <= lastMs));
    assert.ok(Math.max(...waits) - Math.min(...waits) > (lastMs - 7_000) / 2);
  }
});
