import { silenceMs } from "./lease.js";
import { heldUnder, hold, patiently, turnsTaken } from "./locks.js";
import { ownSource, type Open, type Piece, type Source } from "./source.js";

/** How long a tab is waited for that may be frozen. */
export const frozenMs = 500;
/** A stream has a heartbeat every second, so a carrier that passes nothing on for this long is replaced. */
const carrierSilenceMs = 1_500;
/** A watch whose caller leaves this much unread starts a new stream. */
const mostUnreadBytes = 16 << 20;

/** For each group, the member in this page that is about to list the tickets for a new stream. No other in the page need steal its lock. */
const gatherers = new Map<string, Member>();

/** A member's request for the next stream. It is the name of a lock, so that it goes with its tab. */
interface Ticket {
  id: string;
  keys: string[];
}

export async function ticketsOf(group: string): Promise<Ticket[]> {
  return (await heldUnder(`${group} ticket `)).map((text) => JSON.parse(text) as Ticket);
}

export function keysOf(tickets: { keys: string[] }[]): string[] {
  return [...new Set(tickets.flatMap((ticket) => ticket.keys))];
}

/** A stream has the ID of its carrier's ticket. Its bytes are numbered from 0, since a browser drops the messages for a tab that is paused. */
type Message =
  | { type: "regroup" }
  | { type: "head"; stream: string; tickets: string[]; leftOut?: string[]; keys: string[]; sentAt: number; waitedMs: number }
  | { type: "bytes"; stream: string; number: number; bytes: Uint8Array };

/**
 * One watch in a group that shares a stream. A browser has six connections to a host for all its tabs, and
 * if streams took them all, nobody could buy.
 *
 * One member, the carrier, opens a stream of all their keys, and passes its bytes on as they are. So each
 * member counts its leases on its own clock, and a carrier that is frozen cannot keep an old state live.
 *
 * A member takes a new ticket whenever it has stopped reading a stream, and reads only one whose carrier saw
 * that ticket before it asked the proxy. So the stream began after all that the member has seen, and its
 * first states are as new as those of a stream of its own would be. It stops reading at the first message that it
 * has missed, so it applies no change to the wrong state, and takes no heartbeat for proof that it has had all.
 *
 * The rest decides only how soon there is a stream. A member that has none, or a silent one, steals the carrier's
 * lock, tells the others to regroup, and waits a moment for them to stop reading. They queue for that lock, so
 * one takes over when the carrier's tab is closed. It also waits for the watches that its page has begun meanwhile, so one stream serves them all.
 */
export class Member {
  readonly #group: string;
  readonly #open: Open;
  readonly #keys: string[];
  readonly #channel: InstanceType<typeof BroadcastChannel>;
  readonly #inbox = new Inbox();
  /** Aborts when it has left the group. */
  readonly #membership = new AbortController();
  /** Aborts when it stops reading a stream, or waiting for one. */
  #round = new AbortController();
  #ticket = { id: "", used: true, lock: new AbortController(), held: Promise.resolve() };
  #role: "waiting" | "carrying" | { following: string; nextNumber: number } = "waiting";
  #silence: ReturnType<typeof setTimeout> | undefined;
  /** Set if it has left because the proxy refused the group's keys together. Its own may be fine. */
  turnedDown = false;

