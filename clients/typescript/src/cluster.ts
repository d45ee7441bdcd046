import { fetchAndSetClock, Moment, newId, timeInDoubt } from "./clock.js";

/** Anything but Node is taken for a browser, which sends a request again if its connection breaks, and asks before it sends a header. */
export const inBrowser = "document" in globalThis || !(globalThis as { process?: { versions?: { node?: string } } }).process?.versions?.node;

/** How long a told time is counted from. An attempt without a date waits for fresh proof. */
const reckonForMs = 600_000;
/** An answer that is only so far behind the floor replaces it, so that the floor stays fresh. */
const floorSlackMs = 250;
/** This only decides when to ask for the epoch again. A wrong clock can cost a read or a 410, but runs nothing twice. */
const epochFreshForMs = 600_000;

interface ToldTime {
  ms: number;
  at: Moment;
}

/** The time now, or 0 if there is none to count from. */
function reckon(told?: ToldTime): number {
  const elapsedMs = told?.at.elapsedMs ?? Infinity;
  return told && elapsedMs < reckonForMs ? Math.ceil(told.ms + elapsedMs) : 0;
}

/** What a client has heard from its cluster, through any proxy. */
export class Cluster {
  /** The last that was heard, and not the highest, since a cluster may be replaced by one with a lower. It may not fit in a number. */
  #epoch?: string;
  #epochHeard?: Moment;
  /** The time in the last operation's success, and when that was sent. Counting from then errs late, which only costs time. */
  #told?: ToldTime;
  /** That answer may have come through a thawed proxy. So no date is before this: the latest time that was told, and when it was heard. */
  #floor?: ToldTime;

  /** Whether an ID can be made without asking a proxy first. */
  get knowsEpoch(): boolean {
    return (this.#epochHeard?.elapsedMs ?? Infinity) < epochFreshForMs && !timeInDoubt();
  }

  /** Takes a block of a watch. A stream tells each new epoch, so whatever else it brings shows that the last still holds. */
  hearStream(block: string): void {
    this.#epoch = /^epoch: (\d+)$/.exec(block)?.[1] ?? this.#epoch;
    this.#epochHeard = new Moment();
  }

  /**
   * No ID is ever replaced. A 410 for an old epoch looks the same whether the ID is new, or a copy of it ran before
   * the recovery. Balancers and browsers send copies unseen, and no clock shows that its machine was frozen.
   */
  newId(): string {
    return this.#epoch === undefined || this.#epoch === "0" ? newId() : `${newId()}.${this.#epoch}`;
  }

  /**
   * Sends one attempt. It has its date in Fletch-Sent, by which a proxy that was frozen can tell that its clock is behind.
   * Only an operation's success tells the time for that, since such a proxy puts an old time on other answers.
   */
  async fetch(url: string, init: RequestInit, about: { target?: string; operation?: boolean } = {}): Promise<Response> {
    const headers = new Headers(init.headers);
    const date = reckon(this.#told);
    if (date) headers.set("Fletch-Sent", String(Math.max(date, reckon(this.#floor))));
    if (about.target) headers.set("Fletch-Target", about.target);
    const sent = new Moment();
    const response = await fetchAndSetClock(url, { ...init, headers });
    this.#epoch = response.headers.get("Fletch-Epoch") ?? this.#epoch;
    // A balancer may strip the header.
    if (response.headers.has("Fletch-Epoch") || response.status === 200) this.#epochHeard = new Moment();
    const ms = Number(response.headers.get("Fletch-Time"));
    if (about.operation && response.status === 200 && Number.isSafeInteger(ms) && ms > 0) {
      this.#told = { ms, at: sent };
      if (ms + floorSlackMs >= reckon(this.#floor)) this.#floor = { ms, at: new Moment() };
    }
    return response;
  }
}
