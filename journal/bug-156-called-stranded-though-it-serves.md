# Bug 156: a shelf that serves is called stranded

Known issue: While a region cannot reach that of the atlas's leader but does reach a third, `fletch status` calls its shelves stranded, though they serve clients of the regions that reach them. Try a read there before you run `fletch recover`.

State: open
Found by: a tester of the fixes of backups

**How it showed.** Osaka and Tokyo could each reach Seoul, but not each other. The status said of Tokyo's shelves "STRANDED, and its objects are refused", while reads and writes at Seoul succeeded. 52a7f88 does the same.

**Cause.** Stranded means that the atlas's leader has had no report from a leader of the shelf, and reports are not passed on through a third region.

**Fix.** None has been tried. A voter that hears its leader could say so in its own report.

**Test.** `TestAShelfThatServesIsNotCalledStranded`.
