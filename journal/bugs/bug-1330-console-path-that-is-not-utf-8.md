# Bug 1330: a console's path that is not UTF-8 got 500

State: fixed

Found by: a test of other fixes from outside

**How it showed.** `GET /console/caf%E9` got 500, and `caf%C3%A9` got 404.

**Cause.** Go's file systems call such a name invalid, which its file server takes for a failure of its own.

**Fix.** It gets 404.

**Test.** `TestAPathThatIsNotUTF8IsNotFound`.

**Cost.** None.
