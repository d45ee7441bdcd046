/** Asks a proxy for a stream of some keys. */
export type Open = (keys: string[], signal: AbortSignal) => Promise<Response>;

/** A head begins a stream, which may have more keys than the watch. `at` is when it came, by `performance.now`, and `waitedMs` how long after its request. */
export type Piece = { type: "head"; keys: string[]; at: number; waitedMs: number } | { type: "bytes"; bytes: Uint8Array } | { type: "refusal"; response: Response };

/** Gives the next piece of what one proxy sends a watch, and undefined at the end. */
export type Source = () => Promise<Piece | undefined>;

/** A stream on a connection of its own. It is read only as fast as it is asked for. */
export function ownSource(open: Open, keys: string[], signal: AbortSignal): Source {
  let reader: { read(): Promise<{ value?: Uint8Array }> } | undefined;
  return async () => {
    if (reader) {
      const { value } = await reader.read();
      return value && { type: "bytes", bytes: value };
    }
    const askedAt = performance.now();
    const response = await open(keys, signal);
    if (response.status !== 200 || !response.body) return { type: "refusal", response };
    reader = response.body.getReader();
    const at = performance.now();
    return { type: "head", keys, at, waitedMs: at - askedAt };
  };
}
