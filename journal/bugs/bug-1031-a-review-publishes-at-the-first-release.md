# Bug 1031: `recover --review` published without approval at a proxy of the first release

State: fixed

Found by: a test of backups, restores and upgrades, on real processes

**How it showed.** The recovery was published at once. After 74 s the command said that it was too late for a review. At such a proxy `follow-ups list --key` also listed all keys.

**Cause.** Both only added a parameter, which that release ignores.

**Fix.** `fletch recover` and the client's `PlanRecovery` read the cluster version first, and refuse at 1. From 2 on, no proxy can be of that release. The client filters a listing by key itself. These are the only two parameters of an admin's requests that the Go client has added to that release's routes.

**Test.** `TestNothingIsLeftToAProxyOfTheFirstReleaseToRefuse`.

**Cost.** A cluster that has gone back to the first release must be recovered with that release's program.
