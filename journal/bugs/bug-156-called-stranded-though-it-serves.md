# Bug 156: a shelf that serves was called stranded

State: fixed
Found by: a tester of the fixes of backups

**How it showed.** Osaka and Tokyo could each reach Seoul, but not each other. The status said of Tokyo's shelves "STRANDED, and its objects are refused", while reads and writes at Seoul succeeded. 52a7f88 does the same.

**Cause.** Stranded meant that the atlas's leader has had no report from a leader of the shelf, and reports are not passed on through a third region.

**Fix.** If the atlas does not call a shelf's holder up, each voter that follows it asks it whether it serves, and says so in its own report. Such a shelf is not stranded, so `fletch recover` refuses it,
and the status names its holder and says to mend the network. Its voters stay as they are meanwhile, as before.

If no voter at all reaches the atlas's leader, the shelf is still called stranded. A recovery then cannot fence it, and is refused without `--assume-stopped`.
A proxy that cannot reach the holder still reports an outage of its own, since its clients are refused.

**Test.** `TestAShelfThatServesIsNotCalledStranded`.

**Cost.** Reports have a new field, which is empty while all holders are up.
