# Bug 1332: an imported event can keep an old price

State: fixed

Found by: a test of the fix of bug 1243

**How it showed.** After an import, `reprice` and `open_event`, the book said 9,500, and a shopper paid 13.

**Cause.** `open_event` dated its prices by the version before its own write. A copy from another cluster that had just the next version passed for newer.

**Fix.** It sends the version that it leaves, as `reprice` does.

**Test.** `test_a_copy_from_another_cluster_takes_prices_whatever_its_version`.

**Cost.** None.
