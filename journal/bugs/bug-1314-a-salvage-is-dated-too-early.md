# Bug 1314: a salvage was dated too early

State: fixed

Found by: a test of the operator's tools from outside

**How it showed.** A salvage's restore said "as of" the second of the last deploy, but it had the writes of about 7 s more. An operator who replayed her records from that time would repeat writes.

**Cause.** The date was the atlas's time, which is old in a quiet atlas.

**Fix.** A salvage has no date. It is not one moment, so any date would be too early for some shelves or too late for others. The dates of operations' IDs would not do either, since clients choose those.

**Test.** `TestASalvageClaimsNoMoment`.

**Cost.** The commands print no "as of" for a salvage, and their JSON has no `at`.
