import assert from "node:assert/strict";
import { test } from "node:test";

import { Lease } from "../src/lease.js";

test("a stream that takes over extends no lease until it has spoken of every key", () => {
  const now = performance.now();
  const lease = new Lease(now, new Lease(now, new Lease(now - 2_500)));
  lease.renew(": 0 60000");
  assert.ok(lease.ended);
  lease.coverAll();
  assert.ok(!lease.ended);
});

test("a stream that was slow to begin is late until its first lease has run out", (t) => {
  let now = 8_000;
  t.mock.method(performance, "now", () => now);
  const lease = new Lease(now, undefined, 8_000);
  const late = [0, 1_000, 2_000].map((age) => {
    now = 8_000 + age;
    lease.renew(`: ${age} ${age + 2_000}`);
    return lease.late;
  });
  assert.deepEqual(late, [true, true, false]);
});
