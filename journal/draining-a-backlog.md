# Draining a backlog

## The problem
A fault of a second could stop a sale for twenty, and a fleet that was offered a little more than its capacity served a third of it. [The last entry](silence-and-overload.md#what-is-still-wrong) lists the symptoms.

We built the proxies and the lab with about fifty throwaway counters, written four times a second: attempts, copies, dials, refusals by reason, waits at each queue, resends, rounds and processor time. All the causes below were read from those timelines.

| Bed | What it is |
|---|---|
| full | 40 real proxies with TLS and their generator, on a quiet machine of 32 cores |
| shared | 15 of them and their generator, on four or six cores, with `brownout`'s faults |
| pinned | six proxies on cores of their own, with `peak`'s mix in steps |

Runs are from the quiet machine, unless they are marked *noisy*. Those shared a machine with much other work, and show a mechanism rather than a size. Every figure is one run.

## What multiplied the work
| Decision | Went by | What that did | Now goes by |
|---|---|---|---|
| When a line grows impatient | its first refusal, or one long wait at the holder | after a failover a request got 0.2 to 0.35 s in line, and then lost a second | refusals that go on for 0.85 s while the line moves |
| A refused client's turn | an eighth of the pace, as measured during the fault | the last reads came back 20 s after the proxies had fallen idle | the whole pace, or half at the door, and at least 500 a second |
| Whether a request is lost | the time since it first left | all that waited at a new leader counted as lost: 4,100 needless resends for a backlog of 2,500 (noisy) | the time since it went to this leader, and whether overdue ones are being answered |
| Which window a request takes | the fullest, by its size | a stuck window looked empty, so requests left through their carts' windows | the room that it really has |
| What goes to a stranded shelf | every attempt, as up to twelve reads that passed no window | 30,000 reads a second reached a leader that was trying to open (noisy) | ten attempts a second, once a read has traced the object there |
| Whether a holder's reads are shared | 4,000 answers a second | a slow holder never got there, and reads took half of its queue (simulated) | that, or a standing queue |
| Who pays for checking a new token | the throttle for strangers' work | after a cold start thousands waited there, for up to 10 s, in front of an idle door | the connection's last operation |
| How many handshakes begin | the cores that the machine has | on shared cores 1,500 a second took most of the time, for as long as the backlog lasted | a tenth of the time that the proxy gets, once it can get no more |

In a rush, a crowd of users is now also refused at once, by a lot for each caller. Before, only a caller with many requests was, and each shopper held a connection until her wait ran out.
And the door no longer hurries the core, or counts a poll's time, until somebody waits.

Gone are a line's outlook, three patiences at the door, two conditions of a window's patience, Karn's rule, and the fixed pause for a stranded shelf.
New are the ration of handshakes, the traced objects, the lot and the two reasons to hold a resend. So we did not end with fewer rules.

### The generator had a collapse of its own
An attempt that stood in the generator's line for a connection counted as the proxy's silence. After a second it got a copy, which joined another line. It could also be interrupted as soon as it had its connection, which closed that.
So a generator that had once been a second late stayed so. At 6,000 operations a second it sent 8,000 copies and dialled 1,500 times, to proxies with a third of their time to spare (noisy).

That wait still counts in the shopper's. But it brings a copy only if the proxy answers nobody, as was already so for a wait for a slot. On the pinned bed below, the old proxies are driven by the mended lab too. The full bed's earlier figures are not.

## Where it stands
"Before" is 4e26e8ba or a little earlier. "After" also has that day's quicker failovers and cheaper operations, so not all of the gain is this entry's. These runs' histories were not checked.

| Bed and workload | Before | After |
|---|---|---|
| full, `brownout`: the sale's p99 for checkouts; for reads; longest wait; answers of 429 | 1.5 to 1.8 s; 1.9 to 5.5 s; 2.7 to 8.9 s; 2,803 to 19,768 | 1.24 s; 1.27 s; 2.4 s; 34 |
| full, `overlapping`: longest wait | 23 s | 15 s, of which the sale's shelf was out for 5 |
| pinned, six cores: served of a cold start at 22,000 a second | 12,500 | all, with a checkout p99 of 316 ms |
| shared, four cores, a sale of 1,500: answered; checkout p99 | 76% | all; 1.5 and 1.3 s in two runs (noisy) |

The first three rows are from before the ration and the last change to turns. Two more runs of that code missed their goals:

- In 28 s of `rough-day` around its last fault, the backlog drained at up to 46,000 a second, where 17,000 are usual. The sale's checkouts had a p99 of 16 s, and 1.8% of all operations were asked back too late. Turns now reach no further than the refusals have lasted.
- On the pinned bed, 30,000 a second were served in full. Of 45,000, only 4,000 to 16,000 were. With the ration, a smaller bed that takes 18,000 served 7,000 to 12,000 of 30,000 (noisy).

**A host that withholds time still brings a collapse.** The only full-size runs of the final code met one, on which a build took twice as long, and each run's processors waited 180 to 810 s in all.
`brownout` then had a p99 of 0.9 s before its first fault, and left 21% of the faults' phase unanswered. The cold start on the pinned bed answered 37%, and the shared bed 16 to 36%. The part of `rough-day` answered 99.9%, with a p99 of 28 s.
Only a surge on two cores ran beside the old code there: 916 answers a second against 270, both of 21,000. The final code has no quiet run at full size.

## What each change gained
We measured only some apart.

| Change | Bed | Without | With |
|---|---|---|---|
| turns, patience, resends and tokens together | shared, six cores, one pause (noisy) | checkout p99 2.4 s, 9,846 retries | 1.7 s, 4,960 |
| a window that opens at the news of a leader, and not at its first answer | simulated `brownout`, 15 proxies, three seeds | checkout p99 1.6, 2.3 and 2.3 s | 1.6, 1.9 and 2.2 s |
| the ration of handshakes, with the lot and the bound on turns | shared, four cores (noisy, and less so in the second) | 85% answered | all |
| all of the first six rows | simulated, the opening of a sale that fills its holder | longest read 9.5 s | 2.3 s |

The code before all changes had 1.6, 1.6 and 2.8 s in those three seeds. There the length of each failover decides nearly all, since the simulator has no connections and no shared cores.

## What failed, and our wrong guesses
- **That windows close for a delay that is not the holder's.** They were too wide, and leaked: 2,000 requests a second left for a holder that served 300 (noisy).
- **That borrowed threads starve the holder.** With two threads for each proxy, the shared bed was worse: 15 s against 5 (noisy).
- **Refusing at once for a silent holder, while the origin is strained,** to save connections. The shared bed answered 70% of its operations, with it and without. With slower turns as well, it answered 58%. Neither was kept.
- **Everything but the ration.** With all the other changes, the shared bed on four cores answered 70%, and the old code 76%. Quicker turns alone make a collapse deeper.
- **Pacing handshakes by the proxy's delay.** It worked, but a dial took 2 to 5 s, and a proxy that merely rests between rounds has such a delay too.
- **Keeping a window shut until a new leader has answered.** That leader works off a whole window before its first answers have committed, and then idles.
- **Turns at the whole pace at the door.** Those who returned filled the proxy by themselves, so all who came for the first time were too many, and a backlog drained by only 1,000 a second (noisy).
- **A larger least quota at the door,** 16 for 4. On a slow simulated proxy, checkouts took 483 ms against 394. Four times as many refusals in a poll gained in one noisy pair, and not in two others.
- **That `rough-day` had become slower by overload.** Since [bug 395](bugs/bug-395-a-witness-that-joined-after-the-copies.md), nothing is elected for 5 s after all proxies have restarted. So killing them for 3 s is an outage of 10 s.

## What is left
- **Goodput can still collapse, far past the capacity of the processors.** Copies, their handshakes and refusals then take nearly all the time. Nothing bounds their sum, and on shared cores the holder gets no more than any proxy that only refuses.
- **A backlog is not served in order of age.** One who returns takes her chance beside those who have just come, so the longest wait is the outage and the whole drain. A window [now remembers](oldest-first.md) whom it has refused.
- **A refusal costs about a third of an operation,** mostly in system calls and TLS, and more if its token is new. That bounds what a fleet can serve past its capacity.
- **Turns are fixed when they are given.** After a surge the last reads come back at half the pace of the surge, to idle proxies.
- **Attempts that nobody waits for** go on for their whole timeout, since the client keeps their connections open. Each change of leader sends them again.
