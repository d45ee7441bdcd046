# Bug 260: a stranded shelf was given voters that it never had, and its recovery was refused

State: fixed

Found by: a tester of the fix of bug 242

**How it showed.** Two proxies joined just after `recover-atlas`. The status then listed them as voters of a stranded shelf, and `fletch recover` said that none of its voters was up, though one was.

**Cause.** A new leader of the atlas calls a shelf stranded only after 6 s. Until then it planned new voters for it, and a newcomer took the last survivor's place.

**Fix.** A shelf gets new voters only while its holder reports.

**Test.** `TestAShelfThatWasLostWithTheAtlasKeepsItsTrueVoters`.

**Cost.** A change of voters may begin a second later after a failover.
