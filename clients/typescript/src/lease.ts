/** How long a stream may be silent. A proxy sends a heartbeat every second. */
export const silenceMs = 3_000;
/** This lasts from the head of a stream to its first heartbeat. */
const firstLeaseMs = 2_000;
/** How long after its time a heartbeat counts as late. */
const lateByMs = 300;

/**
 * How long a stream's keys may be shown as live. The proxy names an age of the stream, and we count
 * towards it on our own clock. So a proxy that stands still, even unawares, cannot keep an old state live.
 */
export class Lease {
  /** The stream's age at the last heartbeat, and when that would have come if nothing had held it up. */
  #ageMs = 0;
  #at: number;
  #ends: number;
  /** When the lease of the stream before ends, while some keys are still live by that one's word. */
  #earlierEnds: number;
  /** Whether something did hold it up. */
  late: boolean;
  /** Until then, all heartbeats count as late. */
  readonly #provenAt: number;

  /**
   * The stream's head came at `at`. It may take over from an earlier one, with no "stale" in between.
   * One that was slow to begin may have been held up after its first states were read. So it is late until it has outlasted their lease.
   */
  constructor(at: number, earlier?: Lease, waitedMs = 0) {
    this.late = waitedMs > silenceMs;
    this.#provenAt = this.late ? at + firstLeaseMs : -Infinity;
    this.#at = at;
    this.#ends = at + firstLeaseMs;
    this.#earlierEnds = earlier ? Math.min(earlier.#ends, earlier.#earlierEnds) : Infinity;
  }

  /** Notes that this stream has spoken of every key. */
  coverAll(): void {
    this.#earlierEnds = Infinity;
  }

  /**
   * Takes a block of the stream, and reports whether it was a heartbeat. It allows for a proxy's clock that is
   * slower than ours by a thousandth. A heartbeat need not name its end.
   */
  renew(block: string): boolean {
    const [, age, end] = /^: (\d+)(?: (\d+))?$/.exec(block) ?? [];
    if (age === undefined) return false;
    const now = performance.now();
    this.#at = Math.min(this.#at + (Number(age) - this.#ageMs) * 1.001, now);
    this.#ageMs = Number(age);
    this.late = now - this.#at > lateByMs || now < this.#provenAt;
    this.#ends = this.#at + (end === undefined ? silenceMs : Number(end) - this.#ageMs);
    return true;
  }

  get leftMs(): number {
    return Math.min(this.#ends, this.#earlierEnds) - performance.now();
  }

  get ended(): boolean {
    return this.leftMs < 0;
  }
}
