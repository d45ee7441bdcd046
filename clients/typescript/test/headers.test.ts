import assert from "node:assert/strict";
import { test } from "node:test";

// The client decides where it runs when it is loaded.
Object.assign(globalThis, { document: {} });
const { Client } = await import("../src/index.js");

test("a page names its target, and dates its requests once it has been told the time", async (t) => {
  const sent: Headers[] = [];
  const told: Record<string, string> = { "Fletch-Time": String(Date.now()), "Fletch-Epoch": "0" };
  t.mock.method(globalThis, "fetch", async (_: string, init: RequestInit) => {
    sent.push(new Headers(init.headers));
    return new Response('{"version":7}', { headers: told });
  });
  const client = new Client({ urls: ["https://shop.example"], token: "t" });
  await client.get("k");
  await client.get("k");
  assert.deepEqual(sent.map((headers) => [headers.has("Fletch-Sent"), headers.has("Fletch-Target")]), [[false, true], [true, true]]);
});
