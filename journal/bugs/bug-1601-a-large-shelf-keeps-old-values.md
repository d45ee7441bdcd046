# Bug 1601: a large shelf keeps overwritten values beyond `--erase-within`

State: fixed

Found by: a tester, whose `erase --wait` had not ended after four minutes on two million objects

**How it shows.** One shelf has 1.5 million objects, with `--receipts 20s` and `--erase-within 160s`. Twenty transactions each read a value and overwrite it. After 165 s, 13 of the values are still in the proxies' files, and retries are served 12. With 20,000 objects none is left. `erase --wait` waits for the same receipts, and they keep their memory.

**Cause.** An idle object's receipts expire when the sweep comes by. That looked over 4,000 objects a second, whatever the shelf's size, and so took over six minutes here. By the same rate, the default hour is passed from about seven million objects.

**Fix.** A sweep sets its pace by the number of objects, so that it takes a minute at most. Nothing changes below 240,000. A sweep that rebuilds arrows announces no more in a second than before, and so leaves out some objects of a larger shelf. Those are found through their buckets.

**What lost.** A pace that follows `--receipts` would fill the core if that is short. An index of the objects that have receipts would cost every write, on all replicas.

**Test.** `TestTheLastReceiptOfALargeShelfExpiresWithinAMinute`. On real proxies, the case above leaves no value.

**Cost.** The idle holder of that shelf used 7.3% of a core, and 5.9% before, in one run each.
