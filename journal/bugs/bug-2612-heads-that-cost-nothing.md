# Bug 2612: a trunk does not pay for heads that become no requests

State: fixed

Found by: reading the code, before any release had it

**How it showed.** A frame of 17 bytes can stand for 32 KiB of headers, all of which are checked. If its stream was then reset, the trunk paid only for the 17 bytes.

**Cause.** The charge was for each whole request.

**Fix.** It is for each header block. An ordinary request costs what it did.

**Test.** `TestATrunkPaysForHeadsThatBecomeNoRequests`.
