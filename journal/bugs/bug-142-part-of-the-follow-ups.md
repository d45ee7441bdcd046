# Bug 142: a part of the follow-ups passed for all

State: fixed

Found by: a tester of the operators' tools

**How it showed.** While a shelf did not answer, `fletch follow-ups list --json` left out its follow-ups, said nothing and exited with 0. So did `drop --all` and `retry --all`.

**Cause.** The warning was a note, and `--json` prints none.

**Fix.** They list or treat those that they find, and then fail, naming the shelves.

**Tests.** `TestFollowUpCommandsFailIfAShelfIsLeftOut`.

**Cost.** They exit with 1 during an outage of any shelf. To repeat them is safe.
