# Bug 27: a proxy that had left joined again by itself

State: fixed

Found by: the review at 52a7f88

**How it showed.** A StatefulSet restarted three pods that had left, and they joined again. When their volumes were then deleted, 104 of 300 objects could not be read. Three replaced machines that were switched on again put out their successors, with 174 of 300 unreadable.

**Cause.** A start that learned of its own removal set its store aside and joined afresh, if it had a join token. A join removes whoever has the name.

**Fix.** A removed proxy's disk never joins. The start exits with an error, which says to move the folder away. [Bug 31](bug-31-remove-of-a-needed-voter.md) guards a join from an empty folder.

**Tests.** `test/operators/leave_on_kubernetes.py` and `old_machines_return.py`. The last step of `TestAProxyReturnsWithItsOwnAnOldOrAnEmptyDisk` demanded that very join. It now demands the error, that the successor stays a member, and that the proxy returns once its folder is emptied.

**Cost.** A supervisor restarts such a proxy in vain until it is told to stop. A disk that is restored from before a replacement needs an operator.
