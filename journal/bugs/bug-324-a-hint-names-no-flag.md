# Bug 324: `follow-ups drop` and `retry` advised a flag that they do not have

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** After an unknown outcome they said to repeat the command with `--id`.

**Cause.** Every unknown outcome with an ID got that hint.

**Fix.** Only a command with the flag gets it.

**Test.** `TestOnlyCommandsThatTakeAnIDAreToldToRepeatWithIt`.

**Cost.** None.
