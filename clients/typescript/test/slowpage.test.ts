import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../src/index.js";
import { serve } from "./launch.js";

test("a page that keeps arriving outlasts the time of an attempt", async (t) => {
  const [later, faster] = [setTimeout, 4];
  t.mock.method(globalThis, "setTimeout", (then: () => void, ms: number) => later(then, ms === 12_000 ? ms / faster : ms));
  let attempts = 0;
  const url = await serve(t, async (_, response) => {
    if (++attempts > 1) return response.writeHead(400).end('{"outcome":"refused","code":"invalid","detail":"the first attempt was given up"}');
    for (let second = 0; second < 14; second++) {
      response.write(" ".repeat(16 << 10));
      await new Promise((resolve) => later(resolve, 1_000 / faster));
    }
    response.end('{"keys":["k"],"next":""}');
  });
  const keys = new Client({ urls: [url], token: "t" }).keys();
  assert.equal((await keys.next()).value, "k");
});
