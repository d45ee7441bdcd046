import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { Buyer, Client } from "../src/index.js";

const highestEpoch = "18446744073709551615";
const state = (version: number) => `event: object\ndata: {"key":"k","version":${version},"value":1}\n\n`;

/** Starts a cluster whose keys take only IDs of its epoch, which is "" in the first release. Its proxy "silent" never answers. */
async function revived(t: TestContext, epoch: string, proxies = ["a"]) {
  const cluster = { epoch, readStatus: 200, onWrite: () => {}, seen: [] as string[], streams: [] as ServerResponse[] };
  const server = createServer((request, response) => {
    if (request.url!.startsWith("/silent")) return;
    if (request.url!.includes("/v1/watch")) return void (cluster.streams.push(response), response.write(state(1)));
    const reads = request.method === "GET";
    cluster.seen.push(reads ? "read" : "write");
    if (!reads) cluster.onWrite();
    const old = Number(cluster.epoch) > 0 && !String(request.headers["idempotency-key"]).endsWith(`.${cluster.epoch}`);
    const status = reads ? cluster.readStatus : old ? 410 : 200;
    const problem = reads ? { outcome: "refused", code: "no" } : { outcome: "unknown", code: "old_epoch" };
    response.writeHead(status, cluster.epoch ? { "Fletch-Epoch": cluster.epoch } : {}).end(JSON.stringify(status === 200 ? { version: 7, versions: {} } : problem));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const urls = proxies.map((name) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/${name}`);
  return { cluster, client: new Client({ urls, token: "t", hedgeAfterMs: proxies.length > 1 ? 100 : undefined, timeoutMs: 5_000 }) };
}

function idle(t: TestContext, ms: number): void {
  const now = Date.now;
  t.mock.method(Date, "now", () => now() + ms);
}

const writers = {
  put: (client: Client) => client.put("k", 1),
  buyer: (client: Client) => new Buyer(client, "cart/7@sydney").hold("event/0/block/1@osaka", 1),
};

for (const [name, write] of Object.entries(writers)) {
  // The write's first copy may have run, and the recovery may have passed while this machine's clocks stood still.
  test(`${name}: an ID is not replaced, however soon its epoch ends`, async (t) => {
    const { cluster, client } = await revived(t, "0");
    cluster.onWrite = () => (cluster.epoch = "1");
    await assert.rejects(write(client), { outcome: "unknown", code: "old_epoch" });
    await write(client);
    assert.deepEqual(cluster.seen, ["read", "write", "write"]);
  });

  test(`${name}: a new or idle client learns the epoch past a silent proxy`, async (t) => {
    const { cluster, client } = await revived(t, "1", ["silent", "a"]);
    await write(client);
    cluster.epoch = highestEpoch;
    idle(t, 600_000);
    await write(client);
  });

  test(`${name}: a client that has just read does not ask for the epoch`, async (t) => {
    for (const epoch of ["", "0"]) {
      const { cluster, client } = await revived(t, epoch);
      await client.get("k");
      await write(client);
      assert.deepEqual(cluster.seen, ["read", "write"]);
    }
  });

  test(`${name}: a client that watches has the epoch without asking`, async (t) => {
    const { cluster, client } = await revived(t, "0");
    for await (const event of client.watch(["k"])) {
      if (event.type !== "object") continue;
      if (event.version === 2) break;
      cluster.epoch = highestEpoch;
      idle(t, 3_600_000);
      cluster.streams.at(-1)!.write(`epoch: ${highestEpoch}\n\n: 1\n\n${state(2)}`);
    }
    await write(client);
    assert.deepEqual(cluster.seen, ["write"]);
  });

  test(`${name}: a write is refused unsent if no proxy tells the epoch`, async (t) => {
    const { cluster, client } = await revived(t, "");
    cluster.readStatus = 401;
    await assert.rejects(write(client), { outcome: "refused" });
    assert.deepEqual(cluster.seen, ["read"]);
    cluster.readStatus = 404;
    await write(client);
  });
}

test("a first write goes to the proxy that told the epoch", async (t) => {
  const written: string[] = [];
  const [now, realNow] = [{ ahead: 0 }, performance.now.bind(performance)];
  t.mock.method(performance, "now", () => realNow() + now.ahead);
  const server = createServer((request, response) => {
    const proxy = request.url!.split("/")[1]!;
    if (request.method !== "GET") written.push(proxy);
    if (proxy === "up") return void response.end('{"version":7}');
    now.ahead += 3_000; // so the first failure is forgotten before the last
    response.writeHead(503).end('{"outcome":"refused","code":"unavailable"}');
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const urls = ["a", "b", "c", "up"].map((name) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/${name}`);
  await new Client({ urls, token: "t", hedgeAfterMs: 20_000 }).put("k", 1);
  assert.deepEqual(written, ["up"]);
});
