# Bug 1400: a receipt took an erased value to proxies that had done the erasure

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** A call had returned a customer's value, under an ID that was dated 50 s ahead. Its object moved during `erase --wait`. That succeeded, three disks had the value, and a retry got it.

**Cause.** Each proxy did an erasure as soon as its own replicas had no receipt to wait for.

**Fix.** None scrubs until all that are not absent are clear: they have no such receipt, and those that they have seen have had time to expire (`erasure/agreement.go`).

**What lost.** Always waiting a minute more slows a quiet cluster, and misses a receipt that a shelf without a quorum could not expire.

**Test.** `TestNoProxyScrubsWhileAReceiptCouldStillComeToIt`.

**Cost.** An erasure takes 5 to 10 s more, and up to a tenth of a receipt's life. Each proxy asks all others, every 5 s from when it is clear until they are. One that is down holds up all until it counts as absent.
