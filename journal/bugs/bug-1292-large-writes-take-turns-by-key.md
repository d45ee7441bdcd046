# Bug 1292: large writes take turns by their keys, so the last keys starve

State: fixed

Found by: a test of the executor's fixes from outside, while it filled a cluster

**How it showed.** For 25 s, 24 clients each rewrote an object of 200 KB at one holder, whose disk was slow. Those with the first keys wrote 18 to 20 times. One of the last wrote once, after 28 s of 429s.

**Cause.** The throttle on large operations opens for whoever is tried first. At each tick the waiters were tried in the order of their keys.

**Fix.** A tick tries the throttled waiters first, by rank. A service's retry keeps its age, and so goes to the front.

**Test.** `TestLargeWritesTakeTurnsByAgeAndNotByKey`. On real proxies every client now wrote 9 to 13 times, and the longest wait was 10.5 s.

**Cost.** None known. An operation that arrives between two ticks, just as the throttle opens, still passes those that wait.
