// Plays one scenario of ../../scenarios.json for test/e2e/scenarios_test.go, which describes the dialogue.
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";

import { Client, type FletchError } from "../src/index.js";

/** Node loads and compiles its HTTP client at the first request. If all players did so during their scenarios, they would starve each other. */
async function loadFetch(): Promise<void> {
  const server = createServer((_, response) => response.setHeader("Connection", "close").end("{}")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const response = await fetch(`http://127.0.0.1:${(server.address() as AddressInfo).port}`, { method: "PUT", body: "{}" });
  await new Response(response.body?.pipeThrough(new TransformStream())).json();
  server.close();
}

await loadFetch();
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const order = JSON.parse((await lines.next()).value);
const client = new Client({ urls: order.urls, token: order.token, timeoutMs: 1000 * order.timeout_s, hedgeAfterMs: 1000 * order.hedge_after_s });
if (order.warm) await client.put(`${order.key}-warm`, 1, { timeoutMs: 60_000 });
console.log("ready");
await lines.next();

async function awaitState(): Promise<string> {
  for await (const event of client.watch([order.key], { signal: AbortSignal.timeout(1000 * order.timeout_s) })) {
    if (event.type === "object" && event.value === order.value) return "success";
  }
  return "no state";
}

try {
  if (order.do === "put") await client.put(order.key, order.value);
  if (order.do === "watch") console.log(await awaitState());
  else console.log(order.do === "put" || (await client.get(order.key))?.value === order.value ? "success" : "a wrong value");
} catch (error) {
  console.log((error as FletchError).outcome);
}
