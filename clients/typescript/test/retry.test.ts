import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { describe, test, type TestContext } from "node:test";

import { Buyer, Client, FletchError, type Outcome } from "../src/index.js";
import "./informed.js";

/** What a scripted proxy does with one request. */
type Step = (response: ServerResponse) => void;

const fail = (status: number, outcome: Outcome, code: string): Step => (response) =>
  response.writeHead(status, status === 429 ? { "Retry-After": "1" } : {}).end(JSON.stringify({ outcome, code, detail: "no", sure_for: response.req.headers.host }));
const succeed: Step = (response) => response.end('{"version":7}');
const hangUp: Step = (response) => response.destroy();
const staySilent: Step = () => {};
const gateway: Step = (response) => response.writeHead(503).end("upstream");
const reject = fail(409, "rejected", "rejected");
const forbid = fail(403, "refused", "forbidden");
const unavailable = fail(503, "refused", "unavailable");
const timeOut = fail(504, "unknown", "timed_out");

/** Starts scripted proxies. Each repeats its last step; one without steps is dead. */
async function fleet(t: TestContext, hedgeAfterMs: number, ...scripts: Step[][]) {
  const seen: { proxy: number; id: unknown; at: number }[] = [];
  const urls: string[] = [];
  for (const [proxy, script] of scripts.entries()) {
    if (script.length === 0) {
      urls.push("http://127.0.0.1:2");
      continue;
    }
    const server = createServer((request, response) => {
      seen.push({ proxy, id: request.headers["idempotency-key"], at: performance.now() });
      (script.length > 1 ? script.shift() : script[0])!(response);
    }).listen(0, "127.0.0.1");
    await once(server, "listening");
    urls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    t.after(() => server.close().closeAllConnections());
  }
  return { client: new Client({ urls, token: "t", hedgeAfterMs }), seen, urls };
}

const never = 3_600_000;

test("a diverted operation moves on, and stays only as a last resort", async (t) => {
  const divert: Step = (response) => (response.req.headers["fletch-last-resort"] ? succeed : unavailable)(response);
  for (const [scripts, asked] of [[[[divert], [succeed]], [0, 1]], [[[divert]], [0, 0]]] as [Step[][], number[]][]) {
    const { client, seen } = await fleet(t, never, ...scripts);
    await client.put("k", 1);
    assert.deepEqual(seen.map((request) => request.proxy), asked);
  }
});

describe("outcomes", { concurrency: true }, () => {
  // Without a list of the proxies asked, the operation goes on until its time is up.
  const cases: [string, Step[][], Outcome | 7, number[]?][] = [
    ["a rejection is final", [[reject], [succeed]], "rejected", [0]],
    ["a bad request is not repeated", [[forbid], [succeed]], "refused", [0]],
    ["too old is not repeated", [[fail(410, "unknown", "too_old")], [succeed]], "unknown", [0]],
    ["failover", [[], [hangUp], [unavailable], [timeOut], [succeed]], 7, [1, 2, 3, 4]],
    ["the only proxy is asked again", [[timeOut, hangUp, succeed]], 7, [0, 0, 0]],
    ["a rejection ends the uncertainty", [[timeOut], [reject]], "rejected", [0, 1]],
    ["a refusal after a timeout", [[timeOut], [forbid]], "unknown", [0, 1]],
    ["a refusal after a hang-up", [[hangUp], [forbid]], "unknown", [0, 1]],
    ["a refusal after a gateway", [[gateway], [forbid]], "unknown", [0, 1]],
    ["a refusal after refusals", [[], [unavailable], [forbid]], "refused", [1, 2]],
    ["an unknown outlasts many refusals", [[timeOut, unavailable], []], "unknown"],
    ["silence", [[staySilent]], "unknown"],
  ];
  for (const [name, scripts, want, asked] of cases) {
    test(name, async (t) => {
      const { client, seen } = await fleet(t, never, ...scripts);
      const got = await client.put("k", "v", { timeoutMs: asked ? 30_000 : 2_000 }).catch((error: FletchError) => error);
      assert.equal(got instanceof FletchError ? got.outcome : got, want);
      if (asked) assert.deepEqual(seen.map((s) => s.proxy), asked);
      const id = got instanceof FletchError ? got.id : seen[0]!.id;
      assert.ok(id && seen.every((s) => s.id === id), "every attempt has the one ID");
    });
  }
});

test("a connection that breaks after use ends unknown", async (t) => {
  const { client } = await fleet(t, never, [succeed, hangUp, forbid]);
  await client.put("k", 1);
  await assert.rejects(client.put("k", 2), { outcome: "unknown" });
});

test("silence brings in the next proxy, and is remembered", async (t) => {
  const { client, seen } = await fleet(t, 300, [staySilent], [succeed]);
  await client.put("k", 1);
  await client.put("k", 2);
  assert.deepEqual(seen.slice(0, 3).map((s) => s.proxy), [0, 1, 1]);
});

test("a refusal waits for the attempt still under way", async (t) => {
  let refused = () => {};
  const afterRefusal = new Promise<void>((resolve) => (refused = resolve));
  const late: Step = (response) => void afterRefusal.then(() => setTimeout(succeed, 50, response));
  const { client } = await fleet(t, 10, [late], [(response) => (forbid(response), refused())]);
  assert.equal(await client.put("k", 1), 7);
});

test("overload holds back every proxy", async (t) => {
  const { client, seen } = await fleet(t, never, [fail(429, "refused", "overloaded"), succeed], [succeed]);
  await client.put("k", 1);
  assert.ok(seen[1]!.at - seen[0]!.at >= 1000);
});

// A test that waited for this turn would hang.
const farTurn: Step = (response) => response.writeHead(429, { "Retry-After": "7200" }).end('{"outcome":"refused","sure_for":"*","code":"overloaded"}');

