# Bug 272: the advice to a minority that was cut off did not say what was at stake

State: fixed

Found by: a reading of the recoveries and the operator's advice

**How it showed.** On real proxies. Two of five were cut off, and `fletch status` there advised `recover-atlas` with `--data`. The command succeeded, and the three healthy proxies exited as removed. Every shelf was left with two voters of five.

**Cause.** The advice named its condition, "gone for good and not just cut off". It said neither that the proxy cannot tell, nor how to find out, nor what a mistake costs.

**Fix.** It says all three. The command itself must take the operator's word, since a cut and a loss look the same from inside.

**Test.** `TestAMinorityIsWarnedBeforeItIsAdvisedToRecoverTheAtlas`.

**Cost.** None.
