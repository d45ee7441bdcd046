# Bug 349: the advice for an unfenced shelf gave up the survivor of another

State: fixed

Found by: a tester of the fix of [bug 347](bug-347-a-word-for-one-shelf-drops-anothers-survivor.md)

**How it showed.** Once, on real proxies. Of shelves that were given up together, one lost its only survivor while another's best survivor rebooted. The command said to run it again with `--assume-stopped`. After that, the other's 50 objects came back with older values.

**Cause.** The same command names all the shelves, and the flag gives up the survivors of each.

**Fix.** The advice spells out a command with the unfenced shelves alone.

**Test.** `TestTheAdviceToAssumeAStopNamesOnlyTheUnfencedShelves`.

**Cost.** If the dead proxy is a survivor of another shelf too, the recovery still waits for it, and says to `remove --force` it.
