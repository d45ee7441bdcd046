# Bug 177: nothing bounded the bytes that operations borrow

Known issue: Many transactions at once, each on many large objects of different shelves, can fill the proxies where they gather, even with a token that may only read. Those proxies then refuse writes for some seconds, and can go beyond `--memory`.

State: open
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

**What is open.** The bound is each giver's, so many givers can still fill one taker before they hear that it is full: `TestManyGiversDoNotFillOneTaker`.
With 12 proxies, 3 replicas and `pull`, the peak fell from 673 to 514 MiB, and four proxies refused writes for some seconds. Values of up to 4 KiB have no bound.
A cure needs the taker to limit what it asks for, and so to know the sizes of objects that it lacks.
