/** The types of change feeds, with the API's own names. docs/feeds.md explains them. */

/** Keeps every change to the keys under a prefix. A limit that is left out stays as it is, which in a new feed is a day and 1 GiB. */
export interface Feed {
  prefix: string;
  keep_seconds?: number;
  /** Of each proxy's disk. */
  max_bytes?: number;
}

/** Where a consumer without a cursor starts, and which keys it gets. Its cursors remember all of that. */
export interface FeedStart {
  /** A snapshot takes an admin's token. */
  from?: "snapshot" | "oldest" | "now" | Date;
  prefix?: string;
  key?: string;
  /** Deals the keys out to `shares` consumers, of which this is number `share`, from 0. */
  share?: number;
  shares?: number;
}

export interface FeedRead extends FeedStart {
  /** That of the last page that the consumer has dealt with. It overrides the start. */
  cursor?: string;
  wait_ms?: number;
  max_bytes?: number;
  previous_values?: boolean;
  from_leaders?: boolean;
  /** Yields the pages that have gaps like any others, and does not throw. */
  accept_gaps?: boolean;
}

/** A write or a delete. An object of a snapshot has only a key, a version and a value. */
export interface FeedChange<T = unknown> {
  key: string;
  /** Grows with each change to the key, deletes included. Changes may come out of order if the key has moved. */
  version: number;
  /** The version that it replaces, or 0 if the key was absent. */
  previous?: number;
  value?: T;
  deleted?: true;
  erased?: true;
  previous_value?: T;
  /** The ID of what made the change. Its `parts` changes are together, in one page. */
  operation?: string;
  parts?: number;
  at?: string;
  procedure?: string;
  module_version?: number;
}

/** Stands for changes that a consumer will not get. */
export interface FeedGap {
  shelf: number;
  reason: "dropped" | "recovered" | "rewound";
  operations?: number;
}

export interface FeedPage<T = unknown> {
  changes: FeedChange<T>[];
  /** Save it together with what the page has changed, or after that. */
  cursor: string;
  /** The changes are objects of a snapshot. That is whole at the first page without this. */
  snapshot: boolean;
  caught_up: boolean;
  gaps?: FeedGap[];
  /** Their changes come in later pages. */
  unreached_shelves?: number[];
}

/** Some changes are gone for good. Start again from a snapshot, or deal with `page` and go on from its cursor. */
export class GapError extends Error {
  override readonly name = "GapError";
  readonly page: FeedPage;

  constructor(page: FeedPage) {
    super(`the feed lacks some changes: ${JSON.stringify(page.gaps)}`);
    this.page = page;
  }
}

export async function* follow<T>(read: FeedRead, fetchPage: (body: string, fromATime: boolean) => Promise<FeedPage<T>>): AsyncGenerator<FeedPage<T>> {
  const { from, prefix, key, share, shares, cursor, accept_gaps, ...always } = read;
  let where: FeedRead = cursor ? { cursor } : { from, prefix, key, share, shares };
  for (;;) {
    const fromATime = where.from !== undefined && !["snapshot", "oldest", "now"].includes(String(where.from));
    const page = await fetchPage(JSON.stringify({ wait_ms: 2000, ...always, ...where }), fromATime);
    if (page.gaps && !accept_gaps) throw new GapError(page);
    where = { cursor: page.cursor };
    yield page;
  }
}
