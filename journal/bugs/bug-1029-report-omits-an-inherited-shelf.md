# Bug 1029: old objects vanished in a recovery, and the report gave no sign

State: fixed

Found by: a test of the tools for disasters, on real processes

**How it showed.** A shelf retired while one voter of its heir was down. The heir was then recovered from that voter. About 30 old objects were gone, and the report had no `inherited_from`.

**Cause.** A shelf stays retiring until its receipts expire. When its heir was stranded it got another, and the atlas forgot the first.

**Fix.** From cluster version 3 the atlas keeps all heirs of a shelf. One that began to retire before that is named in every report, since nothing tells who has its objects.

To keep the first heir would need no new field, but the rest of a retiring shelf's objects would then wait for an operator.

**Test.** `TestARetiringShelfRemembersAnHeirThatWasLost`, `TestAReportNamesTheShelvesThatALostOneHadTakenOver`.

**Cost.** A report may name shelves that retired at version 2 and gave the lost one nothing. The objects themselves are lost as before, since no disk that is left knows their names.
