# Bug 1628: one cart fills a shelf with timers

State: fixed

Found by: a test of users' limits from outside

**How it shows.** One shopper holds for 600 s and releases, 1,300 times a second. Her rate was raised, to stand for her rate at many proxies. After 400 s the shelf has 500,000 timers, and another shopper's holds get 429, also after she has stopped.

**Cause.** A release leaves its timers, and the example shop does not count a cart's holds over time. The storefront does.

**Fix.** A release notes in the cart when its timers are due, and keeps the latest 200. A hold is rejected while all 200 are still to come. The library of allotments had the same fault, and shares the list. So a cart has at most 280 timers of holds that it has not bought.

| Option | Why it lost |
|---|---|
| Note every hold, as the storefront does | It was built first. Each checkout then parses the list, and a cart whose hold has expired is no longer as new |
| Count timers, and have each take itself off | A timer that finds nothing held would have to write the cart and the block |
| Cancel the timer | A procedure cannot, and that would be a new feature |

A hold that is bought leaves its timer too. Those are bounded by the seats that she pays for.

**Tests.** `TestOneCartLeavesFewTimers`, and one in each of `shop_test.star` and `allot_test.star`.

**Cost.** 14 bytes in a cart for each released hold, until a hold after its time. The lab's shop for PostgreSQL keeps the same list.
