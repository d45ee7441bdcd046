# CI in 25 minutes

## The problem
`.ci/run` took 63 minutes on 32 processors, so a day had room for few tries. Nobody had recorded where the time went.
It also linted only Go, and never ran `make promises`. And a quarter of all commits touched each of three lists, on which merges collided.

## What things cost
These are single runs at 1261a67a and shortly after, on a machine that others kept at a load of 50 to 110. So they err high.

Pure computation, in seconds of a processor:

| | |
|---|---|
| 1,500 fixed seeds, scaled up from 150 | 3,000 |
| tests of the stories, the simulator and the core | 1,030, 790 and 430 |
| Spin | 390 |
| the linter with a cold cache, and building it | 560 and 150 |
| cold builds: the product and the lab, etcd, all tests | 330, 80 and 350 |

Tests of real processes, in seconds on the clock. Two or three of these shared four processors at a time:

| Stage | Clock | Processor |
|---|---|---|
| `root` | 474 | 785 |
| `slow`, of which one test of the interpreter is 368 | 1,386 | 772 |
| `quiet` | 618 | 338 |
| `test/e2e` | 386 | 338 |
| the upgrade to a made-up release, and the two tests of slips in its recipe | 270 and 242 | 765 |
| the race detector on the shell, with a cold cache | 438 | |
| `check-release`, `clients`, the lab's tests, the other packages' | 228, 194, 189, 174 | |
| `audit`, `old-clients`, `monitoring`, `rotation` | 115, 75, 54, 30 | |

So the real tests mostly wait: most keep less than one processor busy. And the computation is only four minutes of the whole machine.

## The options
| Option | Minutes, computed | |
|---|---|---|
| Only move mutations, fuzzing, fresh seeds and the slow race runs out | over 35 | `slow` and then `quiet` alone take 33 |
| Give real clusters fewer processors, so that more lanes fit | not computed | A starved proxy looks like a faulty one, and a test would change its meaning. Not done |
| Give computation eight processors of its own | over 25 | That leaves 24 for lanes that need 30 |
| Run computation as a phase of its own | about 26 | |
| **Halve `slow` and `quiet`, and give computation the time that is left over** | **about 23** | |

**Time that is left over.** The simulator, Spin and the linter run under `SCHED_IDLE` on all processors. The kernel takes a processor from them as soon as a proxy wants it,
so every lane keeps as many as it had: eight for `root`, six for `slow` and for `test/e2e`, four for upgrades and clients. They still share caches and memory with the proxies.
Only what no clock judges may run so. The test of the interpreter's prices measures time, and has processors of its own.

**Halves.** Each half of `slow` has six processors. The halves of `quiet` run side by side after all else, each with the whole machine, and together keep about one processor busy.
A half is every second test, so a new test needs no list.

| Phase | Minutes, computed |
|---|---|
| install, generate and build, cold | 2, and 2 more on a new machine |
| six lanes and the computation; the longest lane decides | 13 to 15 |
| `quiet` | 6 |

With the tests that format 2 added, `slow-1`, `slow-2` and `test-e2e` took 447, 536 and 566 s, all three on the same four processors. The halves of `quiet` took 269 and 346 s, and passed side by side on four.

## The first whole runs
The first, at 80e0b31a in a fresh clone with warm caches, took 1,429 s on a machine that other work kept at a load of about 80. Its lanes ended after 922 s, and the simulator and Spin, which get only what is left over, after 1,082 s.
The halves of `quiet` took 269 and 347 s. Each run ends with a table of its stages.

Two runs found seven failures that no author had seen:

| Test | Cause |
|---|---|
| Two of a revoked admin's token | A revocation now stays unconfirmed while a shelf is stranded |
| `TestAWatchGoesOnAtTheNextProxy` | A fault of the client: a heartbeat that came just as its lease ended made a key live for an instant |
| Python's test of an ID's date | An earlier test had taught the process a cluster's time |
| `TestAFollowUpThatKillsOrHangsItsHolderEndsAsFailed` | A race in the test, which also failed 3 of 32 runs at 1261a67a |
| `TestMostProxiesWithAnOldAtlasRefuseNoGoodTokenAndRollNothingBack`, `TestARecoveryThatIsReviewedRevivesNothingUntilItIsApproved` | [Their set-ups](changed-tests.md) |

A whole run of the 877 breakages, at 1d8417b0, left three alive. New rules had hidden them from their tests, and each is caught again.

## Nothing is left out
Parts invite orphans. `TestCIRunsEveryTest` asks `make --dry-run` for each stage's `go test`, and matches every test function of every module against their packages, tags and patterns.
`TestCIRunsEveryTargetThatChecksSomething` does the same for the Makefile. They failed as they should for a dropped half, a dropped stage, a new tag, a new module and a new target.

They do not see programs that are run by hand, such as `test/operators/frozen_holder.py`, which needs CRIU.

## What went wrong on the way
- We expected `slow` to be all clusters. A quarter of it was one test on one thread, which now runs beside the rest.
- The first schedule fetched modules while `make generated` rewrote the files that name them. A rehearsal with stand-in stages showed the two side by side.
- Two tests of floods failed while they shared four processors with `root` and `slow`: their neighbour's p99 was 469 and 156 ms, against 116 allowed. So `quiet` cannot overlap the lanes.
- Debian 12's Node is too old for the client and for its linter. `.ci/install` was tried on a minimal Debian 12, where it took about two minutes and started no server.

## What it costs
- A fault that only a mutation, a fresh seed, a fuzzer or the race detector outside the shell and the client would show is found after it has landed.
- With fewer than 16 processors the stages run in turn. On two, that is about three hours.

## The lists
Of 419 commits, 116 touched the list of bugs and 102 that of breakages. The breakages now have a file for each package that they edit.
The lists of bugs and of rules are printed on demand, by `make bugs` and `make rules`. We did not let git keep both sides of the breakages, since two of them often end in the same line, which a merge would then share.
