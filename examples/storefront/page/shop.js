// All that the page says to Fletch. Its calls change objects, and one watch brings the changes
// back, whoever made them. The page draws only what the watch brings.
import { Client } from "./fletch.min.js";
import { Progress } from "./progress.js";
import * as view from "./view.js";

const show = "show/aurora";
const loginTimeoutMs = 10_000;

const query = new URLSearchParams(location.search);
const name = query.get("name");
const regions = await (await fetch("regions.json")).json();
const region = regions.find((r) => r.name === query.get("region"));
if (name && region) shop().catch(view.fail);
else view.askWho(regions);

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

// A shopper can press a button again, but what the page needs in order to open has to wait for its turn.
// In a browser a write's 429 is "unknown", so the request must be one that may happen twice.
async function inTurn(request) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (error.status !== 429) throw error;
      view.askToWait(error);
      await new Promise((resolve) => setTimeout(resolve, error.retryAfterMs));
    }
  }
}

async function shop() {
  view.greet(name, region.name);
  const tried = await askForToken();
  if (!tried.ok) {
    const refusal = tried.status === 400 ? await tried.text() : "The login does not answer. Please try again.";
    return view.askWho(regions, { refusal, name, region: region.name });
  }
  const fletch = new Client({ urls: region.urls, token: login });
  const [{ sub }, { value: programme }] = await Promise.all([inTurn(() => fletch.caller()), inTurn(() => fletch.get(show))]);
  const account = `${show}/account/${sub}`;
  const door = `${show}/door`;
  const drawn = new Progress();

  // A call is over once the watch has brought its change. Until then the page shows the old buttons.
  async function call(procedure, keys, args) {
    const { versions } = await fletch.call(`storefront.${procedure}`, { write: [account, ...keys], args });
    await drawn.reaches(versions[account]);
  }

  const back = String(new URLSearchParams({ name, region: region.name }));
  view.open(programme, query.get("paid"), {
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
    if (event.type === "object" && event.key === account && event.version === 0) inTurn(() => call("join", [door])).catch(view.fail);
    view.draw({ account: objects[account], door: objects[door], sections: objects, stale: stale.size > 0 });
    if (event.type === "object" && event.key === account) drawn.advance(event.version);
  }
}
