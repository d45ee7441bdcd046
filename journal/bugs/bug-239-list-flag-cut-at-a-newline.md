# Bug 239: the command line dropped all after the first newline of a list

State: fixed

Found by: a tester of the clients

**How it showed.** `fletch txn --delete "$(fletch list old/)" --put cleared=true` deleted only the first key, committed the put, and exited with 0.

**Cause.** pflag reads one record of CSV for a list, and ignores the rest.

**Fix.** Every flag that takes a list refuses one of several lines, also those of `serve`. A newline in a quoted item is still a part of it.

**Test.** `TestAListIsNotCutAtANewline`.

**Cost.** None.
