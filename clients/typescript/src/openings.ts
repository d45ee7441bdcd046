import { silenceMs } from "./lease.js";
import type { Proxy } from "./proxies.js";
import type { Piece, Source } from "./source.js";

/** The age from which a request for a stream is given up. A proxy that has a crowd to admit counts on about as long. */
const lifeMs = 3 * silenceMs;

/** A proxy's answer. Aborting the controller ends its source. */
export interface Opened {
  proxy: Proxy;
  controller: AbortController;
  source: Source;
  first: Piece | undefined;
}

interface Opening {
  token: string;
  began: number;
  controller: AbortController;
  answer: Promise<Opened>;
  /** Settles only if the answer is a stream. */
  stream: Promise<Opened>;
}

type Ask = (proxy: Proxy, token: string, signal: AbortSignal) => Promise<Source>;

/**
 * A watch's requests for a stream that have had no answer, one for each proxy at most.
 *
 * A proxy that keeps a new connection waiting in line looks like a silent one. So a watch that turns to the next
 * proxy leaves its request open, and takes the stream that begins first. All other requests end then, since
 * their first states might be older than what that stream goes on to show.
 */
export class Openings {
  readonly #ask: Ask;
  readonly #pending = new Map<Proxy, Opening>();

  constructor(ask: Ask) {
    this.#ask = ask;
  }

  /** Gives a proxy its turn, and returns its answer or any proxy's stream. The caller must abort that. */
  async wait(proxy: Proxy, token: string): Promise<Opened> {
    this.giveUp((opening) => opening.token !== token || performance.now() - opening.began >= lifeMs);
    const { answer } = this.#pending.get(proxy) ?? this.#begin(proxy, token);
    let timer: ReturnType<typeof setTimeout> | undefined;
    const silence = new Promise<never>((_, reject) => (timer = setTimeout(reject, silenceMs, new Error("the proxy is silent"))));
    const streams = [...this.#pending.values()].map((opening) => opening.stream);
    const opened = await Promise.race([...streams, answer, silence]).finally(() => clearTimeout(timer));
    this.#pending.delete(opened.proxy);
    if (opened.first?.type === "head") this.giveUp();
    return opened;
  }

  giveUp(unwanted: (opening: Opening) => boolean = () => true): void {
    for (const [proxy, opening] of this.#pending) {
      if (!unwanted(opening)) continue;
      opening.controller.abort();
      this.#pending.delete(proxy);
    }
  }

  #begin(proxy: Proxy, token: string): Opening {
    const controller = new AbortController();
    const answer = this.#ask(proxy, token, controller.signal).then(async (source) => ({ proxy, controller, source, first: await source() }));
    const fail = () => (opening.began = -Infinity); // so that the next turn gives it up
    const stream = new Promise<Opened>((resolve) => void answer.then((opened) => (opened.first?.type === "head" ? resolve(opened) : fail()), fail));
    const opening: Opening = { token, began: performance.now(), controller, answer, stream };
    this.#pending.set(proxy, opening);
    return opening;
  }
}