  constructor(group: string, open: Open, keys: string[], signal: AbortSignal) {
    signal.throwIfAborted();
    this.#group = group;
    this.#open = open;
    this.#keys = keys;
    this.#channel = new BroadcastChannel(group);
    this.#channel.addEventListener("message", (event) => this.#hear((event as unknown as { data: Message }).data));
    signal.addEventListener("abort", () => this.#leave(), { signal: this.#membership.signal });
  }

  /** Returns once the others can see its keys. */
  async join(): Promise<this> {
    this.#begin("carrying");
    await this.#ticket.held;
    return this;
  }

  /** Gives the next piece, and undefined once it has left. */
  take(): Promise<Piece | undefined> {
    return this.#inbox.take();
  }

  /** Leaves, and takes the carrier's lock for a moment, so that the others begin a stream without its keys. */
  async withdraw(): Promise<void> {
    this.#leave();
    const moment = new AbortController();
    await hold(`${this.#group} carrier`, moment.signal, { steal: true }).catch(() => {});
    moment.abort();
  }

  #leave(): void {
    for (const part of [this.#membership, this.#round, this.#ticket.lock]) part.abort();
    this.#stopGathering();
    clearTimeout(this.#silence);
    this.#channel.close();
    this.#inbox.end();
  }

  /** Stops reading, and takes part in the next stream. */
  #begin(wish: "waiting" | "carrying"): void {
    if (this.#membership.signal.aborted) return;
    this.#stopGathering();
    const role = gatherers.has(this.#group) ? "waiting" : wish;
    if (role === "carrying") gatherers.set(this.#group, this);
    this.#renewTicket();
    this.#round.abort();
    const { signal } = (this.#round = new AbortController());
    this.#role = role;
    this.#expectWordIn(silenceMs);
    this.#carry(signal, role === "carrying").catch(() => {}).finally(() => signal.aborted || this.#leave());
  }

  #stopGathering(): void {
    if (gatherers.get(this.#group) === this) gatherers.delete(this.#group);
  }

  #renewTicket(): void {
    const old = this.#ticket;
    if (!old.used) return;
    const id = crypto.randomUUID();
    const lock = new AbortController();
    this.#ticket = { id, used: false, lock, held: hold(`${this.#group} ticket ${JSON.stringify({ id, keys: this.#keys })}`, lock.signal) };
    old.lock.abort();
  }

  #expectWordIn(ms: number): void {
    clearTimeout(this.#silence);
    this.#silence = setTimeout(() => this.#role === "carrying" || this.#begin("carrying"), ms);
  }

  #hear(message: Message): void {
    const role = this.#role;
    if (role === "carrying") return; // if another is, the loss of the lock will tell
    if (message.type === "regroup") {
      this.#begin("waiting");
    } else if (message.type === "bytes") {
      if (role === "waiting" || role.following !== message.stream) return;
      if (message.number !== role.nextNumber) return this.#begin("carrying");
      role.nextNumber++;
      this.#expectWordIn(carrierSilenceMs);
      this.#deliver(message);
    } else if (role === "waiting" && message.tickets.includes(this.#ticket.id)) {
      this.#role = { following: message.stream, nextNumber: 0 };
      this.#expectWordIn(carrierSilenceMs);
      this.#read(message.keys, performance.now() - Math.abs(Date.now() - message.sentAt), message.waitedMs);
    } else if (message.leftOut?.includes(this.#ticket.id)) {
      this.turnedDown = true;
      this.#leave();
    } else {
      this.#begin("carrying");
    }
  }

  #read(keys: string[], at: number, waitedMs: number): void {
    this.#ticket.used = true;
    hold(`${this.#group} reading`, this.#ticket.lock.signal, { mode: "shared" }).catch(() => {});
    this.#deliver({ type: "head", keys, at, waitedMs });
  }

  #deliver(piece: Piece): void {
    if (!this.#inbox.put(piece)) this.#leave();
  }

  /** Waits to be the carrier, and then carries one stream to its end. */
  async #carry(round: AbortSignal, steal: boolean): Promise<void> {
    await this.#ticket.held;
    round.throwIfAborted();
    await hold(`${this.#group} carrier`, round, { steal }, () => this.#begin("waiting"));
    round.throwIfAborted();
    this.#role = "carrying";
    this.#renewTicket();
    await this.#ticket.held;
    await turnsTaken();
    round.throwIfAborted();
    this.#post({ type: "regroup" });
    const waiting = await patiently(`${this.#group} reading`, frozenMs, async () => {
      round.throwIfAborted();
      this.#stopGathering();
      return ticketsOf(this.#group);
    });
    const reminder = setInterval(() => this.#post({ type: "regroup" }), carrierSilenceMs); // or another would take over, and lose the place in the proxy's line
    round.addEventListener("abort", () => clearInterval(reminder));
    const { source, head, tickets } = await this.#ask(waiting, round).finally(() => clearInterval(reminder));
    round.throwIfAborted();
    if (head?.type !== "head") return this.#refused(head, tickets.length > 1);
    const stream = this.#ticket.id;
    const leftOut = waiting.filter((ticket) => !tickets.includes(ticket)).map((ticket) => ticket.id);
    this.#post({ type: "head", stream, tickets: tickets.map((ticket) => ticket.id), leftOut, keys: head.keys, sentAt: Date.now(), waitedMs: head.waitedMs });
    this.#read(head.keys, head.at, head.waitedMs);
    for (let piece = await source(), number = 0; piece?.type === "bytes" && !round.aborted; piece = await source(), number++) {
      if (tickets.length > 1) this.#post({ ...piece, stream, number });
      this.#deliver(piece);
      if (tickets.length === 1) await this.#inbox.wanted(); // so that the proxy skips states for a slow caller
    }
  }

  /** Asks for a stream, leaving out other members whose key the proxy forbids by name. Each then leaves, and tries its own token. */
  async #ask(tickets: Ticket[], round: AbortSignal): Promise<{ source: Source; head: Piece | undefined; tickets: Ticket[] }> {
    const source = ownSource(this.#open, keysOf([{ keys: this.#keys }, ...tickets]), round);
    const head = await source();
    if (head?.type !== "refusal" || head.response.status !== 403) return { source, head, tickets };
    const words = new Set((await head.response.clone().text()).split(/[\s"\\,;]+/));
    const allowed = (keys: string[]) => !keys.some((key) => words.has(key));
    const rest = tickets.filter((ticket) => allowed(ticket.keys));
    return allowed(this.#keys) && rest.length < tickets.length ? this.#ask(rest, round) : { source, head, tickets };
  }

  /** A refusal is passed on to the watch, unless another member's keys may be the reason. */
  async #refused(refusal: Piece | undefined, withOthers: boolean): Promise<void> {
    if (refusal?.type !== "refusal") return;
    const { response } = refusal;
    if (withOthers && [400, 403, 413, 414, 431].includes(response.status)) this.turnedDown = true;
    else this.#deliver({ type: "refusal", response: new Response(await response.text(), response) }); // leaving cuts the body off
  }

  #post(message: Message): void {
    this.#channel.postMessage(message);
  }
}

/** The pieces that a watch has yet to take. */
class Inbox {
  readonly #pieces: Piece[] = [];
  #bytes = 0;
  #ended = false;
  /** Each is set while somebody waits for it. */
  #filled: (() => void) | undefined;
  #wanted: (() => void) | undefined;

  /** Reports whether there is room for more. */
  put(piece: Piece): boolean {
    this.#pieces.push(piece);
    this.#bytes += piece.type === "bytes" ? piece.bytes.length : 0;
    this.#wake();
    return this.#bytes < mostUnreadBytes;
  }

  end(): void {
    this.#ended = true;
    this.#wake();
  }

  #wake(): void {
    this.#filled?.();
    this.#filled = undefined;
  }

  async take(): Promise<Piece | undefined> {
    if (this.#pieces.length === 0 && !this.#ended) {
      this.#wanted?.();
      await new Promise<void>((resolve) => (this.#filled = resolve));
    }
    const piece = this.#pieces.shift();
    this.#bytes -= piece?.type === "bytes" ? piece.bytes.length : 0;
    return piece;
  }

  /** Returns once the watch waits for more. */
  async wanted(): Promise<void> {
    if (!this.#filled) await new Promise<void>((resolve) => (this.#wanted = resolve));
  }
}
