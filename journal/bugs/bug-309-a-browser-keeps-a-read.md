# Bug 309: a browser answered a read with a service token from its cache

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** In Chromium, after the Back button, `get()` returned version 1 although version 2 had been confirmed.

**Cause.** Only answers to users had `Cache-Control: no-store`.

**Fix.** Every answer to a request that needs a token has it. Four routes no longer set it themselves.

**Test.** `TestABrowserKeepsNoAnswerToAServiceToken`.

**Cost.** 25 more bytes in each answer to a service token.
