# Bug 1307: a stranded shelf stops a neighbour that has its quorum

State: open

Found by: the audit's `three-deaths`

**How it shows.** A shelf gives objects to a neighbour, which is then stranded. If the giver's holder dies within two minutes of that gift, its own objects are refused, though four of its voters run. [Bug 43](bug-43-a-stranded-shelf-stops-others.md) left this.

**Cause.** A new holder serves only once it has heard from those partners.

**Options.** None has been tried. Any would change the protocol of a failover.

**Test.** `TestAShelfFailsOverThoughItsPartnerIsStranded` is expected to fail.
