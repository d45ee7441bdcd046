# Bug 396: a returning witness's atlas displaces the one that went on without it

State: fixed

Found by: an attempt to break [the witnesses](../witnesses.md), on real proxies

**How it showed.** Five of six proxies were restored, and resumed while the sixth was down: it had been down in their copies too, or their disks were confirmed. When it returned, its atlas spread to all.
Deploys and revocations were then confirmed and had no effect, and a revoked token was served.

**Cause.** Atlases are ordered by a count of changes, and the forgotten history had counted further. With a lower count, the witness would have been sent only the changes since a version that it never had.

**Fix.** A leader of the atlas that has heard no other since its start first raises the version to 256 times the wall clock's second, as unsure voters do with their term. Whoever is below that is sent the whole atlas.
A proxy between the two versions logs the loss. It exits if it knows more proxies or shelves than the old disks did, since those numbers will be given again.

**Options that lost.**
- *Order atlases by their entry's term.* Pongs, reports, hellos and shelves' logs all compare plain versions. And confirmed disks elect in an ordinary term.
- *Stop the leader once it is refuted.* The forgotten atlas would still spread, and undo a revocation that was confirmed since.
- *Leap in every term.* It needs no condition, but each failover would send the whole atlas to every proxy.

**Tests.** `TestAForgottenAtlasDoesNotDisplaceTheOneThatWentOn`, `TestAnAtlasThatWentOnReplacesNoneWithForgottenProxiesOrShelves`.

**Cost.** After a power cut, each proxy is sent the whole atlas once, and versions have twelve digits.

**What is left.** There is no leap if that leader dies within its first moments, if it is a voter that never restarted, or while its voters disagree on the time.
The writes that only such a witness knew are lost, within [the bound](../../docs/guarantees.md#old-disks), and the status does not say so. We also had that bound too narrow: it left out a witness that was down when the copies were made.
