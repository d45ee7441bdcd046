import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, test, type TestContext } from "node:test";

import { Client } from "../src/index.js";

type Step = (response: ServerResponse) => void;

const object = (version: number) => `event: object\ndata: {"key":"k","version":${version},"value":"é${version}"}\n\n`;
const stale = 'event: stale\ndata: {"key":"k"}\n\n';
const sends = (text: string): Step => (response) => response.write(text);
const ends = (text: string): Step => (response) => response.end(text);
const ownPage = (status: number): Step => (response) => response.writeHead(status).end("<html>");
/** Stands for one URL with a proxy for each request. */
const balances = (...proxies: Step[]): Step => (response) => (proxies.length > 1 ? proxies.shift() : proxies[0])?.(response);

/** Watches k at scripted proxies, until it has so many events. */
async function watch(t: TestContext, count: number, ...proxies: Step[]): Promise<string[]> {
  const urls: string[] = [];
  for (const step of proxies) {
    const server = createServer((_, response) => step(response)).listen(0, "127.0.0.1");
    await once(server, "listening");
    urls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    t.after(() => server.close().closeAllConnections());
  }
  const seen: string[] = [];
  for await (const event of new Client({ urls, token: "t" }).watch(["k"], { signal: t.signal })) {
    if (seen.push(event.type === "object" ? String(event.value) : event.type) === count) break;
  }
  return seen;
}

