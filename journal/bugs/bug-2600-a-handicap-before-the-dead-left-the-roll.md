# Bug 2600: the simulator struck a region while the dead were on the roll

State: fixed

Found by: `fletch-lab sim --seed 1085977496470`, at 4aecb8b34. Later builds play that seed differently

**How it showed.** With one region of three crashed, two messages stayed unsent, and after ten seconds no shelf answered a listing.

**Cause.** The simulator's, and a sibling of [bug 2281](bug-2281-a-handicap-met-the-storms-last-fault.md). Two proxies of Tokyo died at 5.7 s. Their voters were soon replaced, so the cluster settled.
But they stayed on the roll. Each new leader of the atlas counts `--replace-after` anew, and the last began at 15.3 s, so they were due to leave at 24.3 s.
Seoul crashed at 23.4 s. Five of the roll's ten were then gone, and the rest could neither prove anything nor change the roll. That is [the stated bound](../../docs/guarantees.md#one-cluster).

**Fix.** If the dead and a handicap's victims would be half of the roll, the handicap waits for the roll to change, at most twice `--replace-after`, and for the cluster to settle. Then it begins in any case, with the same victims and limits.
Wrong clocks and slow disks never wait, since their victims answer. With that change, the seed passes at 4aecb8b34.

**Test.** `TestAHandicapWaitsOnlyIfItWouldTakeHalfOfTheRoll`.

**What is left.** "Settled" in `fletch status` does not mean that the dead have left the roll.
