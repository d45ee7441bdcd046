# Bug 1061: two `confirm-disk --data` at once both hung and failed

State: fixed

Found by: a test of the tools for disasters, on real processes

**How it showed.** Both ended after 30 s, and said that the proxy had not answered.

**Cause.** A folder has one file for a request and one for its answer. Each command overwrote the other's request, or deleted its answer.

**Fix.** The commands take turns, by a lock on the proxy's key file. That covers `recover-atlas` and the recovery of a token too, and works with proxies of earlier releases.

**Test.** `TestCommandsOnOneFolderTakeTurns`.

**Cost.** The second command waits about 2 s.
