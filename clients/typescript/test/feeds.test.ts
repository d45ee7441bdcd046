import assert from "node:assert/strict";
import { test } from "node:test";

import { follow, type FeedPage } from "../src/feeds.js";
import { Client } from "../src/index.js";

test("a gap in a feed throws, unless it is accepted", async () => {
  const page: FeedPage = { changes: [], cursor: "next", snapshot: false, caught_up: false, gaps: [{ shelf: 1, reason: "dropped" }] };
  await assert.rejects(follow({ cursor: "last" }, async () => page).next(), { name: "GapError", page });
  assert.deepEqual((await follow({ cursor: "last", accept_gaps: true }, async () => page).next()).value, page);
});

test("a start from a time tells the device's clock", async (t) => {
  const told: (string | null)[] = [];
  t.mock.method(Date, "now", () => 1_800_000_000_000);
  t.mock.method(globalThis, "fetch", async (_: string, init: RequestInit) => {
    told.push(new Headers(init.headers).get("Fletch-Clock"));
    return new Response('{"cursor":"next","changes":[]}');
  });
  const pages = new Client({ urls: ["https://shop.example"], token: "t" }).followFeed("all", { from: new Date(0) });
  await pages.next();
  await pages.next();
  assert.deepEqual(told, ["1800000000000", null]);
});
