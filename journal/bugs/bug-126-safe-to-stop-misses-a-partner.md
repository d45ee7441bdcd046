# Bug 126: `safe-to-stop` missed a partner that had just lost its quorum

State: fixed

Found by: a tester of the fix of bug 21, which changed the voters that a story gets

**How it showed.** A shelf's partner had lost three voters. `fletch safe-to-stop` at the shelf's holder did not name the shelf, which then stopped when that holder did.

**Cause.** The forecast asked only the voters of the proxy's own groups, and of shelves that were called stranded already. A partner that was neither counted as healthy.

**Fix.** It asks the partners' voters too.

**Tests.** `TestAShelfWithoutAQuorumAndItsPartnerAreNamedAndCured`, where the holder does not vote in its partner.

**Cost.** A few more questions for each `safe-to-stop`.
