import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, test, type TestContext } from "node:test";

import { Client } from "../src/index.js";
import "./informed.js";

/** Returns a client whose first proxies are silent, and whose last answers at once. */
async function behindSilentProxies(t: TestContext, silent: number): Promise<Client> {
  const server = createServer((request, response) => {
    const answer = request.url?.includes("/watch") ? 'event: object\ndata: {"key":"k","version":7}\n\n' : '{"version":7}';
    if (request.url?.startsWith(`/${silent}/`)) request.resume().on("end", () => response.end(answer));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return new Client({ urls: Array.from({ length: silent + 1 }, (_, proxy) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/${proxy}`), token: "t" });
}

describe("silent regions", { concurrency: true }, () => {
  test("a large write gets past a silent region", async (t) => {
    assert.equal(await (await behindSilentProxies(t, 5)).put("k", "x".repeat(200_000)), 7);
  });

  test("a write gets past six silent proxies", async (t) => {
    assert.equal(await (await behindSilentProxies(t, 6)).put("k", 1, { timeoutMs: 45_000 }), 7);
  });

  test("a write returns to a proxy behind six silent ones", async (t) => {
    let asked = 0;
    const server = createServer((request, response) => {
      if (request.url?.startsWith("/6/")) response.writeHead(asked++ === 0 ? 503 : 200).end('{"version":7}');
    }).listen(0, "127.0.0.1");
    await once(server, "listening");
    t.after(() => server.close().closeAllConnections());
    const urls = Array.from({ length: 7 }, (_, proxy) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/${proxy}`);
    assert.equal(await new Client({ urls, token: "t" }).put("k", 1, { timeoutMs: 90_000 }), 7);
  });

  test("twelve seconds are enough to get past a silent region", async (t) => {
    assert.equal(await (await behindSilentProxies(t, 3)).put("k", 1, { timeoutMs: 12_000 }), 7);
  });

  test("a command gets past twenty silent proxies", async (t) => {
    assert.equal(await (await behindSilentProxies(t, 20)).deploy("m", ""), 7);
  });

  test("a watch gets past a silent region", async (t) => {
    for await (const event of (await behindSilentProxies(t, 4)).watch(["k"], { signal: AbortSignal.timeout(45_000) })) {
      if (event.type === "object") return;
    }
    assert.fail("it got no state");
  });
});

// The client times the failure. So this runs alone, after the others, or their work and the first loading of fetch would count as silence.
test("a write returns to a proxy that failed at once before it has tried all silent ones", async (t) => {
  let asked = 0;
  const server = createServer((request, response) => {
    if (request.url?.startsWith("/0/")) response.writeHead(asked++ === 0 ? 503 : 200).end('{"version":7}');
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const urls = Array.from({ length: 10 }, (_, proxy) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/${proxy}`);
  assert.equal(await new Client({ urls, token: "t" }).put("k", 1), 7);
});
