# Bug 231: a removal said that there was no such name, and had removed it

State: fixed

Found by: a reading of the operator's commands

**How it showed.** In a test of the commands. An issuer, an endpoint or a token was added just after `remove` or `revoke` had listed them. The command deleted it, and failed with "no issuer has that name".

**Cause.** Since [bug 216](bug-216-ask-again-does-not-confirm.md) the removal is sent whatever the list has, and the list alone decided what was said.

**Fix.** If the name is not listed, the command removes a name that nothing can have, which waits for earlier commands just as well. Then it lists again, and removes the entry only if it is there.

**Test.** `TestARemovalThatFindsNoSuchNameHasRemovedNothing`.

**Cost.** One more listing for a name that is missing. The log has that command as the removal of `(none)`.
