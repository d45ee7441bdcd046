/** A call for later, or a message for an endpoint, that a procedure has asked for. */
export interface FollowUp {
  id: string;
  /** A time as in RFC 3339. */
  due: string;
  /** Only a call has a procedure, keys, arguments and an allowance. */
  procedure?: string;
  write?: string[];
  read?: string[];
  args?: unknown;
  allowance?: number;
  /** Only a message has an endpoint and a value. */
  endpoint?: string;
  value?: unknown;
}

/** A follow-up as a listing shows it. */
export interface ListedFollowUp extends FollowUp {
  /** The key of the object that it travels with. */
  carrier: string;
  failed?: boolean;
  tries?: number;
  error?: string;
  retry_at?: string;
}

/** What a procedure's `ctx` told it, and what it made with it. Users are not shown this. */
export interface CallContext {
  now?: number;
  region?: string;
  follow_ups?: FollowUp[];
}

/** One that is late is pending too, and has been due for over five seconds. */
export type FollowUpState = "pending" | "late" | "failed";

export interface FollowUpCounts extends Record<FollowUpState, number> {
  /** The shelves that did not answer, and are left out. */
  unanswered: number[];
}

/** What became of a call that has run. `versions` is in the order of its keys. */
export interface FollowUpOutcome<T = unknown> extends CallContext {
  rejected: boolean;
  detail?: string;
  result: T;
  versions: number[];
}

/** Where procedures may send messages. */
export interface Endpoint {
  url: string;
  /** In PEM, the only authorities that may vouch for its certificate. */
  ca?: string;
  /** "whsec_" and 24 to 64 bytes in base64. */
  secret?: string;
}
