import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Buyer, Client, now } from "../src/index.js";
import "./informed.js";

const dateOf = (id: string) => parseInt(id.replace("-", "").slice(0, 12), 16);

test("a device whose clock is wrong dates its IDs by the cluster's", async (t) => {
  const cluster = 1_800_000_000_000;
  let device = 0;
  let answerTakes = 0;
  let id = "";
  t.mock.method(Date, "now", () => device);
  const server = createServer((request, response) => {
    id = String(request.headers["idempotency-key"]);
    device += answerTakes;
    response.writeHead(200, { "Fletch-Time": cluster }).end('{"version":7}');
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const client = new Client({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "t" });

  for (const error of [3_600_000, -3_600_000, 0]) {
    device = cluster + error;
    await client.get("k");
    await client.put("k", 1);
    assert.equal(dateOf(id), cluster);
    await new Buyer(client, "cart/7@sydney").hold("event/0/block/1@osaka", 1);
    assert.equal(dateOf(id), cluster, "a buyer goes by her device's clock");
  }
  answerTakes = 9_000;
  await client.get("k");
  assert.equal(now(), device, "a slow answer has put a right clock back");
});
