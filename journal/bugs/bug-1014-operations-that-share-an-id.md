# Bug 1014: independent operations that share an ID time out

State: fixed

Found by: a test of hot and moving objects from outside

**How it showed.** Twenty transactions with one ID and no common key were sent to one proxy of an idle cluster. Of 120, 93 got 504.

**Cause.** A shelf has one waiter of each age, and an age had only the ID and the origin. So each was taken for an earlier attempt at the next, and dropped. The origin's records of attempts and of suspects also went by the ID alone.

**Fix.** The origin knows an operation by its ID and first key, and dates those that share an ID a millisecond apart. Questions about receipts get their ages in the same way. Adding the first key to `wire.Age` lost: it would have needed a new cluster version.

**Test.** `TestOperationsThatShareAnIDWaitSideBySide`. Its transactions only read, since the simulator's checker knows writes by their IDs. On real proxies all 60 writes took under 0.7 s.

**Cost.** A client that starts over 1,000 operations a second under one ID, at one proxy, dates them into the future, and so behind others.
