# Bug 257: calls that waited for the time kept their objects from other writes

State: fixed

Found by: a tester of the fixes of bugs 160 and 224

**How it showed.** A shelf could not tell the time ([bug 224](bug-224-one-clock-step-stops-calls.md)), and clients repeated calls that use it. Writes without a `ctx` that needed the same objects on another shelf waited until those clients gave up.

**Cause.** Since the fix of [bug 160](bug-160-ctx-now-after-a-freeze.md), such a call waits in its objects' queues. An object is kept for its oldest waiter, though this one could not finish.

**Fix.** While the shelf cannot tell the time, a waiter that needs it is set aside (`exec/timing.go`). It is in no queue, so it neither keeps nor wants an object, and nobody inherits its rank.
It enters the queues again, with its age, once the time is known. So does a follow-up that cannot tell whether it is due.

**Test.** `TestCallsThatWaitForTheTimeKeepNoObjectFromOtherWrites`.

**Cost.** None while the time is known. Objects are still kept for the second that it takes a shelf to find that it cannot tell the time.
