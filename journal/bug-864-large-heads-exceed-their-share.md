# Bug 864: a flood of large heads takes more than its share

State: open

Found by: `TestHeadsInWholeRecordsLeaveAProxyToItsClients`

**How it showed.** The proxy used 0.91 and 1.00 processors on an idle machine, and up to 1.05 on a busy one. The limit is 0.9, and one run at ccb4af47 had 0.80. Where we looked, clients' p99 rose by 2 ms, and no write failed.

**Cause.** Not known. Such work now runs [on processors of its own](work-aside.md), which is the first suspect.
