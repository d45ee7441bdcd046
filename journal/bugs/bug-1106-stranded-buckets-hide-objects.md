# Bug 1106: stranded buckets hide the objects of healthy shelves

State: fixed

Found by: a test of the core from outside

**How it showed.** With Europe's shelves stranded, Singapore read 320 carts that Osaka held. About 100 got 503, and ten of them still did after 30 s.

**Cause.** A proxy with no arrow must search. A search had the first 32 keys of each second, and keys that were sought in vain took those places. And a search helped only later requests, since the one that caused it went on ignoring arrows.

**Fix.** Keys that have been sought lately have room of their own, beside 16 KiB of fresh ones. A small fleet searches more often. A request whose object turns up is sent there, with its whole timeout.

**Test.** `TestObjectsWithStrandedBucketsAreFoundAmongManyThatAreSoughtInVain`.

**Cost.** Searches are larger, and in fleets of under 100 proxies more frequent. From about 20 proxies on, a long outage spaces them so far apart that a first request may still be refused before its object is found ([bug 1291](bug-1291-searches-come-too-late.md)).
