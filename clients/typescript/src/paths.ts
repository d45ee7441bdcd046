/**
 * A server in between may clean a path: merge its slashes, resolve its dots, undo its escapes. So may fetch. That must
 * never turn one key or name into another. So keys go in the query, and a name that could be cleaned is not sent.
 */
import type { Request } from "./attempt.js";
import { FletchError } from "./error.js";

export function keyPath(kind: "objects" | "where", key: string): string {
  return `/v1/${kind}/?${new URLSearchParams({ key })}`;
}

export function namePath(kind: "call" | "procedures" | "endpoints" | "follow-ups" | "feeds", name: string): string {
  if (/^\.*$|[/\\%;?#\s\p{Cc}]/u.test(name)) {
    const detail = `the name ${JSON.stringify(name)} is empty or only dots, or has a blank or one of / \\ % ; ? #`;
    throw new FletchError({ outcome: "refused", code: "invalid", detail });
  }
  return `/v1/${kind}/${encodeURIComponent(name)}`;
}

/** Makes sure that an operation's answer is one of Fletch's, and that an answer which names an object or a module names the one of the request. */
export function checkAnswer({ path, keys = [] }: Request, answer: unknown): void {
  const { key, module, version, versions } = Object(answer) as Record<string, unknown>;
  if (keys.length > 0 && version === undefined && versions === undefined) throw new Error("it is not what Fletch answers to this request");
  if (path.startsWith("/v1/objects/") && key !== undefined && key !== keys[0]) throw new Error(wrongAnswer(key));
  if (path.startsWith("/v1/procedures/") && module !== undefined && module !== path.split(/[/?]/)[3]) throw new Error(wrongAnswer(module));
}

export function wrongAnswer(about: unknown): string {
  return `the answer is about ${JSON.stringify(about)}, which was not asked for: a server on the way has changed the request`;
}
