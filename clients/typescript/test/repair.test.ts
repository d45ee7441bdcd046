import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../src/index.js";
import { serve } from "./launch.js";

test("the first ID after a repair of either clock has the right date", async (t) => {
  const monotonic = performance.now.bind(performance);
  let [truth, clusterError, deviceError, passedMs, id] = [1_800_000_000_000, 0, 0, 0, ""];
  t.mock.method(Date, "now", () => truth + deviceError);
  t.mock.method(performance, "now", () => monotonic() + passedMs);
  const url = await serve(t, (request, response) => {
    id = String(request.headers["idempotency-key"]);
    response.writeHead(200, { "Fletch-Time": truth + clusterError }).end('{"version":7}');
  });
  const client = new Client({ urls: [url], token: "t" });

  for (const fault of [{ cluster: 3_600_000, device: 0, pauseMs: 60_000 }, { cluster: -120_000, device: -120_000, pauseMs: 0 }]) {
    for (const write of [() => client.put("k", 1), () => client.removeEndpoint("e")]) {
      [clusterError, deviceError] = [fault.cluster, fault.device];
      await client.get("k");
      [clusterError, deviceError, truth, passedMs] = [0, 0, truth + fault.pauseMs, passedMs + fault.pauseMs];
      await write();
      assert.equal(parseInt(id.replace("-", "").slice(0, 12), 16), truth);
    }
  }
});
