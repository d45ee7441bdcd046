# Bug 198: joins under used names counted a voter of the atlas that had just died

State: fixed

Found by: a tester of the fixes of catching up

**How it showed.** One voter of the atlas restarted while two new proxies joined under the names of two running voters. Both were admitted, and the atlas stopped until `fletch confirm-disk`. So did it with two dead voters and one join.

**Cause.** The guard of [bug 152](bug-152-joins-shut-out-the-atlas.md) counted whoever had reported in the last 3 s, and shut out running voters down to a bare majority.

**Fix.** A join that would shut out a running voter waits until each other voter has reported since it came, or counts as down. It is refused while a removed voter is still in the group.

**Test.** `TestJoinsCountNoVoterOfTheAtlasThatHasJustDied`.

**Cost.** Such a join takes up to 1 s longer, or 3 s if a voter has just died, and they go one at a time.
