# Keepers: the authority's key on a few proxies, and rotating it

## The problem
[The first design](trust.md) put the certificate authority's key in the atlas, so that each proxy could sign its own certificates. That put it on 400 edge disks,
in every old version in their logs, and in the answer to every join. Any one discarded disk could pose as the whole cluster to clients for ever, since the authority could not be replaced.

What made a cure cheap is that links never relied on the authority. They go by keys that the atlas pins. Only clients, joiners, and a proxy that knows none of today's members need it.

## Where the key is
We weighed these, and built only the last.

| Option | Why not |
|---|---|
| A root kept offline, and an intermediate in the atlas | Every disk still has a key that clients obey. They check no revocation lists, so a theft needs a new root all the same |
| Only with the operator | No join or renewal without her. A proxy that is replaced at night cannot serve |
| In the atlas, encrypted to a few proxies' keys | Atomic, and needs no transfer. But a former keeper can open any old atlas with its own key, and its log has many. Nothing is ever taken back |
| Split, so that several keepers must sign together | No keeper's disk would be enough. But it needs threshold ECDSA, which Go's library lacks, and a quorum for each certificate |
| **In a file on a few proxies, which the atlas lists** | Chosen |

The first design refused this because "joining and renewal need those few, and the key spreads anyway as they are replaced". Each now has an answer.

- **Joining needs no keeper.** A proxy signs its own certificate for links. It needs the authority's only to serve clients and to admit others.
- **Renewal has 20 days of slack,** and certificates are on disk, so a restart needs no keeper either.
- **The key spreads only with a record.** A proxy is listed before it gets the key, and until it says that it has erased it. One that dies stays listed until the next rotation.

There is one keeper in each of five regions. Three would expose less, but a lost key makes the operator reach every client within 20 days, so we gave it the margin that objects have.
The atlas's voters were the obvious choice, but they move for reasons of their own, and an operator could not keep the key off a badly guarded machine.

Certificates are not in the atlas either. At about 500 bytes for each of 400 proxies they would add 200 KB to a value that every proxy saves whole at each change. A proxy asks a keeper over a connection of its own, which no relay sees.

### Two ways to lose the key by erasing it
Both were found on paper, and each has a breakage.

- If a keeper erased the key on seeing that the others have it, two could do so at once, each going by another version of the atlas. So only the controller dismisses a keeper, and never takes that back.
- A proxy can restart with an atlas from before it became a keeper. So the file names the version on whose word the key was fetched, and no older one erases it.

## Rotating
| Option | Why not |
|---|---|
| One step, with the old authority signing the new | Clients need not change at once, but must some day, and nothing shows who has not. It needs the old key, so a lost key would need a second mechanism |
| Steps on a timer | The cluster cannot know when the last client has the file |
| **Two commands, and clients get both authorities in between** | Chosen. An old, a lost and a stolen key take the same steps |

Proxies fetch a certificate from the next authority as soon as it exists, so finishing only changes which one they show. One that has missed it all shows
the old one until it has the new, and clients with both accept either. So `finish` need not wait for any proxy but the keepers.

The keepers make the next key themselves, each its own, and the first to report wins. Had the proxy that took the command made it, the key would have been on whichever edge disk the load balancer chose.

Closing clients' connections at the end would gain nothing. Those that lead to a thief do not end at a proxy. Only the client can close them, and the Go client does.

We had missed one thing. A proxy that was cut off went on serving its old list of authorities, so a script that refreshes a trust file
could have dropped the new one and brought a stolen one back. A proxy that is not ready now refuses to say.

## What was measured
All on one busy machine, over loopback. None of it says what a rotation does to waits, and none was at 400 proxies.

| Run | Result |
|---|---|
| `TestARotationUnderLoadFailsNoOperation`: 6 proxies and 2 joins. Half the clients shake hands for every request, and any failed connection of theirs fails the test | about 950 checked writes, as many reads and 880 handshakes; none failed. It does fail if proxies show the next authority too early |
| [The audit](../audit/README.md), once: 30 proxies in 10 regions, TLS, no delays, 1,000 operations a second. During the load one rotation was finished, all keepers were changed, and another was begun and cancelled | 97,460 operations, and every promise held. All 53 attempts that got 503 or 504 were among those to which the audit gives at most 0.3 s. Its connections stay open |
| `fletch dev`, once: 120 idle proxies in 40 regions, with delays | the key was on 5 disks. `rotate` took 1.5 s, and all had the next certificate 1.9 s after it began |

## What it costs
- **Anybody can now make a proxy look for a newer atlas,** by claiming an ID that it does not know. A true newcomer may have no certificate yet, or one from an authority that is just as unknown.
  That is at most ten small messages a second to one peer, and the stranger is told nothing.
- **A proxy serves clients with its pinned key,** where it had a fresh one in memory. A stolen disk can therefore pose as that one proxy for up to 30 days. Before, it could pose as all for ever.
- A proxy that has missed a whole rotation and knows no present member cannot return. Its replicas were rebuilt long ago, so it loses nothing by joining empty.

## What remains open
- Members are still trusted. A thief who runs a stolen disk before it is removed can name herself a keeper. Keepers guard against disks that have left the cluster, and make a rotation worth doing. They do not contain a live break-in.
- The key is in the clear, and erasing is only unlinking a file.
- A joiner goes by no dates, so a removed proxy's certificate fools it until the next rotation.