test("a turn beyond the deadline ends the call at once, and a doubt stays", async (t) => {
  for (const [first, outcome] of [[unavailable, "refused"], [timeOut, "unknown"]] as const) {
    const { client } = await fleet(t, never, [first], [farTurn]);
    await assert.rejects(client.put("k", 1, { timeoutMs: never }), (error: FletchError) => error.outcome === outcome && error.retryAfterMs >= 7_200_000);
  }
});

test("an operation returns to the proxy that gave its turn", async (t) => {
  // Time passes in which the first proxy's failure is forgotten.
  const now = performance.now.bind(performance);
  const turn: Step = (response) => (t.mock.method(performance, "now", () => now() + 10_000), fail(429, "refused", "overloaded")(response));
  const { client, seen } = await fleet(t, never, [unavailable, succeed], [turn, succeed]);
  await client.put("k", 1);
  assert.deepEqual(seen.map((s) => s.proxy), [0, 1, 1]);
});

test("what is being refused is not sent, and the rest is", async (t) => {
  const { client, seen } = await fleet(t, never, [(response) => (response.req.headers["fletch-priority"] === "low" ? farTurn : succeed)(response)]);
  for (let cart = 0; cart < 200; cart++) {
    await assert.rejects(client.call("shop.hold", { write: [`cart/${cart}`, "block"] }, { priority: "low" }), { outcome: "refused", code: "overloaded" });
  }
  assert.ok(seen.length < 100);
  await client.call("shop.hold", { write: ["cart/1", "block"] });
});

test("absence is only what a proxy calls absent", async (t) => {
  const { client } = await fleet(t, never, [fail(404, "refused", "absent"), fail(404, "refused", "not_found")]);
  assert.equal(await client.get("k"), undefined);
  await assert.rejects(client.get("k"), { code: "not_found" });
});

test("a cancelled write is unknown if it was sent, and refused if not", async (t) => {
  const controller = new AbortController();
  const { client } = await fleet(t, never, [() => controller.abort()]);
  await assert.rejects(client.delete("k", { signal: controller.signal }), { outcome: "unknown" });
  await assert.rejects(client.delete("k", { signal: controller.signal }), { outcome: "refused" });
});

test("a direct client goes to a holder that it knows, while that answers", async (t) => {
  let holder = "http://127.0.0.1:3";
  const name: Step = (response) => succeed(response.req.headers["fletch-direct"] ? response.setHeader("Fletch-Holder", holder) : response);
  const { urls, seen } = await fleet(t, never, [name], [name, unavailable]);
  const client = new Client({ urls, token: "t", direct: true });
  await client.get("stranger/1");
  await client.get("stranger/1");
  holder = urls[1]!;
  await client.get("event/1/prices");
  await client.call("shop.hold", { write: ["event/1/block/2"] });
  await client.get("event/1/prices");
  await client.get("event/1/prices");
  assert.deepEqual(seen.map((s) => s.proxy), [0, 0, 0, 1, 1, 0, 0]);
});

test("a field that is a getter of a class is sent, or else refused", async (t) => {
  const bodies: unknown[] = [];
  const { client } = await fleet(t, never, [async (response) => (bodies.push(await json(response.req)), succeed(response))]);
  await client.txn(new (class { put = { k: 1 }; get if() { return { k: 7 }; } })());
  await client.call("m.f", new (class { write = ["k"]; get args() { return 2; } })());
  await client.putEndpoint("e", new (class { url = "u"; get secret() { return "s"; } })());
  for (const hidden of [new (class { get k() { return 7; } })(), Object.create({ k: 7 }), Object.defineProperty({}, "k", { value: 7 }), () => ({ k: 7 })]) {
    await assert.rejects(client.txn({ if: hidden, put: { k: 1 } }), { outcome: "refused", code: "invalid" });
    await assert.rejects(client.txn({ put: hidden, delete: ["j"] }), { outcome: "refused", code: "invalid" });
  }
  const cancelled = new (class { get signal() { return AbortSignal.abort(); } })();
  await assert.rejects(new Buyer(client, "cart/7@sydney").hold("event/0/block/1", 2, cancelled), { outcome: "refused" });
  assert.deepEqual(bodies, [{ put: { k: 1 }, if: { k: 7 } }, { write: ["k"], args: 2 }, { url: "u", secret: "s" }]);
});

test("a txn, a call or an endpoint with toJSON is sent as that says", async (t) => {
  const bodies: unknown[] = [];
  const { client } = await fleet(t, never, [async (response) => (bodies.push(await json(response.req)), succeed(response))]);
  await client.txn(new (class { #read = { k: 7 }; put = { k: 1 }; toJSON() { return { if: this.#read, put: this.put }; } })());
  await client.call("m.f", new (class { write = ["k"]; toJSON() { return { write: this.write, args: 2 }; } })());
  await client.putEndpoint("e", new (class { url = "u"; toJSON() { return { url: this.url, secret: "s" }; } })());
  for (const given of [undefined, null, "text", { if: { k: undefined } }]) {
    await assert.rejects(client.txn(new (class { put = { k: 1 }; toJSON() { return given; } })()), { outcome: "refused", code: "invalid" });
  }
  assert.deepEqual(bodies, [{ put: { k: 1 }, if: { k: 7 } }, { write: ["k"], args: 2 }, { url: "u", secret: "s" }]);
});

test("a timeout that is too long for a timer does not end an operation at once", async (t) => {
  const { client } = await fleet(t, never, [(response) => setTimeout(succeed, 50, response)]);
  for (const timeoutMs of [2 ** 31, Infinity]) assert.equal(await client.put("k", 1, { timeoutMs }), 7);
});
