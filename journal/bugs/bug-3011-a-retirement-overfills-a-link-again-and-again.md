# Bug 3011: a retirement overfilled a narrow link again and again

State: fixed

Found by: `make stress`, whose case "a lost region" had waits of 2.3 to 2.9 s

**How it showed.** Over links of 20 Mbit/s, the operations of the shelves that took a lost region's objects waited 1 to 3 s, several times in one retirement.
86c36ac3 stayed under 0.6 s in two runs, but moved a third as many objects in a second.

**Cause.** A trace of each window showed it. The first doubling overshoots, the router drops packets, and the round trips then swing widely. [The window](../pacing-bulk.md#retirement-on-fast-links) took those swings for noise, and allowed 90 ms for them.
That and its target exceed the router's buffer of 100 ms, so the full link looked empty. The window doubled again, to 2.4 MB, and one step had 1.4 MB.

**Fix.** Once a window of gives has seen a queue that no noise explains, it grows only by its target's share of a round trip, until it has been idle. Recoveries and restores are unchanged, since somebody waits for those.

**Measured.** Ten proxies shared three cores of a very busy machine. Only Tokyo had objects, 100,000, and was killed.

| | Longest wait, s | The retirement, s |
|---|---|---|
| 20 Mbit/s, before | 1.0, 1.9, 2.2, 0.8, 2.0, 1.2, 2.7 | |
| the same, with the rule in every window that allows for noise | 0.5, 0.9, 0.8, 1.3, 1.1 | |
| 20 Mbit/s, in turn: before | 1.1, 1.0 | 10, 12 |
| with the fix | 0.8, 0.4, 0.5 | 10, 8, 8 |
| 1,000 Mbit/s, in turn: before | 0.8, 0.6 | 7, 10 |
| with the fix | 0.5, 0.6 | 8, 7 |

**Wrong guesses.** We first suspected the retry after 2 s, and then the forwards, which no window counts.

**What is left.** The first overshoot, which costs about a second.

**Test.** `TestGivesThatHaveFilledALinkGrowOnlyGently`.
