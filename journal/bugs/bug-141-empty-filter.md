# Bug 141: an empty `--for` dropped every follow-up of a state

State: fixed

Found by: a tester of the operators' tools

**How it showed.** `fletch follow-ups drop --all --for "$ENDPOINT"`, with the variable unset, dropped those of all procedures and endpoints.

**Cause.** An empty filter was taken for none. Likewise an empty `--state` meant `pending`, though `drop` defaults to `failed`.

**Fix.** Either flag is refused if it is given and empty.

**Tests.** `TestAnEmptyFilterDropsNoFollowUps`.

**Cost.** None.
