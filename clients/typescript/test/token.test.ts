import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { Client, segment, type TokenSource } from "../src/index.js";
import "./informed.js";

/** A client of a proxy that accepts only the token "good". */
async function clientWith(t: TestContext, token: string | TokenSource) {
  const seen: { token: unknown; id: unknown }[] = [];
  const server = createServer((request, response) => {
    seen.push({ token: request.headers.authorization, id: request.headers["idempotency-key"] });
    if (request.headers.authorization === "Bearer good") response.end('{"version":7}');
    else response.writeHead(401).end('{"outcome":"refused","sure_for":"*","code":"unauthorized","detail":"expired"}');
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return { client: new Client({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token }), seen };
}

test("writes that are refused together share one new token, and keep their IDs", async (t) => {
  let asked = 0;
  const { client, seen } = await clientWith(t, async () => (++asked === 1 ? "old" : "good"));
  assert.deepEqual(await Promise.all(["a", "b", "c"].map((key) => client.put(key, 1))), [7, 7, 7]);
  await client.put("d", 1);
  assert.deepEqual([asked, seen.length, new Set(seen.map((s) => s.id)).size], [2, 7, 4]);
});

test("a token that stays bad is tried once, and a new one that is bad too is not renewed again", async (t) => {
  let asked = 0;
  for (const [token, requests] of [["bad", 1], [() => `bad${++asked}`, 2]] as const) {
    const { client, seen } = await clientWith(t, token);
    await assert.rejects(client.put("a", 1), { outcome: "refused", status: 401 });
    assert.equal(seen.length, requests);
  }
});

test("a source that fails or hangs refuses the operation, and one that failed is asked again", async (t) => {
  let asked = 0;
  const { client } = await clientWith(t, async () => (++asked === 1 ? Promise.reject(new Error("logged out")) : "good"));
  await assert.rejects(client.put("a", 1), { outcome: "refused", message: /logged out/ });
  assert.equal(await client.put("a", 1), 7);
  const hung = await clientWith(t, () => new Promise<string>(() => {}));
  await assert.rejects(hung.client.put("a", 1, { timeoutMs: 50 }), { outcome: "refused" });
});

test("a claim becomes the segment that a proxy makes of it", () => {
  assert.equal(segment("auth0|a-b_c.d/é:😀"), "auth0:7Ca-b_c.d:2F:C3:A9:3A:F0:9F:98:80");
});

test("a watch outlasts a failure of its token source, and ends once a proxy refuses the newest token", async (t) => {
  let asked = 0;
  const { client } = await clientWith(t, async () => (++asked === 2 ? Promise.reject(new Error("the login service is restarting")) : "bad"));
  await assert.rejects(async () => {
    for await (const event of client.watch(["k"])) assert.equal(event.type, "stale");
  }, { status: 401 });
});

test("a token that was read from a file is trimmed", async (t) => {
  for (const token of ["\ufeffgood\r\n", async () => "\ufeffgood\r\n"]) {
    const { client } = await clientWith(t, token);
    assert.equal(await client.put("k", 1), 7);
  }
});
