# Breaking the rules on purpose

**Problem.** The core had no tests of its own, and passing seeds do not show that a test would notice if a rule were
gone. Some rules matter only after three coincidences in a row.

**Choice.** Replacements of text through `go test -overlay`, each paired with one named story. Switches in the product,
even behind a build tag, would put the breakage beside the code that must be right; that was not tried. The price of
text is that it goes stale, so the ordinary tests check that every text still occurs exactly once. A breakage counts as
caught only if its test passes without it and fails with it: a compile error or a timeout is no verdict.

**What the first run showed.** 66 of 68 breakages were caught, in 2 min 14 s on four cores. Both survivors were stories
that passed for the wrong reason:
- A bucket that says "not found" of a name that it has lent was never asked, because arrows led around it. The story now
  cuts all power first.
- A taker that retires before an express give commits could not retire anyway: its buckets and notes were waiting for
  the same stalled giver. It took two more tries to remove every other obstacle.

A third was "caught" only because the broken group elected another first leader during set-up. That is why the command
prints what each test said. `make rules` lists today's breakages.

**Unsure words.** A model suggested that two old disks in turn could revive a paused leader. The code is a little harder
to fool: a leader that has just heard of a restart wants all five voters, so the story needs three old disks in turn.
With those it overwrote a committed entry, and a paused candidate won a term that already had a leader. Unsure words now
count for 2.4 s from when they were asked for. That is two leases, and a leader whose answers are slower than that
steps down anyway. So two old disks that return within seconds of each other's catching up count as simultaneous.
(The lease has since been [shortened](failover.md), and unsure words now count for 2 s.)

**A million receipts.** `go test ./test/story -run HotObject -v -receipts 1000000` moved the object from Osaka to
Frankfurt and wrote it there in 253 ms of simulated time, in a parcel of 20,704 bytes. With 50,000, the default, it was
253 ms and 28,040 bytes. The million takes 56 s and 2 GB, so the ordinary tests have it only for the archive alone.
