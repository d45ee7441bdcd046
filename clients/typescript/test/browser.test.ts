// These tests run the client in a real browser, $CHROMIUM or Debian's chromium, against real proxies.
import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client } from "../src/index.js";
import { browse, bundled, chromium, launch } from "./launch.js";

/**
 * Runs a script in a page, with a client `fletch`, and returns what its last statement gives or throws. Its requests
 * pass a relay, which breaks the connection of the first write after the proxy has answered and `meanwhile` has ended.
 */
async function inBrowser(t: TestContext, proxy: string, token: string, script: string, meanwhile: () => Promise<unknown>) {
  const bundle = await bundled();
  const page = `<link rel="icon" href="data:,"><script type="module">
    import { Client } from "/fletch.js";
    const fletch = new Client({ urls: [location.origin], token: "${token}" });
    let sent = 0;
    const real = fetch;
    window.fetch = (url, init) => ((sent += init.method === "PUT"), real(url, init));
    const end = await (async () => { ${script} })().then(() => ({ outcome: "success" }), (e) => ({ outcome: e.outcome, message: e.message }));
    await real("/end", { method: "POST", body: JSON.stringify({ ...end, sent }) });
  </script>`;
  const statuses: number[] = [];
  const server = createServer(async (request, response) => {
    const body = await text(request);
    if (request.url === "/") return void response.writeHead(200, { "Content-Type": "text/html" }).end(page);
    if (request.url === "/fletch.js") return void response.writeHead(200, { "Content-Type": "text/javascript" }).end(bundle);
    if (request.url === "/end") return void (response.end(), server.emit("ended", JSON.parse(body)));
    const headers = Object.entries(request.headers).filter(([name]) => /^(authorization|idempotency-key|fletch-)/.test(name)) as [string, string][];
    const answer = await fetch(proxy + request.url, { method: request.method, headers, body: body || undefined });
    if (request.method === "PUT" && statuses.push(answer.status) === 1) {
      await meanwhile();
      return void request.socket.resetAndDestroy();
    }
    response.writeHead(answer.status, Object.fromEntries([...answer.headers].filter(([name]) => /^(retry-after|fletch-epoch)$/.test(name)))).end(await answer.text());
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  browse(t, url);
  const [end] = (await once(server, "ended")) as [{ outcome: string; message?: string; sent: number }];
  return { ...end, statuses };
}

test("in a browser, a write that took effect is never called refused", { timeout: 120_000, skip: !existsSync(chromium) }, async (t) => {
  const binary = process.env.FLETCH_BINARY ?? fileURLToPath(new URL("../../../../bin/fletch", import.meta.url));
  const dir = launch(t, binary, (dir) => ["dev", "--regions", "3", "--proxies", "1", "--port", process.env.FLETCH_TEST_PORT ?? "0", "--dir", dir]);
  while (!existsSync(join(dir, "cluster.json"))) await sleep(50);
  const { token, proxies } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  const proxy: string = proxies[0].url;
  const admin = (method: string, path: string, body?: unknown) => fetch(proxy + path, { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) });
  const mint = async (spec: object) => ((await (await admin("POST", "/v1/tokens", { scopes: ["read", "write"], ...spec })).json()) as { secret: string }).secret;
  const check = async (key: string, end: Awaited<ReturnType<typeof inBrowser>>) => {
    assert.equal((await new Client({ urls: [proxy], token }).get(key))?.value, "sold");
    assert.notEqual(end.outcome, "refused", `the write took effect, and the client says "${end.message}". It called fetch ${end.sent} time(s), and the proxy answered ${end.statuses}`);
  };

  await t.test("when its token ends before the browser sends it again", async (t) => {
    const script = `await fletch.get("a"); return fletch.put("a", "sold");`;
    await check("a", await inBrowser(t, proxy, await mint({ name: "brief" }), script, () => admin("DELETE", "/v1/tokens/brief")));
  });

  await t.test("when the browser's copy is over the caller's rate", async (t) => {
    const script = `for (let i = 0; i < 4; i++) await fletch.get("b"); return fletch.put("b", "sold", { timeoutMs: 900 });`;
    await check("b", await inBrowser(t, proxy, await mint({ name: "slow", rate: 1 }), script, async () => {}));
  });
});
