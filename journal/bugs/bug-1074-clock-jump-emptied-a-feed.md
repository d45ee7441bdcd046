# Bug 1074: a jump of the clocks emptied a feed

State: fixed

Found by: a test of clocks from outside

**How it showed.** Four clocks of six were eight days ahead for 4 s. A feed lost all its changes with no gap, and `revert` restored a bad value.

**Cause.** Records expired by the wall clock. The hidden gap was [bug 1002](bug-1002-raised-keep-hid-a-gap.md).

**Fix.** They expire only if `Env.Past` agrees. A change is dated by that time if the clocks are over 10 s behind it, since it would otherwise expire once they are repaired.
`revert` refuses changes that are dated in the future, which `--until` would miss.

**Test.** `TestWrongClocksEndNoRecord`, in both directions.

**Cost.** After the whole cluster has been down, changes outlast `--keep` by up to that long. Proxies that start with clocks a day later cannot tell whether a day has passed.
