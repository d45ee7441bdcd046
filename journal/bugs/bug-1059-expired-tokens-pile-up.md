# Bug 1059: expired tokens piled up until nothing could be deployed

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** With 554 expired tokens of 7 KiB, a deploy of one line got 400, and so did a new token.

**Cause.** Only a new token of the same name replaced an expired one.

**Fix.** The controller drops them by `Atlas.Past`, which a jump of the clocks hardly moves. The last 64 stay, so that in most clusters a caller is still told that its token has expired.

**Test.** `TestExpiredTokensLeaveTheAtlasButNotOnAWrongClocksWord`.

**Cost.** An older one is called unknown, and revoking it takes `--if-exists`.
