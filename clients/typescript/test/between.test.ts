import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { Client, type Config } from "../src/index.js";
import "./informed.js";

/** A status, a body in which HOST stands for the address that was dialled, and headers. */
type Answer = [number, object, Record<string, string | number>?];

/** Starts a proxy that repeats its last answer. */
async function scripted(t: TestContext, answers: Answer[], token: Config["token"] = "t") {
  const seen: IncomingMessage[] = [];
  const server = createServer((request, response) => {
    const [status, body, headers] = answers[Math.min(seen.push(request), answers.length) - 1]!;
    response.writeHead(status, headers).end(JSON.stringify(body).replace("HOST", request.headers.host!));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return { client: new Client({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token }), seen };
}

const stored: Answer = [200, { version: 7 }];

test("a refusal is believed only if it is true of every copy", async (t) => {
  const cases = [
    [403, "HOST", "refused"], [403, "*", "refused"], [403, "osaka-2:7100", "unknown"], [400, "osaka-2:7100", "unknown"],
    // As the first release answers.
    [400, undefined, "refused"], [422, undefined, "refused"], [401, undefined, "unknown"], [403, undefined, "unknown"],
  ] as const;
  for (const [status, sureFor, outcome] of cases) {
    const { client } = await scripted(t, [[status, { outcome: "refused", code: "no", sure_for: sureFor }]]);
    await assert.rejects(client.put("k", 1), { outcome, status });
    await assert.rejects(client.get("k"), { outcome: "refused" });
  }
});

test("a refusal is believed only if its proxy remembers the whole attempt", async (t) => {
  const words = new Set<string | undefined>();
  for (const [within, outcome] of [[0, "unknown"], [3_600_000, "refused"]] as const) {
    const { client, seen } = await scripted(t, [[403, { outcome: "refused", code: "no", sure_for: "HOST", sure_within_ms: within }]]);
    await assert.rejects(client.put("k", 1), { outcome });
    const { headers } = seen.at(-1)!;
    const [address, word] = String(headers["fletch-attempt"]).split(" ");
    assert.equal(address, headers.host);
    words.add(word);
  }
  assert.equal(words.size, 2);
});

test("a restarted proxy is asked again by its run's name", async (t) => {
  const forbidden: Answer = [403, { outcome: "refused", code: "forbidden", sure_for: "*" }];
  for (const outcome of ["refused", "unknown"] as const) {
    const { client, seen } = await scripted(t, [[503, { outcome, code: "unavailable", sure_for: "*", run: "R2" }], forbidden, forbidden]);
    for (const told of [outcome, "refused"]) {
      await assert.rejects(client.put("k", 1), { outcome: told, status: 403 });
      assert.match(String(seen.at(-1)!.headers["fletch-attempt"]), / R2$/);
    }
  }
});

test("a token is renewed after a refusal in doubt, which stays in doubt", async (t) => {
  const inDoubt: Answer = [401, { outcome: "unknown", code: "unauthorized" }];
  let tokens = 0;
  const source = () => `t${tokens++}`;
  assert.equal(await (await scripted(t, [inDoubt, stored], source)).client.put("k", 1), 7);
  const { client } = await scripted(t, [inDoubt, [403, { outcome: "refused", code: "forbidden", sure_for: "*" }]], source);
  await assert.rejects(client.put("k", 1), { outcome: "unknown" });
});

test("a key is not in the path, and a name that could be cleaned is not sent", async (t) => {
  const { client, seen } = await scripted(t, [stored]);
  for (const name of ["", "..", "../tokens/admin", "a\\b", "a%2Fb", "a;b", "a "]) {
    for (const sent of [client.call(name, { write: ["k"] }), client.removeModule(name), client.removeEndpoint(name)]) {
      await assert.rejects(sent, { outcome: "refused", code: "invalid" });
    }
  }
  await client.put("/a//../b", 1);
  assert.deepEqual(seen.map((r) => [r.url, r.headers["fletch-target"]]), [Array(2).fill("/v1/objects/?key=%2Fa%2F%2F..%2Fb")]);
});

test("an answer about something else is an error", async (t) => {
  for (const body of [{ key: "other", version: 7 }, { status: "maintenance" }]) {
    const { client } = await scripted(t, [[200, body]]);
    await assert.rejects(client.put("k", 1), { outcome: "unknown" });
    await assert.rejects(client.delete("k"), { outcome: "unknown" });
    await assert.rejects(client.get("k"), { outcome: "refused" });
  }
  const { client } = await scripted(t, [[200, { module: "other", version: 7, keys: ["other"], next: "" }]]);
  await assert.rejects(client.deploy("m", ""), { outcome: "unknown" });
  await assert.rejects(client.keys("k").next(), { outcome: "refused" });
});

test("a listing asks for large pages until a proxy refuses one", async (t) => {
  const tooMany = { outcome: "refused", code: "invalid", detail: "limit" };
  const { client, seen } = await scripted(t, [[200, { keys: ["k1"], next: "k1" }], [400, tooMany], [200, { keys: ["k2"], next: "k2" }], [400, tooMany]]);
  const keys = client.keys("k");
  assert.deepEqual([(await keys.next()).value, (await keys.next()).value], ["k1", "k2"]);
  await assert.rejects(keys.next(), { outcome: "refused" });
  assert.deepEqual(seen.map((r) => r.url?.includes("limit=10000")), [true, true, false, false]);
});

test("attempts are dated from the last operation that succeeded", async (t) => {
  const told = Date.now() + 5_000;
  const old = { "Fletch-Time": told - 5_000 };
  const { client, seen } = await scripted(t, [[200, { version: 7 }, { "Fletch-Time": told }], [200, {}, old], [503, {}, old], stored]);
  await client.get("k");
  await client.caller();
  await client.put("k", 1);
  const [first, ...later] = seen.map((r) => r.headers["fletch-sent"]);
  assert.equal(first, undefined);
  assert.ok(later.every((sent) => Number(sent) >= told), `told ${told}, it sent ${later}`);
  assert.ok(Number(later[2]) > Number(later[1]), "a retry has the date of the attempt before");
});

test("a success through a thawed proxy does not set the date back", async (t) => {
  const told = Date.now();
  const { client, seen } = await scripted(t, [told, told - 5_000].map((ms) => [200, { version: 7 }, { "Fletch-Time": ms }]));
  for (let i = 0; i < 4; i++) await client.get("k");
  assert.ok(Number(seen[3]!.headers["fletch-sent"]) >= told);
});
