// Draws the shop, and turns clicks and keys into the actions that shop.js gives it.
import { $, euros, h, press } from "./dom.js";
import { now } from "./fletch.min.js";
import { SeatMap } from "./seatmap.js";

const statuses = { unpaid: "To pay", paid: "Paid", expired: "Expired", cancelled: "Cancelled", refunded: "Paid too late" };

let actions, map, drawnAccount, paidOrder;
let offline = ""; // what to say, once the page has given up
let waiting = false; // for a request without which it cannot sell

export function askWho(regions, { refusal = "", name = "", region = "" } = {}) {
  $("who").hidden = $("link").hidden = true;
  Object.assign($("refusal"), { textContent: refusal, hidden: !refusal });
  $("regions").append(...regions.map((r) => new Option(r.name, r.name, false, r.name === region)));
  $("welcome").querySelector("input").value = name;
  $("welcome").hidden = false;
  $("welcome").querySelector("input").focus();
}

export function greet(name, region, query) {
  $("brand").setAttribute("href", `?${query}`);
  $("who").replaceChildren(h("bdi", {}, name), h("span", {}, `· ${region}`));
  setLink("Connecting", "");
}

/** This comes before any request, since she has just parted with her money. */
export function reassure() {
  $("returned").hidden = false;
}

/** `paid` is the ID of the order from whose payment she has come back, if any. */
export function open(programme, paid, given) {
  actions = given;
  paidOrder = paid;
  map = new SeatMap($("sections"), programme.sections, choose, notify);
  $("title").textContent = document.title = programme.title;
  $("details").textContent = programme.details;
  $("checkout").onclick = inBasket(() => attempt(() => actions.checkout(Object.keys(drawnAccount.holds)), "Your order is ready for payment."));
  $("shop").hidden = false;
  setInterval(drawCountdowns, 1000);
}

export function draw({ account, door, sections, stale }) {
  if (account) recover(); // whatever has failed, she can shop
  else if (offline) return;
  setLink(stale || waiting ? "Reconnecting" : "Live", stale || waiting ? "unpaid" : "paid");
  $("stale").hidden = !stale;
  $("hall").classList.toggle("stale", stale);
  $("waiting").hidden = account?.admitted;
  $("place").textContent = account && door ? placeInLine(account, door) : "Finding you a place…";
  map.draw(sections, account);
  if (!account || account === drawnAccount) return;
  if (drawnAccount) tellOfExpiry(drawnAccount.holds, account.holds);
  drawAccount(account);
  drawnAccount = account;
}

function recover() {
  if (offline) $("notice").replaceChildren();
  offline = "";
  $("returned").hidden = true;
  stopWaiting();
}

export function waitForShop() {
  if (drawnAccount) return; // only the answer to her join was lost
  waiting = true;
  setLink("Reconnecting", "unpaid");
  notify("The shop does not answer yet. This page keeps trying.", "lasting");
}

export function stopWaiting() {
  if (!waiting) return;
  waiting = false;
  $("notice").replaceChildren();
}

export function fail(error) {
  setLink("Offline", "expired");
  $("hall").classList.add("stale");
  offline = `The shop is out of reach (${error.detail ?? error.message}). Please reload.`;
  notify(offline, "lasting");
}

function choose(section, seat) {
  const [id] = Object.entries(drawnAccount?.holds ?? {}).find(([, { ticket }]) => ticket.section === section && ticket.seat === seat) ?? [];
  if (id) return attempt(() => actions.release(section, id), `Seat ${seat} is free again.`);
  return attempt(() => actions.hold(section, seat), `Seat ${seat} is held for you.`);
}

// Each button beside the map moves the others, so they all wait for it.
function inBasket(action) {
  return (event) => press(event.currentTarget, $("basket"), action());
}

// A rejection has the procedure's own words. If the outcome is unknown, the watch will tell.
// Once that has ended, the page could not show what a call does, so it makes none.
async function attempt(call, success) {
  if (offline) return notify(offline, "lasting");
  const slow = setTimeout(() => notify(offline || "Still working on it…", "lasting"), 1000);
  try {
    await call();
    notify(success);
  } catch ({ outcome, detail, faulty, status, retryAfterMs }) {
    const busy = status === 429 ? `We are very busy. Please try again in ${seconds(retryAfterMs)}, if nothing has changed by then.` : undefined;
    const rejected = faulty ? "Something went wrong at our end, and nothing has changed." : detail;
    notify(busy ?? { rejected, refused: "That did not go through. Please try again." }[outcome] ?? "We cannot tell yet whether that went through.");
  } finally {
    clearTimeout(slow);
  }
}

export function askToWait({ retryAfterMs }) {
  notify(`We are very busy. This page will try again in ${seconds(retryAfterMs)}.`);
}

function seconds(ms) {
  return ms > 1000 ? `${Math.ceil(ms / 1000)} seconds` : "a second";
}

