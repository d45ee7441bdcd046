# CI in 15 minutes

## The problem
Three changes of four were refused by `.ci/run`, the gate, which took 28 minutes. One was for formatting, which takes a second to check, one for a race in a test's set-up ([bug 1750](bugs/bug-1750-a-staged-loss-did-not-always-happen.md)), and one for a timed verdict.
And `make test` took 20 minutes on two cores, where the README promises ten.

## What we do
- **Quick checks come first.** `make check` takes 12 s on four cores with a warm cache, and ends the gate if it fails.
- **The gate counts, and the deep run measures.** [The timed tests have twins](counted-twins.md). That removed six minutes in which the machine was nearly idle.
- **Each end-to-end test has its own process,** the longest first, one for each processor.
- **Everything is compiled once,** on the whole machine, while Debian's packages are installed.
- **Little runs twice.** After `make test`, only the packages that it shortens run again, and `go vet` runs only within the linter. The shell's tests run with and without the race detector.

## The first whole run
It ran at 8e88076e with a warm cache, beside other work that kept the load above 100, on a host that took up to 37% of the time. Three stages failed.

| Seconds | On the clock | Processor |
|---|---|---|
| `check`, building and compiling | 115 | 1,932 |
| `race-shell`, of which the log's tests are 424 | 482 | 884 |
| `test-e2e`: 231 tests, which take 3,969 s together | 438 | 1,823 |
| `root-operators` | 370 | 836 |
| each upgrade | 306 to 317 | 340 |
| `clients`, `race-client`, `test-rest`, `test`, `check-release` | 251, 235, 176, 162, 143 | 1,294 |
| `audit`, each release's clients, `rotation`, `root-network`, `monitoring` | 98, up to 87, 47, 39, 28 | 519 |
| in spare time: the simulated tests, the fixed seeds | 1,346 and 1,205 | 6,216 and 5,675 |
| in spare time: Spin, the linter, `slow-rest` | 624, 547, 1,079 | 720, 606, 501 |

The lanes ended after 759 s, but the run only after 1,461 s, since the other work left little spare time. In all it used 22,000 s of processor time, so an idle machine needs at least 12.4 minutes.
**Computation is now the limit,** and each further 1,900 s of seeds costs a minute. We have since evened the lanes out, to about 11.5 minutes by these times, given `slow-rest` a processor, and run the simulated tests with `GOGC=400`, whose gain one short trial did not show clearly.

## On an idle machine
| Commit | Build cache | Seconds | |
|---|---|---|---|
| 29ccf327 | cold, and a little other work ran | 892 | one test failed, which now runs alone |
| c95b33be | warm for the libraries and tools | 773 | passed |

The simulated tests and the fixed seeds end last, about 100 s after the lanes.

## The end-to-end tests
Most slow tests are not parallel, so each half ran one cluster at a time on six processors. On four shared cores the halves took 516 and 991 s, and the untagged tests 662 s. Together they used 1,900 s of processor time.

| Option | |
|---|---|
| More fixed parts | The halves differed twofold by luck. One test takes 285 s, since it waits for 1,100 changes of the atlas |
| Mark them all as parallel | The order of parallel tests is arbitrary, so that test might start last. A crash or a hang also loses the others' results |
| `gotestsum` | It records times, but does not order or split a package. Not tried |
| **A queue of processes** ([.ci/each](../.ci/each)) | It balances itself as tests are added. It also replaced the `sed` that chose tagged tests, and the stories' own queue under the race detector |

The first such run hung in all tests of balancers. A job in the background ignores SIGINT, the balancers inherited that, and `go test` had always reset it.

**One test runs alone.** `TestATableEqualsABackupAfterARoughDay` passed while it ran late. Once it started first, beside nine others and the other lanes' compilers, it failed in two runs of two.
Its twelve proxies need 2.9 cores, and got 1.7. They answered under a tenth of the load, and the lab could not find the holder that it was to wipe. No answer was wrong.
We suspected the new windows, which had landed in between. But on two crowded cores, from the 10th to the 25th second, 86c36ac3 answered 450 to 1,200 a second, the gate alone 190 to 1,900, and the gate with the windows 990 to 2,250, and then 94 (one run each).
So it is [bug 1012](bugs/bug-1012-overload-outlasts-its-cause.md) on shared cores, which stays open. The test is unchanged, and `.ci/alone.txt` gives it the processors that it had before the lanes were packed.

## Waiting for states
The operators' scripts slept between their steps. They now wait for what each sleep stood for. To see that they still bite, we ran five against a build with four guards taken out.
Four failed. `old_machines_return.py` passed, before and after its change, since something else still kept the old machines out.

