# Splitting the API

## The problem
`internal/shell/api` had grown to 9,000 lines. One type, `exchange`, embedded fasthttp's request and reached 29 files, and admission worked on the HTTP server's own connection.
A second client protocol could have shared none of it.

## The choice
| Package | Lines | Imports |
|---|---|---|
| `api`: HTTP, and the watchers' streams | 3,600 | all below, and fasthttp |
| `admin`: commands and reports | 2,300 | all below |
| `operations`: tokens, rules, parsing, and running a request | 1,500 | both below |
| `admit`: the door, the throttle, rates, connections and memory | 1,800 | neither |
| `problem` | 140 | |

The types were parted first, within the one package. A program then moved the files and exported the names that crossed a border, so that step could be repeated on each newer commit instead of merged.

**A request is a struct, with a small interface for what is read late.** The order of checks decides which error a client gets, and whether a stranger's body is read at all.
So `operations.Request` asks its `Envelope` for the body and the ID when it needs them. The core's answer is left in the request, and HTTP makes its headers from that.

| Not chosen | Why |
|---|---|
| Parse everything, and then call `operations` | It reads a body before its procedure's name is checked, and reports a bad ID before a forbidden key |
| One interface with all of `exchange`'s methods | It is HTTP under another name |
| Hand the core's answer to a callback | The answer would escape to the heap on every request |
| The name `admission` | `core/admission` has it, and several files need both |
| Move the streams' quotas to `admit` | They count a stream's topics, and would take those along |

## What nearly went wrong
- Exporting `RetryAfter` and two other fields of a problem would have put them into its JSON.
- Adding headers in one place, after the handler, would have reckoned `Fletch-Time` after the answer was encoded. That errs early, which is the unsafe side. Each handler adds them before it encodes.

## How we know that nothing changed
All 211 tests, fuzzers and benchmarks keep their names and pass, as does the check of their exchanges against `openapi.yaml`. All the package's breakages are still caught.
`BenchmarkRequest` makes no new allocation for a request. It makes one more for its connection, which it now opens as the server does. Its times, on a busy machine, were 4.3 to 4.9 µs
for a read before and 4.6 to 4.8 after; for a call they were 6.2 to 7.2 and 7.3 to 7.9. We have not measured a whole proxy.

## What is left
- A `Connection` has one request at a time, and its `Socket` has one account. Multiplexing ends both.
- The glue that takes a request through the door and counts it for its caller is still in `api` (`entry.go`, `callers.go`), as are the metrics.
- Tests of HTTP used to reach into the door and the throttle. They now use the few methods of `admit/probe.go`.
- A problem's status is an HTTP number, and an admin's command is identified by its method and target.
