import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingMessage, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Buyer, Client, type FletchError } from "../src/index.js";
import "./informed.js";

async function serve(t: TestContext, listener: RequestListener): Promise<string[]> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
}

test("a repeated purchase that took effect is never called rejected", async (t) => {
  // As a proxy does, this keeps the first outcome of each ID. The fourth call buys.
  const script = ["ask the block", "try again", "try again", "bought"];
  const receipts = new Map<unknown, string>();
  let repeating = false;
  const urls = await serve(t, async (request, response) => {
    const id = request.headers["idempotency-key"];
    if (!receipts.has(id)) receipts.set(id, script[receipts.size]!);
    const detail = receipts.get(id);
    if (repeating) await sleep(700); // the link has come back slow
    if (detail !== "bought") response.writeHead(409).end(JSON.stringify({ outcome: "rejected", code: "rejected", detail }));
    else if (repeating) response.end('{"versions":{},"result":7}');
    else response.destroy();
  });
  const buyer = new Buyer(new Client({ urls, token: "t" }), "cart/7@sydney");
  const buy = (id?: string) => buyer.checkout(["event/0/block/1@osaka"], 2, { id, timeoutMs: 2_000 }).then(undefined, (error: FletchError) => error) as Promise<FletchError>;

  const doubt = await buy();
  assert.deepEqual([doubt.outcome, [...receipts.values()]], ["unknown", script]);
  repeating = true;
  const repeat = await buy(doubt.id);
  assert.notEqual(repeat.outcome, "rejected", `the seats are bought, and the repeat says "${repeat.message}"`);
});

test("one unanswered request for a token does not stop a client for ever", async (t) => {
  const urls = await serve(t, (request, response) => {
    if (request.headers.authorization === "Bearer expired") response.writeHead(401).end('{"outcome":"refused","code":"unauthorized","detail":"expired"}');
    else response.end('{"version":7}');
  });
  let asked = 0;
  const client = new Client({ urls, timeoutMs: 1_000, token: () => [undefined, "expired", new Promise<string>(() => {})][++asked] ?? "fresh" });
  let last: unknown;
  for (let i = 0; i < 15; i++) {
    try {
      return void (await client.put("k", 1));
    } catch (error) {
      last = error;
    }
  }
  assert.fail(`15 writes in a row have failed, and the source was not asked again: ${last}`);
});

test("a write with an empty ID has one ID in all its attempts, or is not sent", async (t) => {
  // Without an ID that they share, each attempt would take effect.
  const ids: unknown[] = [];
  const urls = await serve(t, (request, response) => {
    if (ids.push(request.headers["idempotency-key"]) === 1) response.destroy();
    else response.end('{"versions":{},"result":7}');
  });
  await new Client({ urls, token: "t" }).call("shop.checkout", { write: ["cart/7"] }, { id: "" }).catch(() => {});
  assert.ok(ids.every((id) => id && id === ids[0]), `the attempts had the IDs ${JSON.stringify(ids)}`);
});

test("an admin's command goes on from a silent proxy, with the same ID", async (t) => {
  const ids: unknown[] = [];
  const note = (request: IncomingMessage) => request.url === "/v1/progress" || ids.push(request.headers["idempotency-key"]); // a probe is no attempt
  const silent = await serve(t, note);
  const well = await serve(t, (request, response) => (note(request), response.end('{"version":7}')));
  assert.equal(await new Client({ urls: [...silent, ...well], token: "t", timeoutMs: 9_000 }).deploy("m", "source"), 7);
  assert.ok(ids[0] && ids[0] === ids[1], `the attempts had the IDs ${JSON.stringify(ids)}`);
});

test("a proxy that shows life earns no copy for three times as long", async (t) => {
  let copiedAt = 0;
  const busy = await serve(t, (request, response) => request.url?.includes("stuck") || response.end('{"version":7}'));
  const next = await serve(t, (_, response) => ((copiedAt = performance.now()), response.end('{"version":8}')));
  const client = new Client({ urls: [...busy, ...next], token: "t" });
  const began = performance.now();
  const stuck = client.put("stuck", 1);
  while (performance.now() - began < 1_000) await Promise.all([client.put("k", 1), sleep(20)]);
  assert.equal(await stuck, 8);
  assert.ok(copiedAt - began >= 3_000, `the copy came after ${copiedAt - began} ms`);
});

test("a client with short deadlines leaves a silent proxy", async (t) => {
  const urls = [...(await serve(t, () => {})), ...(await serve(t, (_, response) => response.end('{"version":7}')))];
  for (const limit of [() => ({ timeoutMs: 300 }), () => ({ signal: AbortSignal.timeout(300) })]) {
    const client = new Client({ urls, token: "t", hedgeAfterMs: 60_000 });
    await assert.rejects(client.put("k", 1, limit()));
    assert.equal(await client.put("k", 1, { timeoutMs: 10_000 }), 7);
  }
});

test("a write that would lose a condition or a value on its way is not sent", async (t) => {
  let sent = 0;
  const client = new Client({ urls: await serve(t, (_, response) => (sent++, response.end('{"version":7}'))), token: "t" });
  for (const write of [
    () => client.txn({ if: { k: undefined as unknown as number }, put: { k: 1 } }),
    () => client.txn({ put: { a: undefined, b: 1 } }),
    () => client.put("k", 1, { ifVersion: undefined }),
    () => client.put("k", { balance: NaN }),
    () => client.put("k", Promise.resolve(1)),
    () => client.txn({ put: { k: { until: new Date("soon") } } }),
    () => client.put("k", [new Error("lost")]),
    () => client.put("k", { pattern: /a/ }),
    () => client.put("k", new ArrayBuffer(8)),
    () => client.put("k", { toJSON: () => new Set([1]) }),
    () => client.put("k", [{ toJSON: async () => 1 }]),
    () => client.put("k", { price: { toJSON: () => NaN } }),
    () => client.call("m.f", { write: ["k"], args: [new Map([["a", 1]])] }),
  ]) {
    await assert.rejects(write, { outcome: "refused" });
  }
  assert.equal(sent, 0);
});

test("dates, instances and whatever has toJSON are sent", async (t) => {
  let body = "";
  const urls = await serve(t, (request, response) => void request.on("data", (data) => (body += data)).on("end", () => response.end('{"version":7}')));
  class Seat {
    row = 1;
  }
  await new Client({ urls, token: "t" }).put("k", [new Date(0), new Seat(), new URL("https://a.example"), Object.create(null), null, 1n]);
  assert.equal(body, '["1970-01-01T00:00:00.000Z",{"row":1},"https://a.example/",{},null,1]');
});