function placeInLine(account, door) {
  const ahead = account.place - door.admitted - 1;
  return ahead < 1 ? "You are next" : `${ahead} ${ahead === 1 ? "person is" : "people are"} ahead of you`;
}

function tellOfExpiry(before, after) {
  for (const [id, { ticket, until }] of Object.entries(before)) {
    if (!after[id] && until <= now()) notify(`Your hold on seat ${ticket.seat} has expired.`);
  }
}

function drawAccount({ admitted, holds, orders }) {
  const hadFocus = $("shop").querySelector("aside :focus");
  const held = Object.entries(holds).sort(([, a], [, b]) => a.until - b.until);
  const total = held.reduce((sum, [, { ticket }]) => sum + ticket.price, 0);
  const heldSeats = held.map(([, { ticket }]) => ticket.seat);
  const owes = orders.some((order) => order.status === "unpaid");
  $("cart").hidden = !admitted || (held.length === 0 && owes);
  $("hint").hidden = held.length > 0;
  $("holds").replaceChildren(...held.map(holdLine));
  $("checkout").hidden = held.length === 0 || owes;
  $("checkout").textContent = `Check out ${heldSeats.join(", ")} · ${euros(total)}`;
  $("history").hidden = orders.length === 0;
  $("orders").replaceChildren(...orders.map((order) => orderLine(order, heldSeats)).reverse());
  drawPayment(orders.find((order) => order.id === paidOrder), heldSeats);
  drawCountdowns();
  if (hadFocus && !hadFocus.checkVisibility()) ($("orders").querySelector("a") ?? $("holds").querySelector("button") ?? map).focus();
}

function holdLine([, { ticket, until }]) {
  const remove = h("button", { ariaLabel: `Release seat ${ticket.seat}`, onclick: inBasket(() => choose(ticket.section, ticket.seat)) }, "×");
  return h("li", {}, h("b", {}, ticket.seat), h("time", { until }), h("span", { className: "price" }, euros(ticket.price)), remove);
}

// On a phone she sees only the map and the buttons, so those say what the order has and what it lacks.
function orderLine(order, heldSeats) {
  const seats = order.tickets.map((ticket) => ticket.seat).join(", ");
  const line = h("li", {}, h("b", {}, seats), euros(order.total), h("span", { className: `badge ${order.status}` }, statuses[order.status]));
  if (order.refunded) line.append(h("p", {}, refund(order)));
  if (order.status === "unpaid") {
    const pay = h("a", { className: "primary", href: actions.bank(order) }, `Pay ${euros(order.total)} for ${seats}`, h("small", {}, " within ", h("time", { until: order.until })));
    const cancel = h("button", { onclick: inBasket(() => attempt(() => actions.cancel(order), "Your order is cancelled.")) }, "Cancel");
    const leftOut = h("p", { id: "left-out", role: "status", hidden: heldSeats.length === 0 }, notInOrder(heldSeats));
    line.append(h("div", {}, leftOut, pay, cancel));
  }
  return line;
}

function notInOrder(heldSeats) {
  const [are, them] = heldSeats.length > 1 ? ["are", "them"] : ["is", "it"];
  return heldSeats.length === 0 ? "" : `${heldSeats.join(", ")} ${are} not in this order. Check ${them} out next.`;
}

// On a phone her orders are below the map, and out of sight.
function drawPayment(order, heldSeats) {
  $("payment").hidden = !order;
  if (!order) return;
  const seats = order.tickets.map((ticket) => ticket.seat);
  const ended = ["This order has ended", "If the bank has taken your money, we will refund it."];
  const [title, text] = {
    unpaid: ["Waiting for the bank…", "Your seats stay held until the time to pay is up."],
    paid: ["Thank you", seats.length > 1 ? `Seats ${seats.join(", ")} are yours.` : `Seat ${seats[0]} is yours.`],
    refunded: ["Your payment came too late", "The order had ended."],
  }[order.status] ?? ended;
  $("payment").className = `card ${order.status}`;
  $("payment").replaceChildren(h("h2", {}, title), h("p", {}, `${text} ${refund(order)} ${notInOrder(heldSeats)}`));
}

function refund({ status, refunded }) {
  if (!refunded) return "";
  return `${status === "paid" ? "You have paid more than was due, and " : ""}${euros(refunded)} has been refunded.`;
}

// These only inform. It is the cluster's clock that ends a hold, even if the page is closed.
function drawCountdowns() {
  for (const time of /** @type {NodeListOf<HTMLTimeElement & { until: number }>} */ (document.querySelectorAll("time"))) {
    const seconds = Math.max(0, Math.round((time.until - now()) / 1000));
    time.textContent = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
  }
}

function setLink(text, look) {
  if ($("link").textContent !== text) Object.assign($("link"), { textContent: text, className: `badge ${look}`, hidden: false });
}

function notify(text, className = "") {
  $("notice").replaceChildren(h("span", { className }, text));
}
