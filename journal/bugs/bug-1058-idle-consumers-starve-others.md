# Bug 1058: one token's idle consumers stop another's feed

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** Beside 400 consumers that waited on an empty feed, another token's consumer got only 429, each after 10 s.

**Cause.** Every poll queued for a whole page's room, in one line for all tokens.

**Fix.** A token's pages first queue for its own half of the room. If a page's room is not free at once, a poll looks with 8 KiB, and queues for more only if there is more.
The other consumer now got 71 pages in 40 s, most of them in 0.4 s.

**Test.** `TestIdleConsumersKeepNobodyWaitingAndEndWhenUnwanted`.

**Cost.** While the room is full, a large page takes one more round trip. Idle consumers now all get their polls: those 400 took 40% of a core, and 6% while they stood in line.
