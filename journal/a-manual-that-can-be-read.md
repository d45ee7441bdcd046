# A manual that can be read

`docs/` had 54,000 words. A user who looked for a promise found it among its mechanism, its proof and the names of its tests. Many facts stood on three pages.
The glossary had 79 entries, and the page on performance quoted only commits from before the first release.

## A new reader follows the tutorial
A model that had read only the README followed the tutorial from an empty folder, by script. Every command gave what the page shows. These were its stumbles, and each is mended:

| Stumble | How it showed |
|---|---|
| `make build` also builds the lab, which the tutorial never uses | 33 s of waiting |
| The second terminal has no `PATH` for `fletch` | by reading |
| A "storefront" appears, which is not the shop that the reader is building | by reading. Its address was also picked up wrongly at first, which left an empty `ann.jwt` |
| `tail map.txt` comes before the watch's first state | it printed nothing |
| `curl -s` hides a failure of the webhook | it printed nothing, when the order was missing |

The tutorial's test could show none of these, since it waits and sets the environment. No person has tried the page.

## Where the words went
| What | Is now in |
|---|---|
| the names of tests | [audit/PROMISES.md](../audit/PROMISES.md#the-tests-behind-the-guarantees), with the tables of promises word for word |
| the mechanism of each promise, and the arguments for its bound | [the-bounds](the-bounds.md) |
| the paths through the code, the loops that react to load, and the words that only the code uses | [internal/README.md](../internal/README.md) |
| a feature's promises, which stood twice | that feature's page alone |
| the reports of earlier commits, and their summary | [reports](runs/reports/README.md) |

So a good part of the cut is a move. The reference pages were hardly shortened, since nearly each sentence there is a limit. That is why `docs/` ended near 33,000 words, and not at 30,000.
The glossary has 26 entries. The code keeps all its words.

Deleting the old reports was the other choice. But 22 files of this journal link to them, and they take only 5 MB.

## Dead weight
The first audit was a second rig, load and checker beside `audit/promises`. These are the checks that went with it, and with two programs that no target ran:

| Check | Is now made by |
|---|---|
| the gate's short audit | the same four faults in `audit/promises`, with its checker |
| kills amid a restart, a leave or a join | `load-midway` |
| a drain to three regions, a live holder that is removed or loses its name, one damaged disk under load, kills in a rush | `load-fleet` |
| its other faults, and recoveries | `load-*`, `churn-*`, `clocks-*`, `damaged-disks` and `recover` |
| a history over many machines | `fletch-lab node`, whose checker is not independent of the product |
| `test/consistency`: txns, listings and watches under faults; follow-ups that are retried or dropped | every record of `load-*`; the simulator |
| the same, for the storefront's books | `TestSeatsAndMoneyAddUpInAnyOrder`, on the procedures alone |
| `test/fillmemory`: absent keys; objects gathered by reads | `read-flood`; `TestReadsDoNotGatherARegionsObjectsOnAShelfThatHasNoRoom`, which is simulated |

Two things have no heir: Porcupine as a second opinion on deleted keys, and a rush amid a split, a drain or wrong clocks.

`--far-voter` stays a flag of `fletch init`, since the first release documents it. The manual and the lab no longer have it.

## The second cut, for 0.4.0
The manual had grown to 41,428 words, and was to be no longer than the 37,841 of 86c36ac3. Words are counted by `wc -w`.

**A wrong guess** was that old versions and removed mechanisms would make up the difference. They were only a few sentences. A whole rewrite of the guarantees saved only 330 of 3,911, since nearly every sentence is a bound, and plain words take more room than terse ones.

| What | Went |
|---|---|
| the format of a watch's patches, and the rules for its client: 580 words | to `openapi.yaml`, beside the rest of that stream |
| the tests of two pages' recipes: 200 | to `test/e2e/testdata/recipes`, where they run as before |
| the finer rules of probes, three arguments for bounds, and the comparison with Quiver: about 500 | to [telling-slow-from-silent](telling-slow-from-silent.md), [the-bounds](the-bounds.md) and [a-group-on-each-proxy](a-group-on-each-proxy.md) |
| the rest | was repeated on another page, or described a mechanism that no user can see |

Following the pages on real proxies found three untrue statements: a limit of 4,096 waiting requests that the code no longer has, a `revert` without the `--since` that it needs, and a step that seemed to let `safe-to-stop` ask one proxy about another.
Flags, metrics, codes and log lines were checked against the program and its sources by script. A model did all this, and no person has yet tried the pages.
