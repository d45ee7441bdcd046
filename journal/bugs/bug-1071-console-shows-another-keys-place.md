# Bug 1071: the console shows one key's place under another key

State: fixed

Found by: a test of the pages in a browser

**How it showed.** With the console's proxy dead, a search showed the place of the key before. After the restart the value still said that it had failed.

**Cause.** While the proxy was silent, nothing drew that panel or the arrows.

**Fix.** They are drawn then too, as unknown. The value is asked for again when the proxy answers. A link with a token now also works if it is pasted into the open sign-in page.

**Test.** `TestAConsoleWhoseProxyHasDiedShowsNoOtherKeysPlace` and `TestALinkWithATokenWorksOnTheConsolesSignInPage`.

**Cost.** None.
