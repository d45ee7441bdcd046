# Revocations in the log

## The problem
[Bug 103](bugs/bug-103-frozen-proxy-honours-a-token.md): a proxy that was frozen with both its clocks took a revoked token for up to 2 s after its thaw. Its entry proves that every request must hear from somebody whom every revocation waits for.

## Options
- *Every request asks the atlas's quorum, or most proxies.* Then no object is near its users.
- *Every request asks two neighbours.* Built and dropped earlier: it cost 0.7 to 20 ms, and only narrowed the bug.
- *The date of [dated requests](dated-requests.md).* Whoever has a stolen token writes any date.
- *Chosen: the revocation waits for every shelf.* A request already hears from its shelf's quorum, so it pays nothing. A shelf logs the atlas's version, and runs nothing that an earlier atlas let in.

## What we changed of the prototype
- **The version comes from the API, which judged the token.** The prototype took the core's at the time of the request. After a thaw the new atlas can arrive between the two, and the revoked token then passes.
- **It is the atlas's version, and not that of its last revocation.** A recovery of the atlas can lose an unconfirmed revocation that a shelf has logged. That shelf would then have refused everything until the next one.
- **Shelves wait half a second before they log it.** A shelf cannot tell whose token a request had, so it turns back all that were let in too early. Without the wait, each revocation failed some requests of other callers
  (`TestARevocationTurnsBackNoRequestOfAProxyThatKeepsUp`). With it, none of that test's 400 fail. We weighed having the holder judge the token again, but it has only 32 bits of its hash, and no JWT.
- **A new leader logs it at once,** since nobody has waited for a shelf that was created later.
- **A replayed receipt waits for the quorum.** It never had to, since a receipt stays true. But a thawed holder that is its own origin would have shown one without hearing from anybody.
- **A shelf that is being recovered counts as unreached.** It logs nothing more, and may serve until its permit ends.

Requests that need no shelf wait for [a proof](dated-requests.md#the-proof-for-a-request-without-a-date), and have their token judged again. We first left commands out, since the atlas's leader judges their token. A tester's revoked token then learned the names and versions of modules from their refusals.

On real processes `fletch token revoke` at first named nothing. The client retried the 504 until its deadline, and showed the last attempt, which had no time to learn anything. It now stops at an answer with `unreached_shelves`.

## The status and the metrics
A proxy that is cut off can prove nothing. It could refuse its status too, and the promise would have no exception. But that is the proxy which an operator most needs to ask, and its status has no object and no secret.
So it waits half a second for a proof, and then answers by the atlas that it has. The API's confirmation of a revocation names the proxies that are silent.

## Why the exceptions stay
Each has two runs that the proxies concerned cannot tell apart.

| Exception | One run | The other | So ending it would cost |
|---|---|---|---|
| A cut-off proxy shows its status | The token is good, and an operator asks what is wrong | The others have revoked it during the cut | every diagnosis of a cut-off proxy, or every confirmation while one proxy is silent |
| A thawed shelf believes a false date | Nothing is frozen, the date is true, and far messages are slow | Its majority was frozen at that date, and the caller has chosen it | a round trip to the farthest voter for every read |
| No confirmation while a shelf is stranded | Its voters are dead | They are frozen, and will serve the token when they thaw | a confirmation that is false in the second run |

## What it costs
In the simulator, on 5 regions of 3:
- A revocation is confirmed after 1.1 s, where adding a token takes 1.0 s. Each shelf commits one entry for it, and also whenever an issuer's keys change.
- A replayed receipt takes 20 ms in Osaka, and took under 1.
- A listing, the opening of a watch and an admin's request take 20 to 154 ms more: the round trip to the farthest voter of the proxy's shelf.
- A request that is held up for over half a second while any token is revoked gets 503, or 504 if it is a retry, and is sent again.
- There is no confirmation while a shelf is stranded. A script that revokes a token during an outage now fails, though the token is refused.
