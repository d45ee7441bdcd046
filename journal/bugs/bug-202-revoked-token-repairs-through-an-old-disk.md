# Bug 202: one old disk in a bare majority let a revoked token confirm a disk and recover the atlas

State: fixed

Found by: a reading of the fix of bug 196

**How it showed.** Two proxies of five were down while an admin's token was revoked. They returned with a third, whose disk was a copy from before, and the other two were cut off.
The three took the token for `confirm-disk` and for `recover-atlas`. Either makes it valid again among them.

**Cause.** These two commands ask the proxies by themselves, and still took the word of a bare majority after [bug 196](bug-196-old-disk-in-a-bare-majority.md) had ended that for all other routes.

**Fix.** They count by the same rule, `Witnesses`. Each answer says whether its sender is unsure.

**Test.** `TestOneOldDiskInABareMajorityLetsNoRevokedTokenRepairAnything`.

**Cost.** In a small cluster that has restarted without some proxies, such as six of nine after a power cut, the token is refused. The refusal says to run the command on the proxy's machine with `--data`, which needs no other proxy's word.
The check of the promises now does as it says. `AtlasCopy` has a new field.
