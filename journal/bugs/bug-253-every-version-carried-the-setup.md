# Bug 253: every version of the atlas sent the whole setup to its voters

State: fixed

Found by: a tester of the fix of bug 69

**How it showed.** Six proxies had 3.7 MB of modules and links of 12 Mbit/s. With no fault, up to 144 puts in 30 s failed, proxies became unfit to lead, and the atlas lost its quorum. Traffic rose from 5 to over 100 MiB in 30 s.

**Cause.** Each entry of the atlas's log was a whole atlas, also when only its known time had changed. Since the fix of bug 69 that happens every 30 s, and at times every 5 s.

**Fix.** An entry leaves out the lists that it does not change (`Atlas.Abridged`), and a replica takes them from the version before. A recovery of the atlas adds up all the entries that were not applied.
Entries up to `FirstReplicated` stay whole, since there can be several histories until then. In the same run no put fails now, and traffic stays at 5 MiB.

**Tests.** `TestAVersionOfTheAtlasDoesNotCarryTheModulesAgain`, `TestAbridgedEntriesAddUpToTheWholeAtlas`, `TestTheFirstReplicatedVersionTakesNothingFromAnotherHistory`.

**Cost.** Format: the entries of the atlas's log. Old ones are still read, but an older build would take a missing list for an empty one, so the two must not run together.
A deploy still sends all modules, and each proxy still saves the whole atlas at every version.
