import { euros, h, press } from "./dom.js";

const descriptions = { free: "free", mine: "held for you", ordered: "in your unpaid order", bought: "yours", held: "held by somebody else", sold: "sold" };
const steps = { ArrowLeft: [0, -1], ArrowRight: [0, 1], ArrowUp: [-1, 0], ArrowDown: [1, 0] };

/** Seats are made again only for a new name, price or rows, so other news never takes the focus away. Together they are one tab stop. */
export class SeatMap {
  #root;
  #sections;
  #choose;
  #tell;

  /** `choose` gets a section's key and a seat, and returns a promise. `tell` shows a message. */
  constructor(root, keys, choose, tell) {
    this.#root = root;
    this.#sections = new Map(keys.map((key) => [key, h("div", { role: "group" })]));
    this.#choose = choose;
    this.#tell = tell;
    root.append(...this.#sections.values());
    root.addEventListener("keydown", (event) => this.#step(event));
    root.addEventListener("focusin", (event) => this.#setTabStop(event.target));
  }

  draw(sections, account) {
    for (const [key, element] of this.#sections) {
      const section = sections[key];
      if (!section) continue;
      const plan = JSON.stringify([section.name, section.price, section.rows]);
      if (element.dataset.plan !== plan) this.#build(element, key, section);
      element.dataset.plan = plan;
      const own = ownSeats(account, key);
      for (const button of element.querySelectorAll("button")) {
        const state = own[button.value] ?? section.taken[button.value] ?? "free";
        button.className = `seat ${state}`;
        button.ariaLabel = `${button.value}, ${descriptions[state]}`;
        button.ariaDisabled = !account?.admitted || (state !== "free" && state !== "mine");
      }
    }
    if (!this.#root.contains(document.activeElement)) this.#setTabStop(this.#root.querySelector(".mine") ?? this.#root.querySelector("button"));
  }

  focus() {
    this.#root.querySelector("[tabindex='0']")?.focus();
  }

  #build(element, key, { name, price, rows }) {
    element.ariaLabel = `${name}, ${euros(price)}`;
    element.replaceChildren(h("h3", {}, `${name} · ${euros(price)}`));
    for (const [row, length] of Object.entries(rows)) {
      const seats = Array.from({ length }, (_, i) => h("button", { value: row + (i + 1), tabIndex: -1, onclick: (event) => this.#press(key, event.target) }, i + 1));
      element.append(h("div", { className: "row" }, h("span", { ariaHidden: true }, row), h("div", {}, ...seats)));
    }
  }

  #press(key, button) {
    if (button.ariaDisabled !== "true") press(button, button, this.#choose(key, button.value));
    else if (button.matches(".free")) this.#tell("You can choose seats once it is your turn.");
    else this.#tell(`Seat ${button.value} is ${descriptions[button.classList[1]]}.`);
  }

  #step(event) {
    if (!steps[event.key]) return;
    event.preventDefault();
    const [down, right] = steps[event.key];
    const rows = [...this.#root.querySelectorAll(".row div")].map((row) => [...row.children]);
    const at = rows.findIndex((row) => row.includes(event.target));
    const row = rows[at + down] ?? rows[at];
    const column = rows[at].indexOf(event.target) + right + Math.trunc((row.length - rows[at].length) / 2); // rows are centred
    row[Math.max(0, Math.min(column, row.length - 1))].focus();
  }

  #setTabStop(stop) {
    for (const button of this.#root.querySelectorAll("button")) button.tabIndex = button === stop ? 0 : -1;
  }
}

/** A section does not say who has a seat, since everybody may read it. The shopper's account says which are hers. */
function ownSeats({ holds, orders } = { holds: {}, orders: [] }, section) {
  const own = {};
  const mark = (tickets, state) => tickets.filter((t) => t.section === section).forEach((t) => (own[t.seat] = state));
  mark(Object.values(holds).map((held) => held.ticket), "mine");
  for (const { tickets, status } of orders) {
    if (status === "unpaid") mark(tickets, "ordered");
    if (status === "paid") mark(tickets, "bought");
  }
  return own;
}
