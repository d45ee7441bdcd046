# Bug 1291: in a long outage, a search comes too late for the request that caused it

State: fixed

Found by: a test of the fix of [bug 1106](bug-1106-stranded-buckets-hide-objects.md) from outside

**How it showed.** Of 31 real proxies, two in Europe were killed, which stranded its shelves. Singapore kept asking for unused keys. After 30 s it read 400 carts that Osaka held, and 4 to 6 got 503. Each retry succeeded. Without the unused keys, none was refused.

**Cause.** A search goes to every proxy, so searches that follow each other without a break are spaced further and further apart, up to 25 ms for each proxy. A request is refused 0.7 s after it is warned. The larger the fleet, the more requests end before their search leaves.

**Fix.** While a proxy's own search is over 200 ms off, it sends new keys to its hub. That merges them for all hubs, and each of those for its region, at most ten times a second. The holder answers the seeker directly. This takes cluster version 3.
The proxy's own search still follows, so a hub that has just died, or has over 16 KiB of keys waiting, costs only what the bug did.

**Options that lost.** To search sooner costs messages by the square of the fleet, for the whole outage. To let a request wait for its search breaks the promise of a 503 within 1.5 s, for those that are truly stranded.

**Tests.** `TestAKeyIsSoughtBeforeItsRequestIsRefusedInALongOutage`, a story of 40 proxies, and `TestAHubSendsFewSmallSearchesHoweverManyItGets`.

**Cost.** One new message. In such an outage each new key is sought twice, and a hub sends up to ten messages a second to each other hub and each proxy of its region.
