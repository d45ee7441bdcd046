import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, test, type TestContext } from "node:test";

import { Client } from "../src/index.js";

/** Returns a client of four proxies behind one link, on which a transfer gets through only if it is alone for 1.5 s. */
async function behindSlowLink(t: TestContext): Promise<Client> {
  let users = 0;
  const server = createServer((request, response) => {
    request.resume();
    if (request.method === "GET") response.write(" ");
    users++;
    let ticksAlone = 0;
    const tick = setInterval(() => {
      ticksAlone = users === 1 ? ticksAlone + 1 : 0;
      if (ticksAlone === 30) response.end('{"version":7}');
    }, 50);
    response.on("close", () => (users--, clearInterval(tick)));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return new Client({ urls: [..."abcd"].map((proxy) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/${proxy}`), token: "t", hedgeAfterMs: 100 });
}

describe("copies do not share a slow link for ever", { concurrency: true }, () => {
  test("with a large body", async (t) => {
    assert.equal(await (await behindSlowLink(t)).put("k", "x".repeat(200_000)), 7);
  });

  test("with a large answer", async (t) => {
    assert.equal((await (await behindSlowLink(t)).get("k"))?.version, 7);
  });
});