/** Expects a watch to be back at its first proxy before it has tried all of six silent ones. That proxy's first stream beats for so long, or else stalls. */
async function expectReturn(t: TestContext, keys: string[], first: string, lastsMs?: number): Promise<void> {
  const asked: string[] = [];
  const server = createServer((request, response) => {
    asked.push(request.url?.[1] ?? "");
    if (asked.at(-1) !== "0") return;
    if (asked.length > 1) return void response.end(object(2));
    response.write(first);
    if (lastsMs === undefined) return;
    const until = performance.now() + lastsMs;
    const beat = setInterval(() => (performance.now() < until ? response.write(":\n\n") : response.destroy()), 100);
    response.on("close", () => clearInterval(beat));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const urls = Array.from({ length: 7 }, (_, proxy) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/${proxy}`);
  for await (const event of new Client({ urls, token: "t" }).watch(keys, { signal: t.signal })) {
    if (event.type === "object" && event.version === 2) break;
  }
  assert.ok(!asked.includes("6"), `it asked ${asked.join()}`);
}

describe("a watch", { concurrency: true, timeout: 60_000 }, () => {
  test("goes on at the next proxy, and repeats nothing", async (t) => {
    assert.deepEqual(await watch(t, 4, ends(object(1)), sends(object(1) + object(2))), ["é1", "stale", "live", "é2"]);
  });

  test("shows another cluster's value, though its version is the same", async (t) => {
    assert.deepEqual(await watch(t, 4, ends(object(1)), sends(object(1).replace("é1", "other"))), ["é1", "stale", "other", "live"]);
  });

  test("applies a change, and starts a new stream if one does not fit", async (t) => {
    const changes = (data: string) => `event: changes\ndata: ${data}\n\n`;
    for (const misfit of ["PQQSR", "PQQ~R7", "QQP", "PQ!"]) {
      assert.deepEqual(await watch(t, 5, sends(object(1) + changes("PQQSR2") + changes(misfit)), sends(object(3))), ["é1", "é2", "stale", "é3", "live"]);
    }
  });

  test("takes silence for a broken stream", async (t) => {
    assert.deepEqual(await watch(t, 4, sends(object(1)), sends(object(2))), ["é1", "stale", "é2", "live"]);
  });

  test("is live only under a lease, though its proxy stood still unawares", async (t) => {
    const frozen: Step = (response) => {
      response.write(`${object(1)}: 0 500\n\n`);
      const thawed = performance.now() + 2_500;
      const beat = setInterval(() => {
        const age = Math.round(performance.now() - thawed);
        if (age > 0) response.write(`: ${age} ${age + 1_500}\n\n${object(9)}`);
      }, 200);
      response.on("close", () => clearInterval(beat));
    };
    assert.deepEqual(await watch(t, 5, frozen, sends(object(10))), ["é1", "stale", "é9", "é10", "live"]);
  });

  test("leaves a proxy at which a key stays stale", async (t) => {
    const cutOff: Step = (response) => {
      response.write(object(1) + stale);
      const beat = setInterval(() => response.write(": 600000 1200000\n\n"), 200); // its lease outlasts the test
      response.on("close", () => clearInterval(beat));
    };
    assert.deepEqual(await watch(t, 4, cutOff, sends(object(2))), ["é1", "stale", "é2", "live"]);
    assert.deepEqual(await watch(t, 4, balances(cutOff, sends(object(2)))), ["é1", "stale", "é2", "live"]);
  });

  test("ends only if it is too long for the servers at all its URLs", async (t) => {
    for (const status of [400, 414, 431]) {
      assert.deepEqual(await watch(t, 4, ends(object(1)), ownPage(status), sends(object(2))), ["é1", "stale", "é2", "live"]);
      await assert.rejects(watch(t, 2, balances(ownPage(502), ownPage(status), ends(object(1)))), { outcome: "refused", status });
    }
  });

  test("returns to the proxy that served it before it has tried all silent ones", (t) => expectReturn(t, ["k"], object(1), 3_000));

  test("returns to a proxy that stalled before it has tried all silent ones", (t) => expectReturn(t, ["k"], object(1)));

  test("loses one round of silent proxies to a stall that outlasts its return", async (t) => {
    const streams = [sends(object(1)), () => {}];
    const stalled: Step = (response) => (streams.shift() ?? sends(object(2)))(response);
    let asked = 0;
    const silent: Step = () => asked++;
    assert.deepEqual(await watch(t, 3, stalled, silent, silent, silent), ["é1", "stale", "é2"]);
    assert.ok(asked <= 3, `it asked three silent proxies ${asked} times`);
  });

  test("is not kept at silent proxies by a stranded key", (t) => expectReturn(t, ["k", "j"], object(1) + stale.replace('"k"', '"j"'), Infinity));

  /** Sends heartbeats far more slowly than they were written, and after 4 s the rest. */
  const crawls = (rest: string): Step => (response) => {
    response.write(object(1));
    let age = 0;
    const beat = setInterval(() => response.write(++age === 8 ? rest : `: ${age}\n\n`), 500);
    response.on("close", () => clearInterval(beat));
  };

  test("is stale while it is behind", async (t) => {
    assert.deepEqual(await watch(t, 4, crawls(object(2) + ": 60000\n\n")), ["é1", "stale", "é2", "live"]);
  });

  test("is stale while its heartbeats alone are late", async (t) => {
    assert.deepEqual(await watch(t, 2, crawls(": 60000\n\n" + object(2))), ["é1", "stale"]);
  });

  test("leaves a stream that stays behind", async (t) => {
    assert.deepEqual(await watch(t, 5, crawls(object(2)), sends(object(3))), ["é1", "stale", "é2", "é3", "live"]);
  });

  test("is stale while an event trickles in", async (t) => {
    const endless: Step = (response) => {
      response.write(object(1) + object(2).slice(0, -3));
      const drip = setInterval(() => response.write(" "), 100);
      response.on("close", () => clearInterval(drip));
    };
    assert.deepEqual(await watch(t, 2, endless), ["é1", "stale"]);
  });

  test("does not leave a stream in the middle of an event", async (t) => {
    const trickles: Step = (response) => {
      response.write(object(1) + object(2).slice(0, -3));
      let spaces = 0; // for 9 s, which outlasts its patience
      const drip = setInterval(() => response.write(++spaces === 90 ? "}\n\n" : " "), 100);
      response.on("close", () => clearInterval(drip));
    };
    assert.deepEqual(await watch(t, 3, trickles, sends(object(3))), ["é1", "stale", "é2"]);
  });

  test("stays while its first states come slowly", async (t) => {
    const keys = [..."abcdefghijklmnopqrst"];
    let streams = 0;
    const server = createServer((_, response) => {
      streams++;
      const due = keys.map((key) => object(1).replace('"k"', `"${key}"`));
      const drip = setInterval(() => response.write(due.shift() ?? ":\n\n"), 500);
      response.on("close", () => clearInterval(drip));
    }).listen(0, "127.0.0.1");
    await once(server, "listening");
    t.after(() => server.close().closeAllConnections());
    for await (const event of new Client({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "t" }).watch(keys)) {
      assert.equal(streams, 1);
      if (event.type === "object" && event.key === keys.at(-1)) break;
    }
  });

  test("joins an event that is cut inside a character", async (t) => {
    const bytes = Buffer.from(object(1));
    const cut = bytes.indexOf("é") + 1;
    const halting: Step = (response) => response.write(bytes.subarray(0, cut), () => setTimeout(() => response.write(bytes.subarray(cut)), 50));
    assert.deepEqual(await watch(t, 1, halting), ["é1"]);
  });

  test("ends when its token is refused", async (t) => {
    const refuse: Step = (response) => response.writeHead(401).end('{"outcome":"refused","code":"unauthorized","detail":"no"}');
    await assert.rejects(watch(t, 9, ends(object(1)), refuse), { code: "unauthorized" });
  });
});
