import assert from "node:assert/strict";
import { test } from "node:test";

import { follow, type FeedPage } from "../src/feeds.js";

test("a gap in a feed throws, unless it is accepted", async () => {
  const page: FeedPage = { changes: [], cursor: "next", snapshot: false, caught_up: false, gaps: [{ shelf: 1, reason: "dropped" }] };
  await assert.rejects(follow({ cursor: "last" }, async () => page).next(), { name: "GapError", page });
  assert.deepEqual((await follow({ cursor: "last", accept_gaps: true }, async () => page).next()).value, page);
});
