# Bug 347: `--assume-stopped` for one shelf gave up the survivor of another

State: fixed

Found by: a tester of the fix of [bug 340](bug-340-a-survivor-restarts-during-its-recovery.md)

**How it showed.** `fletch recover 1 4` gave up shelf 1, and asked for the flag for shelf 4. The operator added it while shelf 1's survivor rebooted. None of its 50 objects came back.

**Cause.** The command sent the flag for every shelf named. For one that is given up already, it gives up the survivors that are down.

**Fix.** The flag reaches such shelves only if no other kind is named.

**Test.** `TestAWordForOneShelfGivesUpNoSurvivorOfAnother`.

**Cost.** If shelves of both kinds need the flag, the command has to be run twice.
