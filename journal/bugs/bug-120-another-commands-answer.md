# Bug 120: a deploy was told the version of another's source

State: fixed

Found by: a tester of the fix of bug 12

**How it showed.** Two deploys of one module overlapped. Both were told version 2, so a later rollback to that installed the other's code. Likewise the registration of an endpoint was told another's URL and secret, or "refused" if the endpoint had been removed since.

**Cause.** The proxy answered from its newest atlas, and not from the state just after the command.

**Fix.** The atlas remembers with each deploy the version that it made, and the answer carries that, also for a repeat. An endpoint's answer has what the request gave. If that gave no secret, it has the one that signs now, or is 410 "unknown" if the endpoint is gone. A backup's cut that has been ended since gets 410 too.

**Tests.** `TestADeployIsToldTheVersionOfItsOwnSource`, `TestARepeatedDeployIsToldItsOwnVersion`, `TestARepeatedRegistrationIsToldItsOwnEndpoint`.

**Cost.** One more field in the atlas's memory of commands, and in a command's answer.

**An attempt that failed.** Looking for the source among the module's earlier versions is wrong once those are no longer kept, and for removals.
