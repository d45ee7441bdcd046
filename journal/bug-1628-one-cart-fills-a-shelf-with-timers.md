# Bug 1628: one cart fills a shelf with timers

State: open

Found by: a test of users' limits from outside

**How it shows.** One shopper holds for 600 s and releases, 1,300 times a second. Her rate was raised, to stand for her rate at many proxies. After 400 s the shelf has 500,000 timers, and another shopper's holds get 429, also after she has stopped.

**Cause.** A release leaves its timers, and the example shop does not count a cart's holds over time. The storefront does.

**Fix.** None was tried, for lack of time.

**Test.** `TestOneCartLeavesFewTimers` is expected to fail.
