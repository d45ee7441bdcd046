// These tests run against real proxies, started by bin/fletch or $FLETCH_BINARY.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client, newId, type FeedChange } from "../src/index.js";

interface Manifest {
  token: string;
  proxies: { name: string; url: string; pid: number }[];
}

async function startCluster(t: TestContext): Promise<Manifest> {
  const binary = process.env.FLETCH_BINARY ?? fileURLToPath(new URL("../../../../bin/fletch", import.meta.url));
  const dir = mkdtempSync(join(tmpdir(), "fletch-"));
  const dev = spawn(binary, ["dev", "--regions", "3", "--proxies", "2", "--dir", dir], { stdio: ["ignore", "ignore", "inherit"] });
  await once(dev, "spawn");
  const exited = once(dev, "exit");
  t.after(async () => {
    dev.kill("SIGINT");
    await exited;
    rmSync(dir, { recursive: true });
  });
  const manifest = join(dir, "cluster.json");
  while (!existsSync(manifest)) {
    assert.equal(dev.exitCode ?? dev.signalCode, null, "fletch dev has stopped");
    await sleep(50);
  }
  return JSON.parse(readFileSync(manifest, "utf8"));
}

const counter = `
def add(objects, args):
    if args < 0:
        reject("only upward")
    objects[0].value = (objects[0].value or 0) + args
    return objects[0].value
`;

