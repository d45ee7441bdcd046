// Watches that share streams, in a real browser and at a scripted proxy. A page waits for what it expects, so a failure is a timeout.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { existsSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import { describe, test, type TestContext } from "node:test";

import { browse, bundled, chromium, serve } from "./launch.js";

/** It forbids the key "forbidden", and lacks those that begin with "absent". A token ends with its number. */
class Proxy {
  /** The keys of each request for a stream. */
  readonly asked: string[][] = [];
  readonly #streams = new Set<ServerResponse>();
  #expiredThrough = 0;

  expire(through: number): void {
    this.#expiredThrough = through;
    for (const stream of this.#streams) stream.destroy();
  }

  /** Refuses a request if its token has expired, and reports whether it has. */
  turnsAway(token: string, response: ServerResponse): boolean {
    const expired = Number(token.split(".")[2]) <= this.#expiredThrough;
    if (expired) response.writeHead(401).end('{"outcome":"refused","code":"unauthorized"}');
    return expired;
  }

  watch(query: URLSearchParams, response: ServerResponse): void {
    const keys = [...query.getAll("key"), ...query.getAll("keys").flatMap((group) => group.slice(1, -1).split(","))];
    this.asked.push(keys);
    if (keys.includes("forbidden")) return void response.writeHead(403).end('{"outcome":"refused","code":"forbidden"}');
    this.#streams.add(response);
    const began = Date.now();
    const beat = () => response.write(`: ${Date.now() - began} ${Date.now() - began + 2000}\n\n`);
    response.write(keys.map((key) => `event: object\ndata: ${JSON.stringify({ key, version: key.startsWith("absent") ? 0 : 1 + this.#expiredThrough })}\n\n`).join(""));
    const timer = setInterval(beat, 100);
    response.on("close", () => clearInterval(timer));
  }
}

const prelude = `
  import { Client } from "/fletch.js";
  let logins = 0, login = async () => {};
  const source = async () => (await login(), ["head", btoa('{"sub":"ann"}'), ++logins].join("."));
  const connect = () => new Client({ urls: [location.origin], token: source });
  const until = async (holds) => { while (!holds()) await new Promise((resolve) => setTimeout(resolve, 10)); };
  const expire = () => fetch("/expire?through=" + logins);
  const watch = (client, ...keys) => {
    const shown = {};
    (async () => {
      for await (const event of client.watch(keys)) Object.assign(shown, event.type === "object" ? event : { stale: event.type === "stale" });
    })().catch((error) => (shown.failed = error.status));
    return shown;
  };
  const watching = async (client, ...keys) => {
    const shown = watch(client, ...keys);
    await until(() => "version" in shown);
    return shown;
  };`;

/** Runs a script in a page, and returns what that returns. */
async function inPage(t: TestContext, script: string, proxy = new Proxy()): Promise<unknown> {
  const [bundle, page] = [await bundled(), new EventEmitter()];
  const html = `<link rel="icon" href="data:,"><script type="module">${prelude}
    await fetch("/end", { method: "POST", body: JSON.stringify(await (async () => { ${script} })().catch(String)) });</script>`;
  browse(t, await serve(t, async (request, response) => {
    const { pathname, searchParams } = new URL(request.url ?? "", "http://page");
    if (pathname === "/") response.writeHead(200, { "Content-Type": "text/html" }).end(html);
    else if (pathname === "/fletch.js") response.writeHead(200, { "Content-Type": "text/javascript" }).end(bundle);
    else if (pathname === "/end") page.emit("ended", JSON.parse(await text(request)));
    else if (pathname === "/expire") response.end(proxy.expire(Number(searchParams.get("through"))));
    else if (proxy.turnsAway(request.headers.authorization ?? "", response)) return;
    else if (pathname === "/v1/watch") proxy.watch(searchParams, response);
    else response.end('{"version":7}');
  }));
  return (await once(page, "ended"))[0];
}

const options = { timeout: 60_000, skip: !existsSync(chromium) };

describe("watches that share streams", () => {
  test("all say stale while she logs in again", options, async (t) => {
    const script = `
      const client = connect(), all = [await watching(client, "a"), await watching(client, "b"), await watching(client, "c")];
      await until(() => all.every((w) => !w.stale));
      login = () => until(() => all.every((w) => w.stale));
      await expire();
      await until(() => all.every((w) => w.version > 1 && !w.stale));
      return "live again";`;
    assert.equal(await inPage(t, script), "live again");
  });

  test("begin a new stream after the browser has dropped a message", options, async (t) => {
    const script = `
      const client = connect(), all = [await watching(client, "a"), await watching(client, "b"), await watching(client, "c")];
      const [post, real] = [BroadcastChannel.prototype.postMessage, fetch];
      let passed = 0, asked = false;
      BroadcastChannel.prototype.postMessage = function (message) {
        if (message.type !== "bytes" || ++passed !== 5) return post.call(this, message);
        window.fetch = (url, init) => ((asked = true), real(url, init));
      };
      await until(() => asked && all.every((w) => !w.stale));
      return "live again";`;
    assert.equal(await inPage(t, script), "live again");
  });

  test("ask their source for a token, though a read has got a newer one that has expired too", options, async (t) => {
    const script = `
      const first = connect(), second = connect(), follower = await watching(first, "a");
      await watching(second, "b");
      await watching(second, "c");
      const real = fetch;
      window.fetch = (url, init) => (url.includes("/objects") ? ((window.fetch = real), real(url, { headers: { Authorization: "..0" } })) : real(url, init));
      await first.get("a");
      await expire();
      await until(() => follower.failed || follower.version > 1);
      return follower.failed ?? "goes on";`;
    assert.equal(await inPage(t, script), "goes on");
  });

  for (const place of [0, 8]) {
    test(`leave a connection free, though the key of watch ${place} is forbidden`, options, async (t) => {
      const script = `
        const client = connect(), all = [..."abcdefghij"].with(${place}, "forbidden").map((key) => watch(client, key));
        await until(() => all.every((w) => w.failed || (w.version && !w.stale)));
        await client.get("a");
        return all.map((w) => w.failed ?? 200);`;
      assert.deepEqual(await inPage(t, script), Array.from({ length: 10 }, (_, i) => (i === place ? 403 : 200)));
    });
  }

  test("are not joined by a watch whose key is forbidden", options, async (t) => {
    const proxy = new Proxy();
    const script = `
      const client = connect(), all = [await watching(client, "a"), await watching(client, "b"), watch(client, "forbidden")];
      await until(() => all[2].failed);
      return all[2].failed;`;
    assert.equal(await inPage(t, script, proxy), 403);
    assert.deepEqual(proxy.asked.filter((keys) => keys.includes("forbidden") && keys.length > 1), []);
  });

  test("get away from the forbidden key of a frozen tab", options, async (t) => {
    const script = `
      const client = connect(), all = [await watching(client, "a"), await watching(client, "b")];
      const [group] = (await navigator.locks.query()).held.find(({ name }) => name.includes(" 0 ticket ")).name.split(" ticket ");
      await new Promise((held) => navigator.locks.request(group + ' ticket {"id":"frozen","keys":["forbidden"]}', () => new Promise(() => held())));
      for (const key of "cdefghij") all.push(await watching(client, key));
      await expire();
      await until(() => all.every((w) => w.version > 1 && !w.stale));
      return (await client.get("a")).version;`;
    assert.equal(await inPage(t, script), 7);
  });

  test("part if their tokens may not read each other's keys", options, async (t) => {
    const script = `
      const real = fetch, streams = [];
      window.fetch = async (url, init) => {
        const own = "key" + init.headers.get("Authorization").split(".")[2];
        const other = new URL(url).searchParams.getAll("key").find((key) => key !== own);
        if (other) return new Response(JSON.stringify({ outcome: "refused", code: "forbidden", detail: "not " + other }), { status: 403 });
        streams.push({ own, signal: init.signal, at: performance.now() });
        return real(url, init);
      };
      for (const n of "123") await watching(connect(), "key" + n);
      await until(() => new Set(streams.filter(({ signal, at }) => !signal.aborted && performance.now() - at > 1000).map(({ own }) => own)).size === 3);
      window.fetch = real;
      return "each has a stream";`;
    assert.equal(await inPage(t, script), "each has a stream");
  });

  test("keep absent keys out of the streams of those that have none", options, async (t) => {
    const proxy = new Proxy();
    const script = `
      const client = connect(), all = [await watching(client, "a"), await watching(client, "b")];
      for (const n of "1234567") await watching(client, "absent" + n);
      await expire();
      await until(() => all.every((w) => w.version > 1));
      return (await client.get("a")).version;`;
    assert.equal(await inPage(t, script, proxy), 7);
    const absent = (key: string) => key.startsWith("absent");
    assert.deepEqual(proxy.asked.filter((keys) => keys.some(absent) && !keys.every(absent)), []);
  });

  test("leave a connection free while many wait for their first states", options, async (t) => {
    const proxy = new Proxy();
    proxy.watch = () => {};
    const script = `
      const client = connect();
      for (let n = 0; n < 12; n++) watch(client, "key" + n);
      await new Promise((resolve) => setTimeout(resolve, 1000));
      return (await client.get("a", { timeoutMs: 6000 })).version;`;
    assert.equal(await inPage(t, script, proxy), 7);
  });

  test("part from absent keys that were watched first", options, async (t) => {
    const script = `
      const client = connect(), real = fetch;
      await watching(client, "absent");
      await watching(client, "b");
      const asked = [];
      window.fetch = (url, init) => (url.includes("later") && asked.push({ url, ...init }), real(url, init));
      const later = await watching(client, "later");
      await until(() => !later.stale && asked.slice(1).some(({ url, signal }) => !url.includes("absent") && !signal.aborted));
      return "parted";`;
    assert.equal(await inPage(t, script), "parted");
  });
});
