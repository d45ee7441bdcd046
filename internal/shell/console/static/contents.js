// What an object has, and the calls that are scheduled for it. They are fetched when asked for, and not
// every second: a read counts as demand for the object, and a search for follow-ups asks every shelf.

import { byId, html, show } from "./dom.js";
import { get } from "./session.js";

const maxFollowUps = 20;

/** @type {(text: string) => HTMLElement} */
const note = (text) => html("p", { class: "muted" }, text);

// exactly keeps each number as it was written, where a float would round it.
/** @type {(name: string, value: unknown, context?: {source: string}) => unknown} */
const exactly = (_, value, context) => (typeof value === "number" && context ? /** @type {any} */ (JSON).rawJSON(context.source) : value);

/** @type {(key: string) => Promise<HTMLElement[]>} */
async function value(key) {
  const object = await get(`/v1/objects/${encodeURIComponent(key)}`, exactly);
  return [html("pre", { tabindex: 0 }, JSON.stringify(object.value, null, 2)), note(`Version ${JSON.stringify(object.version)}`)];
}

/** @type {(f: {procedure: string, due: string, args?: unknown, failed?: boolean, error?: string}) => HTMLElement} */
const followUp = (f) =>
  html("div", { class: "follow-up" },
    html("b", {}, f.procedure), ` ${f.failed ? "was" : "is"} due ${new Date(f.due).toLocaleString()}`,
    f.failed ? html("p", { class: "bad" }, `Failed: ${f.error}`) : [],
    f.args === undefined ? [] : html("pre", {}, JSON.stringify(f.args)));

/** @type {(key: string) => Promise<HTMLElement[]>} */
async function followUps(key) {
  const pages = await Promise.all(["failed", "pending"].map((state) =>
    get(`/v1/follow-ups?${new URLSearchParams({ key, state, limit: `${maxFollowUps}` })}`, exactly)));
  const shown = pages.flatMap((page) => page.follow_ups).map(followUp);
  if (pages.some((page) => page.next)) shown.push(note("There are more. fletch follow-ups list --key shows them."));
  if (pages.some((page) => page.unanswered.length > 0)) shown.push(html("p", { class: "bad" }, "Some shelves did not answer, and are left out."));
  return shown.length > 0 ? shown : [note("None.")];
}

/** @type {(title: string, scope: string, fetching: Promise<HTMLElement[]>) => HTMLElement} */
function part(title, scope, fetching) {
  const heading = `${title}, at ${new Date().toLocaleTimeString()}`;
  const body = html("div", {}, note("Looking…"));
  const expected = { absent: "None.", forbidden: `This token may not see that. It takes ${scope}.` };
  fetching
    .catch((error) => [expected[error.cause] ? note(expected[error.cause]) : html("p", { class: "bad" }, error.message)])
    .then((elements) => show(body, elements));
  return html("div", {}, html("h3", {}, heading), body);
}

// showContents makes new elements each time, so a late answer about an earlier key fills only those that are gone.
/** @type {(key: string) => void} */
export function showContents(key) {
  byId("value").replaceChildren(key ? part("Its value", "the scope read, for this key", value(key)) : "");
  byId("scheduled").replaceChildren(key ? part("Follow-ups that name it", "the scope admin", followUps(key)) : "");
}