test("a real cluster", { timeout: 300_000 }, async (t) => {
  const { token, proxies } = await startCluster(t);
  const client = new Client({ token, urls: proxies.map((p) => p.url) });
  assert.equal(await client.deploy("counter", counter), 1);

  await t.test("follows a feed from a snapshot, and then from a cursor", async () => {
    const first = await client.put("fed/a", 1);
    await client.putFeed("fed", { prefix: "fed/" });
    const seen: FeedChange[] = [];
    let cursor = "";
    for await (const page of client.followFeed("fed", { from: "snapshot", cursor })) {
      seen.push(...page.changes);
      cursor = page.cursor;
      if (!page.snapshot) break;
    }
    assert.deepEqual(seen.splice(0), [{ key: "fed/a", version: first, value: 1 }]);
    await client.txn({ put: { "fed/b": 9223372036854775807n, unfed: 1 }, delete: ["fed/a"] });
    for await (const page of client.followFeed("fed", { from: "snapshot", cursor })) {
      if (seen.push(...page.changes) > 0) break;
    }
    const told = seen.map((c) => [c.key, c.previous, c.value, c.deleted, c.parts]).sort();
    assert.deepEqual(told, [["fed/a", first, undefined, true, 2], ["fed/b", 0, 9223372036854775807n, undefined, 2]]);
    await client.removeFeed("fed");
    await client.txn({ delete: ["fed/b", "unfed"] });
    await assert.rejects(client.followFeed("fed", { cursor }).next(), { outcome: "refused", code: "not_found" });
  });

  await t.test("keeps awkward keys and 64-bit integers", async () => {
    for (const key of ["..", "a/../b", "a//b@osaka"]) {
      const value = { key, large: 9223372036854775807n, small: 1.5 };
      const version = await client.put(key, value, { ifVersion: 0 });
      assert.deepEqual(await client.get(key), { key, version, value });
      await assert.rejects(client.delete(key, { ifVersion: version + 1 }), { outcome: "rejected", versions: { [key]: version } });
      await client.delete(key);
      assert.equal(await client.get(key), undefined);
    }
  });

  await t.test("tells an error from a rejection, and rolls back", async () => {
    const call = (args: number) => client.call("typo.add", { write: ["typo"], args });
    await client.deploy("typo", counter);
    await assert.rejects(call(-1), { faulty: false, message: "rejected: only upward" });
    await client.deploy("typo", counter.replace("return objects[0].value", "return objects[0].valu"));
    await assert.rejects(call(1), { outcome: "rejected", faulty: true, message: /^rejected for an error in the procedure: typo.star:6/ });
    await client.removeModule("typo");
    assert.ok((await client.modules()).every((m) => m.module !== "typo"));
    assert.equal((await client.module("typo", { version: 1 })).source, counter);
    assert.equal(await client.rollBack("typo", 1), 4);
    assert.equal((await call(1)).result, 1);
  });

  await t.test("runs transactions and procedures once, and lists", async () => {
    const { versions } = await client.txn({ put: { "n/1": 1, "n/2": 2 } });
    await assert.rejects(client.txn({ if: { "n/1": 0 }, delete: ["n/2"] }), { outcome: "rejected", versions });
    await assert.rejects(client.call("counter.add", { write: ["n/1"], args: -1 }), { outcome: "rejected", detail: "only upward" });
    await assert.rejects(client.call("counter.sub", { write: ["n/1"] }), { outcome: "refused", code: "no_procedure" });
    const id = newId();
    for (const { url } of proxies) {
      assert.equal((await new Client({ token, urls: [url] }).call("counter.add", { write: ["n/1"], args: 5 }, { id })).result, 6);
    }
    const keys = [];
    for await (const key of client.keys("n/")) keys.push(key);
    assert.deepEqual(keys, ["n/1", "n/2"]);
    const values = [];
    for await (const { key, value } of client.objects("n/")) values.push([key, value]);
    assert.deepEqual(values, [["n/1", 6], ["n/2", 2]]);
  });

  await t.test("lists, retries and drops follow-ups", async () => {
    const jobs = (divisor: number) => `
def plan(objects, args, ctx):
    ctx.later(0, "jobs.divide", write=["quotient"])
    ctx.send("nowhere", None)

def divide(objects, args):
    objects[0].value = 6 // ${divisor}
    return objects[0].value
`;
    await client.deploy("jobs", jobs(0));
    await assert.rejects(client.call("jobs.divide", { write: ["quotient"] }), { outcome: "rejected", faulty: true });
    assert.match(await client.putEndpoint("nowhere", { url: "http://127.0.0.1:1" }), /^whsec_/);
    const [call] = (await client.call("jobs.plan", { write: ["plan"] })).follow_ups!;
    const listed = async (state: "pending" | "failed") => {
      for (; ; await sleep(50)) for await (const f of client.followUps(state)) return f;
    };
    const failed = await listed("failed");
    assert.equal(failed.id, call!.id);
    assert.equal(await client.followUpOutcome(failed.id, "quotient"), undefined);
    await client.dropFollowUp(await listed("pending"));
    await client.deploy("jobs", jobs(2));
    await client.retryFollowUp(failed);
    while ((await client.followUpOutcome(failed.id, "quotient"))?.result !== 3) await sleep(50);
    while ((await client.countFollowUps()).pending > 0) await sleep(50);
    await client.removeEndpoint("nowhere");
    assert.deepEqual((await client.endpoints()).map((e) => e.name).sort(), ["storefront-bank", "storefront-warehouse"]); // those of fletch dev
  });

  await t.test("rebuilds each state of 256 watched keys from its changes", async (t) => {
    const keys = Array.from({ length: 256 }, (_, i) => `stadium/${i >> 7}/${i}${i % 100 ? "@osaka" : ""}`);
    const value = (key: string, step: number) => ({ step, free: 104 - 3 * step, note: "é€😀\u2028".repeat(step % 3), id: 2n ** 62n + BigInt(step), map: key.repeat(9) });
    const last = 4;
    const write = async (step: number) => {
      for (let i = 0; i < keys.length; i += 32) await Promise.all(keys.slice(i, i + 32).map((key) => client.put(key, value(key, step))));
    };
    await write(0);
    const decode = t.mock.method(TextDecoder.prototype, "decode");
    const steps = new Map<string, number>();
    let written = 0;
    for await (const event of client.watch<{ step: number }>(keys, { signal: t.signal })) {
      if (event.type !== "object") continue;
      assert.deepEqual(event.value, value(event.key, written));
      steps.set(event.key, event.version);
      if (steps.size < keys.length) continue;
      if (written === last) break;
      steps.clear();
      await write(++written);
    }
    assert.equal(steps.get(keys[200]!), (await client.get(keys[200]!))?.version);
    assert.ok(decode.mock.calls.some((call) => call.result?.includes("event: changes")));
  });

  await t.test("counts exactly while its proxy, which holds the counter, is killed", async () => {
    const [workers, each] = [8, 12];
    await client.put("hits", 0);
    const { holder } = await client.where("hits");
    const victim = proxies.find((p) => p.name === holder)!;
    const shopper = new Client({ token, urls: [victim, ...proxies.filter((p) => p !== victim)].map((p) => p.url) });
    const results: number[] = [];
    const watched: number[] = [];
    const watching = (async () => {
      for await (const event of shopper.watch<number>(["hits"], { signal: t.signal })) {
        if (event.type === "object" && watched.push(event.value!) && event.value === workers * each) return;
      }
    })();
    const work = async () => {
      for (let i = 0; i < each; i++) {
        const { result } = await shopper.call<number>("counter.add", { write: ["hits"], args: 1 });
        if (results.push(result) === 3 * workers + 1) process.kill(victim.pid, "SIGKILL");
      }
    };
    await Promise.all(Array.from({ length: workers }, work));
    assert.deepEqual(results.sort((a, b) => a - b), Array.from({ length: workers * each }, (_, i) => i + 1));
    assert.equal((await shopper.get("hits"))?.value, workers * each);
    await watching;
    assert.deepEqual(watched, [...new Set(watched)].sort((a, b) => a - b));
    assert.equal(watched.at(-1), workers * each);
    assert.notEqual((await shopper.where("hits")).holder, victim.name);
  });
});
