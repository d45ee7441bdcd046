# Bug 329: on slow links, handovers make a recovery start again and again

State: open

Found by: a tester of the recovery

**How it showed.** A recovery of 100 MB on links of 40 Mbit/s had committed 174 of about 250 parts after 8 minutes, and had not ended after 9. Nothing was lost.

**Cause.** The plan's entries fill the leader's links. It finds itself unfit (`slow_links`), hands the successor over, and takes it back when it is fit again, about once a minute.
Only the committed parts outlast a term, so each new leader fetches all the frozen replicas from the start.

**Cures that were considered, and not built.** A recovering successor could stay with a leader whose links are slow. But a proxy cannot tell links that it has filled from links that are bad, and a successor would then stay behind the bad ones, with its fetch and all that it has revived.
Keeping what was fetched beyond a term, or pacing the plan, is the better cure. Both change the recovery's core for the sake of a wait.

**Test.** `TestARecoveryGetsOnThoughItsTermsAreShort` is expected to fail. It shows that a new term fetches from the start, and does not model the handovers' cause.
