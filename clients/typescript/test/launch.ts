// What tests start: programs, servers and a browser, $CHROMIUM or Debian's chromium. Each lasts until its test ends.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";

export const chromium = process.env.CHROMIUM ?? "/usr/bin/chromium";

/** Runs a program in a folder of its own, until the test ends. */
export function launch(t: TestContext, program: string, args: (dir: string) => string[]): string {
  const dir = mkdtempSync(join(tmpdir(), "fletch-"));
  const child = spawn(program, args(dir), { stdio: "ignore" });
  const exited = once(child, "exit");
  t.after(async () => {
    child.kill("SIGINT");
    await exited;
    rmSync(dir, { recursive: true, maxRetries: 20 });
  });
  return dir;
}

export function browse(t: TestContext, url: string): void {
  launch(t, chromium, (dir) => ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--remote-debugging-port=0", `--user-data-dir=${dir}`, url]);
}

/** The client, as one module for a page. */
export async function bundled(): Promise<string> {
  const entry = fileURLToPath(new URL("../src/index.js", import.meta.url));
  return (await build({ entryPoints: [entry], bundle: true, format: "esm", write: false })).outputFiles[0]!.text;
}

/** Starts a server, and returns its URL. */
export async function serve(t: TestContext, handle: RequestListener): Promise<string> {
  const server = createServer(handle).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
