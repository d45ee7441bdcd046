/** The most keys that are named one by one, which keeps a short URL easy to read. More are put in groups. */
const plainKeys = 64;

/** Leaves unescaped what may be, since the line of a request is limited. */
export function watchPath(keys: string[]): string {
  let path = "/v1/watch?lease=true&changes=true";
  let lastGroup: string | undefined;
  for (const key of keys) {
    const [whole, folder = "", name, region = ""] = (keys.length > plainKeys && /^([\w.:/-]*\/)?([\w.:-]*)(@[\w.:-]*)?$/.exec(key)) || [];
    const group = whole === undefined ? undefined : folder + region;
    if (group === undefined) path += `&key=${encodeURIComponent(key).replace(/%2F|%3A|%40/g, decodeURIComponent)}`;
    else if (group === lastGroup) path = `${path.slice(0, -1 - region.length)},${name})${region}`;
    else path += `&keys=${folder}(${name})${region}`;
    lastGroup = group;
  }
  return path;
}

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** The last state that one stream has given of each key, for changes to apply to. openapi.yaml has their format. */
export class States {
  readonly #keys: string[];
  readonly #last = new Map<string, { version: bigint; value: Uint8Array }>();

  /** The keys are in the order of the request. */
  constructor(keys: string[]) {
    this.#keys = keys;
  }

  /** Takes a block of the stream, and yields it. In place of changes it yields the whole events that they stand for. */
  *expand(block: string): Generator<string> {
    const [, data] = /^event: changes\ndata: (.*)$/s.exec(block) ?? [];
    if (data === undefined) {
      const [, key, version = 0, value] = /^event: object\ndata: \{"key":"([^"]*)","version":(\d+)(?:,"value":(.*))?\}$/s.exec(block) ?? [];
      if (key !== undefined) this.#last.set(key, { version: BigInt(version), value: encoder.encode(value) });
      yield block;
      return;
    }
    const changes = new Reader(encoder.encode(data));
    for (let place = 0; changes.left > 0; place++) {
      place += Number(changes.number());
      const key = this.#keys[place] ?? "";
      const state = this.#last.get(key);
      if (!state?.version) throw misfit();
      state.version += changes.number();
      state.value = patch(new Reader(state.value), changes);
      yield `event: object\ndata: {"key":"${key}","version":${state.version},"value":${decoder.decode(state.value)}}`;
    }
  }
}

function patch(old: Reader, changes: Reader): Uint8Array {
  const parts: Uint8Array[] = [];
  for (let edits = changes.number(); edits > 0; edits--) {
    parts.push(old.take(Number(changes.number())));
    const size = Number(changes.number());
    old.take(size % 2 ? Number(changes.number()) : size / 2);
    parts.push(changes.take(Math.floor(size / 2)));
  }
  parts.push(old.take(old.left));
  const value = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    value.set(part, at);
    at += part.length;
  }
  return value;
}

class Reader {
  readonly #bytes: Uint8Array;
  #at = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  get left(): number {
    return this.#bytes.length - this.#at;
  }

  take(length: number): Uint8Array {
    if (length < 0 || length > this.left) throw misfit();
    this.#at += length;
    return this.#bytes.subarray(this.#at - length, this.#at);
  }

  /** The digits are in base 47. They count from "!", and the last from "P". */
  number(): bigint {
    for (let n = 0n; ; ) {
      const digit = this.#bytes[this.#at++];
      if (digit === undefined) throw misfit();
      if (digit >= 80) return n * 47n + BigInt(digit - 80);
      n = n * 47n + BigInt(digit - 33);
    }
  }
}

function misfit(): Error {
  return new Error("a change does not fit the last state");
}
