// All that the page says to Fletch. Its calls change objects, and one watch brings the changes
// back, whoever made them. The page draws only what the watch brings.
import { Client } from "./fletch.min.js";
import { Progress } from "./progress.js";
import * as view from "./view.js";

const show = "show/aurora";
const loginTimeoutMs = 10_000;
const retryMs = 2000;
const slowMs = 3000;

const query = new URLSearchParams(location.search);
const name = query.get("name");
const paid = query.get("paid");
if (paid) view.reassure();
const regions = await patiently(loadRegions);
const region = regions.find((r) => r.name === query.get("region"));
if (name && region) shop().catch(view.fail);
else view.askWho(regions);

function loadRegions() {
  return fetch("regions.json", { signal: AbortSignal.timeout(loginTimeoutMs) })
    .then((response) => response.json())
    .catch(() => Promise.reject({ outcome: "refused" }));
}

function askForToken() {
  const request = { method: "POST", body: new URLSearchParams({ name }), signal: AbortSignal.timeout(loginTimeoutMs) };
  return fetch("login", request).catch(() => Response.error());
}

// The client calls this again whenever the token has expired.
async function login() {
  const response = await askForToken();
  if (!response.ok) throw new Error("the login has failed");
  return response.text();
}

// A shopper can press a button again, but what the page needs in order to open has to wait for its turn, and for the end of an outage.
// The outcome of a write is then "unknown", so the request must be one that may happen twice.
async function patiently(request) {
  for (;;) {
    const slow = setTimeout(view.waitForShop, slowMs); // the client takes far longer to give up
    try {
      const answer = await request().finally(() => clearTimeout(slow));
      view.stopWaiting();
      return answer;
    } catch (error) {
      const outage = error.outcome && (!error.status || error.status === 408 || error.status >= 500);
      if (error.status === 429) view.askToWait(error);
      else if (outage) view.waitForShop();
      else throw error;
      await new Promise((resolve) => setTimeout(resolve, outage ? retryMs * (1 + Math.random()) : error.retryAfterMs));
    }
  }
}

async function shop() {
  const back = String(new URLSearchParams({ name, region: region.name }));
  view.greet(name, region.name, back);
  const tried = await askForToken();
  if (!tried.ok) {
    const refusal = tried.status === 400 ? await tried.text() : "The login does not answer. Please try again.";
    return view.askWho(regions, { refusal, name, region: region.name });
  }
  const fletch = new Client({ urls: region.urls, token: login });
  const [{ sub }, { value: programme }] = await Promise.all([patiently(() => fletch.caller()), patiently(() => fletch.get(show))]);
  const account = `${show}/account/${sub}`;
  const door = `${show}/door`;
  const drawn = new Progress();

  // A call is over once the watch has brought its change. Until then the page shows the old buttons.
  async function call(procedure, keys, args) {
    const { versions } = await fletch.call(`storefront.${procedure}`, { write: [account, ...keys], args });
    await drawn.reaches(versions[account]);
  }

  view.open(programme, paid, {
    hold: (section, seat) => call("hold", [section], { seat }),
    release: (section, hold) => call("release", [section], { hold }),
    checkout: (holds) => call("checkout", [], { holds }),
    cancel: (order) => call("cancel", [], { order: order.id }),
    bank: (order) => `bank?${new URLSearchParams({ account, order: order.id, amount: order.total, back })}`,
  });

  const objects = {};
  const stale = new Set();
  for await (const event of fletch.watch([account, door, ...programme.sections])) {
    if (event.type === "object") objects[event.key] = event.value;
    if (event.type === "stale") stale.add(event.key);
    if (event.type === "live") stale.delete(event.key);
    if (event.type === "object" && event.key === account && event.version === 0) patiently(() => call("join", [door])).catch(view.fail);
    view.draw({ account: objects[account], door: objects[door], sections: objects, stale: stale.size > 0 });
    if (event.type === "object" && event.key === account) drawn.advance(event.version);
  }
}
