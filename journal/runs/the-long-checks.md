# The long checks

## After the second round of fixes
`.ci/deep` had never run whole. Its stages ran one by one at 78e9e8e3, on a busy machine. [counted-twins](../counted-twins.md#four-deep-jobs) says what became of it.

| Stage | Result |
|---|---|
| `mutation` | 1,136 of 1,179 breakages were caught. Seven more were on a second try, after a fault of the build cache. The other 36 had survived or no longer compiled. Each was mended and seen to be caught, but the stage has not run whole since |
| `fuzz`, `race-stories`, `race-test`, `next-slips` | passed |
| `race-lab` | found [bug 1869](../bugs/bug-1869-a-relay-marks-its-senders-message.md) |
| `race-.` | no verdict: 28 packages passed, and the build cache failed the rest. The gate runs the shell's part |
| `promises` | see [its results](../../audit/results/promises.md) |
| `stress` | not run |

## Fresh seeds
| Commit | Seeds | Failed |
|---|---|---|
| ae33f184 | 5,304 | 0 |
| 16883745, which has the last change of the core | 2,440 | 0 |
| 16883745, with `--feeds` | 312 | 1 |

**With `--feeds`, the checker asks too much in two ways.** Neither has been changed, since nobody was left to check a looser rule. The gate's seeds do not use that flag.
- Seed 177562608045 compares the voters' copies while writes still go on. The follower that lacked the last record had it 200 ms later.
- Two of 179 earlier seeds demanded that a page from leaders has a commit, while a leader's disk was stuck. The promise covers only what was confirmed. A story with such a disk fails in the same words, and its write is never answered.

## What failed, and why
These were traced at b5aedd17.

| Failure | Whose | Cause |
|---|---|---|
| `stress`: a lost region | the product's | [Bug 3011](../bugs/bug-3011-a-retirement-overfills-a-link-again-and-again.md), mended |
| `stress`: one proxy's large packets | the product's | [Bug 3010](../bugs/bug-3010-a-proxy-without-large-packets-fails-over-late.md), open |
| The count of hellos, under the race detector | the test's | It times a key exchange in its own process, where that took 11 ms. The proxy is built without the detector, and is many times faster |
| The busy lane, under the race detector | the test's | It takes 270 s of processor time even without. Half is the collector's, and half of the rest the checker's snapshots of 36,000 carts |
| `fuzz` was too slow | the test's | A try of `FuzzDrawnPrograms` took 19 ms, and one of any other target under 1 ms |
| Seed 921227496611, at 0ca1205e | the test's | Its last listing needed 96 s of 90. Lowered thresholds left four keys on a page, and its client paused for 0.5 s whenever it drew one of four removed proxies. With that time given back, it passes at that commit |

[The tests' changes](../changed-tests.md#the-deep-jobs-and-tests-that-had-become-easier) are listed for a second reader.

## The mutations, whole
All 1,356 ran in one go at b5aedd17, eight at a time, in the spare time of a full machine. That took 51 minutes, and 19,850 s of processor time, which 32 idle cores have in 11 minutes. Their folder stayed under 4 GB when we looked.
**Eight were not caught:** one no longer compiled, two survive on a full machine, and five had come to be hidden from their tests. Each was then seen to be caught, one by one. None showed a fault of the product.

## The job `races`, in pieces
**It has never run whole, so we do not know that it passes, or ends within 30 minutes.** These ran on a full machine, and showed no race.

| Stage | Commit | What ran |
|---|---|---|
| `race-.` | d0900e72 | 27 packages passed, in order up to `internal/core/procedure`. The longest took 495 s. The rest was stopped after 13 minutes. The gate runs the shell's part |
| `race-test` | d0900e72 | `test/docs` passed. `test/e2e` was stopped after 19 minutes on three cores. It is now the stage `race-e2e`, with a process for each test, which has not run |
| `fuzz` | b5aedd17 | All 13 targets passed, at 20,000 tries of the million. `FuzzDrawnPrograms` was stopped after six minutes |
| `race-lab`, `race-stories`, `next-slips`, `next-upgrade`, `sim-fresh` | | Not run |

## The job `timing`
A first run, at 40338f1f, shared the machine with the audit, and was stopped after seven minutes.
`quiet-rest` passed whole, and five tests of `quiet-e2e` had passed. Of the cases of `stress` that had ended, one showed bug 3010.
**"A drain" failed:** a write in the drained region waited 2.6 s, as the last objects left. That is not traced, and not excused. The five lost regions that had ended cost 0.5 to 1.1 s.

**It then ran whole at 6b666bd0, in 11 minutes, and failed.** `quiet-rest` and `quiet-e2e` passed, and so did 15 of the 17 cases of `stress`, one of them as bug 3010. Simulations used some spare time meanwhile.

| Case | The longest wait, against a limit of 2 s |
|---|---|
| a lost region, with loss | 2.15 s, while its shelves retired |
| a drain, with loss and deep queues | **28.9 s,** with ten elections. Played once more to compare builds, its longest wait was 1.8 s, and that of b5aedd17 1.0 s |

Neither is traced or excused. 06f6cd8f changed how a retirement fills a link, so it is the first suspect.
