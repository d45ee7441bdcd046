# Bug 1127: a jump of the clocks left certificates that lasted as long

State: open

**For users.** A certificate that is signed while most clocks are ahead can last that much longer than 30 days. Rotate the authority after the repair.

Found by: a test of joins and certificates from outside

**How it showed.** All clocks were ten years ahead for 70 s. After the repair, every proxy kept a certificate of 3,680 days.

**Cause.** So that a slow clock takes nothing away, a certificate was never replaced by a shorter one.

**Fix.** A proxy remembers the certificate that its present one replaced. If the present one has over 31 days left, it takes a new one that ends no sooner than that predecessor.
The predecessor is saved first in the same list, which every release reads as a certificate that was replaced, so no format changes.

**What failed on the way.** The first fix shortened a certificate whenever another proxy agreed on the time. With all clocks ten years *behind*, real proxies then took expired certificates,
and locked out every client. Without that fix they served on. Only the predecessor tells clocks that have come back from clocks that have fallen behind.

**Test.** `TestAJumpOfAllClocksLeavesCertificatesOfTheUsualLife`, which fails without a fix, and with the first.

**Cost.** Clocks that fall behind by 1 to 20 days can take up to ten days from a certificate, which still has ten left.

**What is left.** A certificate that was signed stays valid, for whoever has both a copy and the proxy's key. And a proxy keeps a long one that has no predecessor from before the jump,
as when it joined meanwhile, or renewed it in time while the clocks were still ahead. Both break the promise that a thief can pose as a proxy for at most 30 days. A rotation ends both.
`TestAFirstCertificateFromAJumpOfAllClocksIsReplaced` is expected to fail.

No design can keep the signing from happening, since clients check nothing but the dates:

> A: a cluster is founded next year, with right clocks. B: it is founded now, with all clocks a year ahead. Its keepers see the same, and must sign in A.

If all those clocks then fall back by a year, the proxies again see the same in both. To give the long certificate up is right in B, and locks every client out in A. That was the first fix.
