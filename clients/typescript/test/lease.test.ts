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
