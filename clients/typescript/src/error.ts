/**
 * What a failed operation did.
 * - `rejected`: it ran and said no. That is final for its ID, and it changed nothing.
 * - `refused`: it had no effect and never will.
 * - `unknown`: it may have happened, or may yet. Repeat it with its `id` to find out.
 */
export type Outcome = "rejected" | "refused" | "unknown";

/** One attempt's failure. `status` and `code` are missing if no proxy answered. */
export interface Problem {
  outcome: Outcome;
  detail: string;
  status?: number;
  code?: string;
  versions?: Record<string, number>;
  faulty?: boolean;
  retryAfterMs?: number;
  /** The address that a write must have been sent to for its refusal to be true of every copy, or "*" for any. */
  sureFor?: string;
  /** And the age that its attempt must be under. */
  sureWithinMs?: number;
  /** Set by a proxy that has restarted, and takes only attempts that name it. */
  run?: string;
  cause?: unknown;
}

/** The failure of an operation. */
export class FletchError extends Error {
  override readonly name = "FletchError";
  readonly outcome: Outcome;
  readonly detail: string;
  /** The HTTP status of the last answer, if one came. A request that the client has held back for overload has 429, as if it had been sent. */
  readonly status?: number;
  /** Its code, as the API's OpenAPI document lists them. */
  readonly code?: string;
  /** After a rejection, the version of each of the operation's keys. */
  readonly versions?: Record<string, number>;
  /** Whether the rejection is for an error in the procedure, and not by its `reject`. */
  readonly faulty: boolean;
  /** The operation ID of a write. */
  readonly id?: string;
  /** If it is not 0, how long to wait before trying again. After a 429 it has jitter already. */
  readonly retryAfterMs: number;

  constructor(problem: Problem, id?: string) {
    super(`${problem.outcome}${problem.faulty ? " for an error in the procedure" : ""}: ${problem.detail}`, { cause: problem.cause });
    this.outcome = problem.outcome;
    this.detail = problem.detail;
    this.status = problem.status;
    this.code = problem.code;
    this.versions = problem.versions;
    this.faulty = problem.faulty ?? false;
    this.id = id;
    this.retryAfterMs = problem.retryAfterMs ?? 0;
  }
}
