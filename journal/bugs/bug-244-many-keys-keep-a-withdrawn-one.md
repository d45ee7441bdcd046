# Bug 244: an issuer with over 32 keys kept its withdrawn keys valid

State: fixed

Found by: a tester of the clients

**How it showed.** A registered issuer withdrew a key and published 33 others. Tokens of the withdrawn key were accepted for as long as that lasted.

**Cause.** A set of over 32 keys, or over 256 KiB, counted as a failed fetch, which changes nothing.

**Fix.** The known keys that are still published stay, and new ones fill the room that is left. If some do not fit, the fetch still counts as failed, so the alert fires. `fletch issuer add` again does the same. A document may have 4 MiB, which is thousands of keys, and one key 8 KiB. A larger document still counts as an issuer that is down.

**Test.** `TestAKeyIsWithdrawnHoweverManyOthersArePublished`.

**Cost.** None.
