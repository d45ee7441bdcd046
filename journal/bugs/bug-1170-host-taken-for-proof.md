# Bug 1170: behind a resender that hides itself, a write that has run is called refused

State: fixed, to a bound

Found by: a review of what earlier fixes had left

**How it shows.** nginx sets `Host` to the proxy's own address, and sends a write again after its first answer is lost. curl gets the second copy's 503 as `refused`. [Bug 350](bug-350-resent-write-called-refused.md) left three cases:

- Plain HTTP with an ID, or a client of 1261a67a, behind a resender that rewrites `Host`. This is mended for 503 and 429. It remains if a token, a rule or a procedure goes between the two copies.
- A write without an ID, behind the same. It can also run twice.
- Any client, behind a resender that has the proxy's own advertised name and port, and adds no header.

**Cause.** The proxy takes its own address in `Host` for proof that nothing is in between. It says so in `sure_for`, which only Fletch's newer clients check. A straight request and a second copy are the same bytes to it.

**Fix, in part.** For a write with an ID, a 503 or a 429 is `unknown`, unless its sender checks `sure_for` or has sent `Fletch-No-Resend`. [Wider doubts](../doubting-every-refusal.md) were tried, and failed.

**Two runs that look the same.** Proxy B is cut off in both.

| | Straight | Resent |
|---|---|---|
| The client | sends a write to B's address | the same |
| On the way | nothing | a server sends it to A, where it runs. It loses the answer, and sends the same bytes to B |
| B | gets those bytes, and has heard nothing from A | the same |
| The client | gets B's answer | the same |

`refused` is true of the first run and false of the second, and neither B nor the client can tell which it is in. Asking A does not help, since B cannot reach it, and the client may know only one address.
That covers a write without an ID. For a 401, let the token be revoked after the write has run at A, and B be cut off once it has heard of that.
Never to say `refused` over plain HTTP would be right in both runs, but would abolish an outcome that the API promises. So this is [a bound](../../docs/guarantees.md#servers-that-hide-themselves).

**A wrong guess.** We had thought that the same two runs defeat any client. But a client can make the second run impossible, by bytes that A will not run.

**Fix for Fletch's clients.** Each attempt of a write has `Fletch-Attempt`, with the address that was dialled and a random word. A proxy runs none that names another's `--advertise-url`.
The named one [notes each attempt](../../internal/shell/api/attempts/attempts.go) for a minute, runs only the first copy, and says `refused` only to that.

| Question | Chosen | What lost |
|---|---|---|
| The first copy came before a restart, or was forgotten | The refusal says how far back the notes go, and the client compares that with the age of its attempt | A date in the attempt, compared with the proxy's start. One fast clock would have made a wrong answer |
| The notes are full, at 900,000 in a minute | Further attempts run unnoted, their refusals are `unknown`, and the notes then count only from that moment | To drop the oldest. A late copy of a refused attempt could then run |
| The client dialled `localhost` or an IP address that is not advertised | `unknown`, since other proxies cannot know whose that is | To believe `Host` there, as before. A pair of sidecars on one port would defeat that |
| A balancer shows itself, or several proxies advertise one URL | Nothing is bound, and any proxy runs it | To bind those too. It would break balancers that were right |
| The address was a removed proxy's | Nothing is bound | To bar it for good. Its name could then never be pointed at another proxy |

**Tests.** `TestAWriteThatAHiddenServerSendsTwiceIsNeverCalledRefused` has the Go client, and pins the bound. `TestAnAttemptRunsOnlyAsTheFirstCopyAtItsOwnProxy`, `TestAFullLedgerForgetsNothingAndProvesNothingMore`,
and `TestARefusalIsBelievedOnlyIfItsProxyRemembersTheWholeAttempt` with its like in the other two clients. For the first fix, `TestAWriteWithAnIDIsToldRefusedOnlyIfItsSenderCanRuleOutCopies`.

**Cost.** A write takes about 0.6 µs more with full notes (`BenchmarkClaim`), which then hold about 40 MB. Plain HTTP and the clients of 1261a67a get `unknown` for a 503 or a 429 of a write with an ID, even when it came straight.
