# Freezing the first release's formats

## The problem
1261a67a went to users with `Released = 0`. A review found that nothing held it in place:

- The recipe said to raise `Layout` with each change, which would have refused that release's folders and peers.
- The golden data folder had no objects, and its test excused a refused folder once `Oldest` rose.
- The upgrade test went from this tree to a patched copy. No test ever ran released code.
- Nothing noticed a constant, frame or builtin that was used too early.

Setting `Released = 1` also turns off the test of `Layout`, so [bug 269](bugs/bug-269-other-formats-misread.md) could have come back between two unreleased builds.

## Naming a draft
Version 2 changes many times before its release, on several branches at once. Two builds that both say "2" must not misread each other.

| Option | Verdict |
|---|---|
| A cluster version for each change | Every step would be frozen, and need its migration |
| A counter, with a table of digests | Two branches both go from 3 to 4. Git merges that without a conflict, and both builds exist as "4" |
| The commit | Every commit would refuse the folders of the one before, and `go test` has no commit |
| Embed the golden files, and hash them at the start | No conflicts at all. But golden files that two branches have changed can merge cleanly and be wrong, and the program would carry 70 kB of test data |
| A generated digest of the golden files | Chosen. Two changes always conflict in its one line, and the cure, `make generate golden`, also mends the merged files. That took 21 s |

A change of meaning moves no byte, so `meanings.txt` is part of the digest. Nothing checks that people write to it.

**Where the name travels.** The hello has a fixed length, and 1261a67a must read it. So the draft is a further protocol name in TLS's negotiation, offered before the plain one.
A peer that agrees only on the plain one, and yet claims version 2, has another draft. A join request is JSON, and gains a member that the release ignores.

On disk the name follows the format record, which 1261a67a parses only as far as it knows. It is written from the first step of the rise on, so until then the way back is open.
The first step and not the second, since a peer may hear of the second sooner, and send what is new.

Two drafts refuse each other as peers even at version 1, where they could work together. Otherwise the rise would need a check of its own. The price is that there is no rolling upgrade from one draft to another.
Backups have no draft: they are JSON, and are the way across.

The golden folder and logs are kept for released versions only. The folder holds the draft's name, so it could not be part of the digest, and binary files would conflict at every merge.
So no recorded log guards a new kind of change until its release.

## Data that the release wrote
`make keep` has a commit's own program create and fill a cluster. It is killed while objects move. The three folders pack into 520 kB. One of them has three snapshot files and 37 parcels on their way.

| Difficulty | Answer |
|---|---|
| A snapshot file appears only after some 10 MiB of log | Values of one repeated digit, which gzip shrinks a thousandfold |
| Receipts last five minutes, and the data must last for years | `--receipts` of a century |
| A follow-up that is due next year would run one day, and fail the test | All are due within 40 s, so they are overdue whenever the test runs |
| Killing under load leaves outcomes unknown | The load is of calls that pull objects and change nothing |
| The atlas has the proxies' ports | They are fixed, above those that other tests draw. Two runs on a machine take turns |

The receipts are of requests with odd spellings (`1.50`, `\u00eb`, `\/`), since a later build might compute fingerprints in another way.

The golden logs lacked `Revive` and `DropPassed`. We guessed that more seeds would reach them. Four minutes of seeds gave nothing, and could not have for `Revive`: no seed recovers a shelf.
The first now comes from a story, and the second is three entries written by hand. The code of 1261a67a computed the states of both.

## The upgrade
[The earlier decision](upgrades.md#two-real-builds) turned down building a commit, because formats were still changing. Now they are not. `git archive` and `go build` need no stored binary, but need a clone with its history.

The old test let this tree write the first proxy's folder. Now the release's own `fletch dev` does. Each restart has the manual's three steps, and the backup from before the rise is restored by the old release, which is the way back afterwards.
The first run checked 123,080 operations in 3 min 17 s on four cores. None failed, and the longest took 1.07 s. The load uses this tree's Go client.

The old clients run their own tests against new proxies, which is stricter than any that we would write now, and needs no second copy of them in the repository.
The made-up next release stays, as `make next-release`: only it shows that this tree can be upgraded *from*.

## Used too early
| What | What notices |
|---|---|
| a field, a message | the simulator, as before. A message that lacks `Since` used to pass as part of version 1. Now the golden test fails |
| a constant | the golden test demands a `Since` on its type, and the simulator then finds it in any message or entry |
| a frame | the golden test demands a `Since`. The simulator has no frames, so the real upgrade searches the logs for any that was not understood. Such a frame only ends a link, and clients need not notice |
| a record on disk | the golden test, if the record is written there; else the way back in the real upgrade |
| a builtin | the golden files list every name that a module can use, the library's methods included. A test calls each new one at the old version |

Nothing notices a new argument of an old builtin, a new constant whose value is 0 or that is not counted by `iota`, or a frame that the upgrade never provokes.

## The third release
86c36ac3 went out with `Released = 2`, just as 4fe11fcb had with `Released = 1`. So it marks its folders `draft 914963569d68a05f`, and demands that name of peers and newcomers.

| Option | Verdict |
|---|---|
| Set `Released = 3`, as the recipe says | Tried in a study. That build refused a folder of 86c36ac3: "the data is in another format" |
| Accept a folder of version 3 with any name or none | It opens, but 86c36ac3 then refuses what the new build has written, so there is no way back. Folders of real drafts of 3 would be misread |
| Keep the name as a constant, `ThirdRelease` | Chosen, as for the second release |

The same slip twice had cost a member of the join request each time: `Draft`, then `NewestDraft`. Each release compares its own member with its own name, so both are now constants.
Version 4 sends `Names`, a list of all the names that the build has, and looks for its own in it. A later build only adds to that list, whether or not 4 is frozen before it ships.

`test/e2e/testdata/kept/86c36ac3` has the folders and a backup that the released program wrote.
