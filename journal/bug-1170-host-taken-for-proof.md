# Bug 1170: behind a resender that hides itself, a write that has run is called refused

State: open

Found by: a review of what earlier fixes had left

**How it shows.** nginx sets `Host` to the proxy's own address, and sends a write again after its first answer is lost. curl gets the second copy's 503 as `refused`. [Bug 350](bug-350-resent-write-called-refused.md) left three cases:

- Plain HTTP with an ID, or a client of 1261a67a, behind a resender that rewrites `Host`. This is mended for 503 and 429. It remains if a token, a rule or a procedure goes between the two copies.
- A write without an ID, behind the same. It can also run twice.
- Any client, behind a resender that has the proxy's own advertised name and port, and adds no header.

**Cause.** The proxy takes its own address in `Host` for proof that nothing is in between. It says so in `sure_for`, which only Fletch's newer clients check. A straight request and a second copy are the same bytes to it.

**Fix, in part.** For a write with an ID, a 503 or a 429 is `unknown`, unless its sender checks `sure_for` or has sent `Fletch-No-Resend`. [Wider doubts](doubting-every-refusal.md) were tried, and failed.

**Two runs that look the same.** Proxy B is cut off in both.

| | Straight | Resent |
|---|---|---|
| The client | sends a write to B's address | the same |
| On the way | nothing | a server sends it to A, where it runs. It loses the answer, and sends the same bytes to B |
| B | gets those bytes, and has heard nothing from A | the same |
| The client | gets B's answer | the same |

`refused` is true of the first run and false of the second, and neither B nor the client can tell which it is in. Asking A does not help, since B cannot reach it, and the client may know only one address.
That covers a write without an ID, and any client behind a server at the proxy's own address. For a 401, let the token be revoked after the write has run at A, and B be cut off once it has heard of that.

So no design says `refused` to every straight request and never to a resent one. One that never says it, unless for a request's form or after `Fletch-No-Resend`, would be right in both runs.
It would take `refused` from all programs that follow the manual of 4fe11fcb, and from the clients of 1261a67a. The bug stays open because that choice exists.

**Tests.** `TestAWriteWithAnIDIsToldRefusedOnlyIfItsSenderCanRuleOutCopies`, and "curl with an ID" through real nginx in `TestAWriteThatABalancerSendsTwiceIsNeverCalledRefused`.
`TestAWriteThatAHiddenServerSendsTwiceIsNeverCalledRefused` is expected to fail in the other two cases.

**Cost.** Plain HTTP and the clients of 1261a67a get `unknown` for those two statuses even when they came straight.
