# Bug 1072: an offline tab takes a seat, and hides it

State: fixed

Found by: a test of the pages in a browser

**How it showed.** The seat was held, the tab did not show it, and said "Still working on it…" without end.

**Cause.** A call waits for the watch to bring its change, and the watch had ended.

**Fix.** A page whose watch has ended makes no calls, and asks to be reloaded.

**Test.** `TestStorefrontWhenThingsFail`.

**Cost.** None.
