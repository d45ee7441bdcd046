# Bug 329: on slow links, handovers make a recovery start again and again

State: fixed

Found by: a tester of the recovery

**How it showed.** A recovery of 100 MB on links of 40 Mbit/s had committed 174 of about 250 parts after 8 minutes, and had not ended after 9. Nothing was lost.

**Cause.** The plan's entries fill the leader's links. It finds itself unfit (`slow_links`), hands the successor over, and takes it back when it is fit again, about once a minute.
Only the committed parts outlast a term, so each new leader fetches all the frozen replicas from the start.

**Not taken.** A successor could stay with a leader whose links are slow. But a proxy cannot tell links that it has filled from links that are bad.

**Fix.** The [rebuilt recovery](../rebuilding-recovery.md) reads fixed inputs in order of name, and each part of its plan says how far it has got. A new leader goes on from there, and fetches about a page again.

**Test.** `TestARecoveryGetsOnThoughItsTermsAreShort` deposes the successor's leader every six seconds, while the survivor sends a page a second. It counts the pages.
