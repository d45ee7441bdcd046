import assert from "node:assert/strict";
import { test } from "node:test";

// The client decides where it runs when it is loaded.
Object.assign(globalThis, { document: {} });
const { Client } = await import("../src/index.js");

test("a page sends no header that the first release would not allow, until it is told an epoch", async (t) => {
  const sent: Headers[] = [];
  const told: Record<string, string> = { "Fletch-Time": String(Date.now()) };
  t.mock.method(globalThis, "fetch", async (_: string, init: RequestInit) => {
    sent.push(new Headers(init.headers));
    return new Response('{"version":7}', { headers: told });
  });
  const client = new Client({ urls: ["https://shop.example"], token: "t" });
  await client.get("k");
  told["Fletch-Epoch"] = "0";
  await client.get("k");
  await client.get("k");
  assert.deepEqual(sent.map((headers) => [headers.has("Fletch-Sent"), headers.has("Fletch-Target")]), [[false, false], [false, false], [true, true]]);
});
