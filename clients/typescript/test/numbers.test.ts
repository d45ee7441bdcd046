import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { Client } from "../src/index.js";
import { serve } from "./launch.js";

test("a large whole number is sent with its own digits", async (t) => {
  let sent = "";
  const url = await serve(t, async (request, response) => {
    sent = await text(request);
    response.end('{"version":7}');
  });
  await new Client({ urls: [url], token: "t" }).put("k", [2 ** 60, -(2 ** 60), { toJSON: () => 2 ** 64 }, 1e16, 1e300, 0.5]);
  assert.equal(sent, "[1152921504606846976,-1152921504606846976,18446744073709551616,10000000000000000,1e+300,0.5]");
});
