# Bug 373: a seed asked for more than its lowered thresholds allow

State: fixed

Found by: one of 1,951 fresh seeds at 05ba4da6

**How it showed.** Seed 571961045395 left 858 operations unfinished, 90 s after its faults. No answer was wrong.

**A wrong guess.** The plan names a stuck disk, and the last status had a holder that counted only itself as healthy. We took the two for cause and effect.
But the disk sticks only after this check, and that holder had been elected 0.3 s earlier.

**Cause.** It is the simulator's. The seed sends 3,630 writes to one key, and lowers the room for waiters from 16,384 to 7, and a first window from 16 to 2.
The key had moved, so each retry waited 300 ms for the archive that it had left behind. Two waiters of each origin came to 30 writes a second, steadily, until the time was up.
With either threshold as in production the seed passes, and with two others put back it still fails. Production's thresholds allow 54,000 such searches a second.

**Fix.** A seed that has both a rush and lowered thresholds gets the time that two waiters of each origin need for it: `rushAllowance`. It gets that only while the backlog keeps falling by ten a second. That is under one seed in a hundred. All others keep their limit.

**Test.** `TestOnlyARushUnderLoweredThresholdsGetsMoreTime`. `TestARushUnderLoweredThresholdsEndsWithinItsAllowance` runs the seed.
