# Memory: one budget, and a refusal that is committed

## The problem
Nothing bounded a proxy's memory. A txn that writes one small object and gets 15 large ones keeps 4 MiB in its receipt, so 64 requests
of 450 bytes took 15 proxies to 19 GiB. Readers that never read took one proxy to 2.9 GiB. Stored objects had no limit at all.

Limits on each of these would not add up to anything that an operator could size a machine by. So there is one number, `--memory`,
which [package memorybudget](../internal/shell/memorybudget/budget.go) divides. [The operator's view](../docs/operations.md#memory) has the shares.

## Who is refused
One threshold would refuse everybody at once, and the client that filled the memory would have stopped all the others. So the
thresholds are graded by what a write *adds*: large growth goes at 70%, new objects at 85%, and all but deletes at 100%. Replacing a
large value with another adds nothing, and is let in. A client that fills memory with large values or receipts thus stops itself with
30% still free.

This goes by size and not by client. One that floods the cluster with small objects gets to 85%, where the others' new objects
are refused too, and one that floods it with small writes can get to 100% on receipts alone. Only a quota for each token would
tell those from ordinary load, and every object and receipt would have to name its owner. We have not built that.

The core counts bytes itself, and does not ask the runtime: the count is deterministic, has no garbage in it, and falls the moment
that something is deleted. A follower must store whatever commits, so each Raft message carries its sender's pressure, and the
leader goes by the highest.

## How a holder can refuse
"Refused" promises that the attempt will never take effect. But only the holder knows what a write adds, and by then the origin or
the network may have made copies of it.

| Option | Why not |
|---|---|
| the origin refuses, by the size of the request | the worst requests are tiny |
| the holder says no, and the origin believes that if it sent only one copy | the network and couriers make copies too |
| the holder stays silent until there is room | a 504 after ten seconds is no clear refusal |
| a final `rejected`, as for a failed condition | a shopper's retry could never succeed, and the client would take it for "sold out" |
| a list of refused attempts on the object | it needs its own bound, expiry and way to travel, which receipts have already |
| keep only versions in a receipt, and not values | a retry must get its first outcome, and the values may have changed since |

We store the refusal as an ordinary receipt, under an ID made from the operation's and the attempt's. A copy finds it, wherever the
object has gone; a retry is another attempt, and does not. Every write now looks for two IDs among its first key's receipts.

A refusal so takes memory itself: for a new name, as much as the small object that was refused. An origin that has seen one
therefore reads before it sends another write of about that size, and refuses it alone if it plainly does not fit. Our first
version had every large write look first under pressure, which would have cost a bystander's remote writes a round trip.

## Why a limit is not enough
Pressure takes up to a heartbeat and a round trip to reach a leader, and one round can run 64 txns of 4 MiB. So a holder also
[throttles](../internal/core/budget/throttle.go) large operations by the bytes that they move. With a single throttle, one 4 MiB
receipt closes it for half a second, and a neighbour's 32 KiB object waits behind that. It has three classes of size instead.

The attacks of `fletch-lab attack` then showed three things that we had not expected. Each run had 15 proxies on eight cores and one
disk, a budget of 512 MiB and 15 s of attack, while the machine had other work. The neighbour's local p99 is 96 ms without any attack.

| Attack | What happened | Cause and cure | Afterwards |
|---|---|---|---|
| `large-receipts` | 700 MiB of RSS for 150 MiB of data; p99 199 ms | checkpoints and the archive made whole copies. Both now go in pieces, and the rate of large writes was halved | 432 MiB; 100 ms |
| `large-results` | p99 425 ms, and 560 ms at half the rate | every holder wrote at its full rate, and syncs took up to 500 ms. No fixed rate suits every disk, so it now falls as syncs slow down | 106 ms |
| `large-overwrites` | p99 333 ms, and one 504 | writing the same value again costs no log, so nothing was throttled, and one holder read 340 MB a second. The request's bytes now count, and [origins take turns](../internal/shell/api/admit/window.go) | 114 ms |

The price is paid by honest bulk loads: a holder takes about 8 MiB of large values a second, and far less on a slow disk.

## What it comes to
One run each, on the same cluster and budget, with no election and no failed operation of the neighbour in any. "Before" is the
commit before the budget, attacked for only 5 s so as not to fill the machine. "After" is 20 s, and 40 and 75 s for the last two.

| Attack | Before: local p99, ms | RSS, MiB | After: local p99, ms | remote p99, ms | RSS, MiB |
|---|---|---|---|---|---|
| none | 96 to 100 | | 96 to 99 | 169 to 172 | |
| `large-receipts` | not run | | 102 | 187 | 409 |
| `large-results` | 618 | 867 | 108 | 189 | 268 |
| `large-reads` | not run | | 98 | 172 | 157 |
| `large-overwrites` | not run | | 101 | 179 | 199 |
| `unread-answers` | 339 | 4,030 | 102 | 179 | 341 |
| `fill-large` | 198 | 1,656 | 96 | 169 | 304 |
| `fill-small` | not run | | 99 | 176 | 370 |
| `fill-tiny` | not run | | 100 | 175 | 401 |

The neighbour only reads and replaces objects. Under the last two attacks its new objects would have been refused.

In `test/costs` an operation has the same allocations and messages as before, and 3 more bytes on the wire. The timings on a shared
machine varied by more than any difference, so we went by a profile, in which the counting and the second look for a receipt took under 2%.

## On rented machines
Virtual machines of eight cores showed three more things ([reports](runs/reports/attacks/README.md)). The trials below ran for 10 s.

**Huge pages were made at the worst moment.** `large-overwrites` was slow only in its first second, while every proxy's heap grew. A third of the
proxies' CPU then went to `MADV_COLLAPSE`, which copies each page of 2 MiB, on machines where fresh memory costs 1.4 s a GiB. Pages are now enlarged
one at a time, with a rest of 20 times as long as each took. The local p99 went from 325 and 230 ms to between 102 and 113 in five runs. Giving the attacker
[its own process](floods.md#on-rented-machines), and changing nothing else, came to 142 and still failed on remote operations. We kept huge pages, since they save
a quarter of the core's CPU ([core-costs.md](core-costs.md)). The price is that a grown heap gets them some seconds later.

**`many-names` took 580 MiB** with nothing stored. The live heap was only 108 MB, and 84 of those were indexes of names: the JSON decoder keeps
one of ten times the body's size, and each waiting request had a decoder. The rest was garbage, made at 900 MB a second. The goroutine that starts
collections was the one that enlarged pages, so it was busy, and Go's own backstop is four times as far off. A decoder is now held only while it parses, and
collections wait for nothing. The backstop and Go's limit both follow the budget, so 580 MiB of 1,024 did not mean that 512 would be passed. With a budget of 512 it now takes 283.

**`large-results` was close to its limit**, and over it in the trials: the remote p99 was 281 to 284 ms in three. Nearly all the slow operations were writes, in waves. The
throttle forgot a slow sync after a dozen prompt ones, but the disk gets most of a write's work later, in flushes and checkpoints. It now speeds up by one step in 250 ms, which
gave 211 and 220 ms. So one very slow sync slows bulk writes for up to four seconds. Halving the rate instead would have cost every disk, however fast.

| Attack, one run of 20 s | 1c7f7c2: local p99, ms | remote | RSS, MiB | ead6d72: local | remote | RSS |
|---|---|---|---|---|---|---|
| none | 97 to 106 | 170 to 181 | | 97 to 122 | 170 to 235 | |
| `large-overwrites` | 220 | 315 | 206 | 105 | 183 | 189 |
| `large-results` | 145 | 259 | 583 | 124 | 201 | 421 |
| `large-receipts` | 103 | 199 | 286 | 106 | 238 | 250 |
| `many-names` | 99 | 176 | 579 | 107 | 186 | 246 |
| `fill-small` | did not start | | | 115 | 203 | 743 |

The budget was 1,024 MiB. `large-receipts` got worse, and is now the closest to the limit, with 67 ms added of the 100 allowed. We have not found out whether that is chance.

## Snapshots
A snapshot was one message, so the 31 bits of a frame's length were the largest shelf. A wider length would have cured only that. The
sender still had the encoding beside the state, the receiver had it twice, its core stopped to decode it, and every other group's
log waited while it was written. None of that fits in a budget, or lets a neighbour go on.

So a snapshot is now a stream of pieces of about 256 KiB. The receiving link decodes it into a state and saves it to a file as it
arrives, and the core is handed both. If Raft turns out not to want it, the file is deleted a minute later. Sending chunks through
the core as messages would have let the simulator see them, but needs its own acknowledgements and resumption, which TCP has.

A shelf of 2,200 MiB was rebuilt on three proxies in turn, in 9 to 10 s each, and each then had 2,250 MiB of RSS.

Freezing a state still copies its maps on the core's thread, so a shelf of millions of small objects pauses for that.