Two steps had no state to wait for. The status calls a shelf stranded some seconds before the atlas does, so the tests repeat `fletch recover` while it is refused as too early. And Go keeps `/etc/hosts` for 5 s.
Two waits that we chose were wrong. A write after a restart never came, since a full proxy takes no new key. And `fletch recover` has two ways to say that it is too early, of which we had allowed for one.

We then ran the real processes on crowded cores, two to five clusters to each:

| Failed | Cause | |
|---|---|---|
| The TypeScript client's scenarios, in 2 of 7 runs | All players loaded Node's HTTP client just as their timers began, and then sent copies that filled the slow link | They load it first. 10 of 10 runs passed. The scenarios still have real timeouts |
| A flood at the peer port | It wanted 200 answers in 90 s | Mended |
| `TestATableEqualsABackupAfterARoughDay`, once | Its 12 proxies got 0.07 cores each, for 2,600 operations a second. Two faults then could not find their target | Unchanged. It passed on the gate's ten cores |

So the last one, and the clients' scenarios, still need a machine that is not starved. The scripts also keep their limits for healing, of 30 s and more.

## `make test`
With an empty cache it used about 2,100 s of processor time: 900 to compile, and 1,200 for tests, of which 800 were simulations. Two cores have 1,200 in ten minutes. And the packages that mostly wait took some 600 s, one or two at a time.

Compiling `cmd/fletch` and the simulator on one core, each row adding to the last:

| | Seconds |
|---|---|
| as it was | 234 |
| `GOGC=400` for the compiler | 213 |
| without C | 187 |
| without DWARF tables | 159 |

Of 1,506 simulated tests, the 1,112 that take under half a second cost 139 s together, and the rest 653 s. [A measured list](../test/long.txt) leaves those to the gate.
We did not mark each with `testing.Short`, since that is 388 edits, and nobody would keep them true. Leaving out whole packages would have left no story at all. A budget of simulated events would be spent on each long story before it was skipped.

The tests that wait now run beside those that compute, which yield to them under `nice`. From a fresh clone with an empty cache, on two cores of a busy machine, it then took 8 min 50 s, and 844 s of processor time. With later tests it took 9 min 11 s, so little slack is left.
At 6b38aefa it used 907 s of processor time, or 7.6 minutes of two cores. On the clock it took 12.5, since other work shared them.

**Cost.** `make test` has its own compiled packages, so a plain `go test` after it compiles again. And it leaves out a quarter of the simulated tests.
Over 100 s of compiling remain for a reason that we did not touch: where a core package has tests both inside and outside it, Go compiles the node and the simulator again for that package, some ten times in all.

## Before that: from 63 minutes to 25
### The problem
`.ci/run` took 63 minutes on 32 processors, so a day had room for few tries. Nobody had recorded where the time went.
It also linted only Go, and never ran `make promises`. And a quarter of all commits touched each of three lists, on which merges collided.

### What things cost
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

### The options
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

### The first whole runs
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

### Nothing is left out
Parts invite orphans. `TestCIRunsEveryTest` asks `make --dry-run` for each stage's `go test`, and matches every test function of every module against their packages, tags and patterns.
`TestCIRunsEveryTargetThatChecksSomething` does the same for the Makefile. They failed as they should for a dropped half, a dropped stage, a new tag, a new module and a new target.

They do not see programs that are run by hand, such as `test/operators/frozen_holder.py`, which needs CRIU.

### What went wrong on the way
- We expected `slow` to be all clusters. A quarter of it was one test on one thread, which now runs beside the rest.
- The first schedule fetched modules while `make generated` rewrote the files that name them. A rehearsal with stand-in stages showed the two side by side.
- Two tests of floods failed while they shared four processors with `root` and `slow`: their neighbour's p99 was 469 and 156 ms, against 116 allowed. So `quiet` cannot overlap the lanes.
- Debian 12's Node is too old for the client and for its linter. `.ci/install` was tried on a minimal Debian 12, where it took about two minutes and started no server.

### What it costs
- A fault that only a mutation, a fresh seed, a fuzzer or the race detector outside the shell and the client would show is found after it has landed.
- With fewer than 16 processors the stages run in turn. On two, that is about three hours.

### The lists
Of 419 commits, 116 touched the list of bugs and 102 that of breakages. The breakages now have a file for each package that they edit.
The lists of bugs and of rules are printed on demand, by `make bugs` and `make rules`. We did not let git keep both sides of the breakages, since two of them often end in the same line, which a merge would then share.
