# Bug 177: nothing bounded the bytes that operations borrow

State: fixed

Found by: a tester of the fixes of the core

**How it showed.** Six proxies with `--memory 512MiB` had 336 objects of 250 kB. At one of them, 48 clients of a read token checked the versions of 16 objects in each transaction.
All proxies refused writes of one byte, and one grew to 752 MiB.

**Cause.** The fix of [bug 40](bug-40-moves-onto-a-full-shelf.md) limits only the moves that follow users. An operation was charged for its request and answer, and not for the 4 MB that it moved through outboxes and logs.

**Fix.** A shelf gives values of over 4 KiB to operations at an 80th of its proxy's share a second, at least 2 MiB, and may save up two seconds of that. The oldest operation that was turned away goes next. A loan goes home at once.
The same case now peaks at 471 MiB, and no write is refused.

**Test.** `TestLargeObjectsMoveForOperationsAtABoundedRate`.

**Cost.** Operations that move large objects faster than that wait, and are refused or time out if it goes on. In the case above about four a second succeed. In the wider case below hardly any do, once their queue is longer than their patience.
One caller's flood also delays the others' moves of large objects. The effect on the workloads was not measured.

**What failed.** Four times the rate left 617 MiB, and writes were still refused.
We also let the taker treat large parcels as lost if they came faster than an eighth of its spare memory a second. The story's first 2 s then passed, but only those.
All 224 objects had left their givers, and arrived in no useful order. So in 10 s no operation finished, and the taker still came to 105%.

## Many givers and one taker
That bound was each giver's, so many givers could still fill one taker before they heard that it was full.

**Fix.** From cluster version 3, a taker asks for large objects at that same rate, oldest operation first. It does not know their sizes, so the holder tells it: it drops the want, and answers with the size.
Each giver may also send a taker its part of one further rate unannounced, so that a few moves take no further round trip. Objects that a request takes along count toward that.
A holder that kept the want until the taker had room would let a taker that has gone hold up all others.

**Test.** `TestManyGiversDoNotFillOneTaker`. The fullest proxy reaches about 72% of its share, and 12 of the 16 operations finish within their 10 s, at an even pace.

Twelve real proxies with 3 replicas and `--memory 512MiB` had 720 objects of 250 kB. For 30 s, 48 clients at one proxy checked 16 of those in each transaction. These are single runs:

| | Largest process | Fullest share | Small writes refused | Transactions that succeeded |
|---|---|---|---|---|
| `pull`, before | 559 MiB | 87% | 1 of 1,102 | 44 |
| `pull`, after | 422 MiB | 76% | none | 25 |
| `adaptive`, before | 499 MiB | 80% | none | 103 |
| `adaptive`, after | 399 MiB | 57% | none | 20 |

**Cost.** As the last column shows, a shelf gathers large objects more slowly. Beyond its giver's part, each takes a round trip more. The larger the cluster, the smaller that part. There are two new fields in messages.

**What has no such bound.** Values of up to 4 KiB, and the objects that only join a train under `pull`. With values of 4,000 bytes, 200 clients ran 1,080 such transactions a second: no process passed 304 MiB, and no write was refused. Trains of large objects were not tried.
