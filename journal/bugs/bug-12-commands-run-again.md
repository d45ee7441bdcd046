# Bug 12: an admin's command that was answered ran again later

State: fixed

Found by: the review at 52a7f88

**How it showed.** A client's first proxy was paused, and its second answered a deploy. The admin rolled that back. The first proxy resumed, and deployed it again. In the same way a removed issuer returned, and a new token was revoked.

**Cause.** The atlas knew a repeat only by its proxy and that proxy's number for the request. A client's attempts shared nothing.

**Fix.** All three clients send one `Idempotency-Key` with all attempts at a command. The proxy hashes it with the request, and the atlas remembers that among its last 256 commands.
An ID that is no newer than one that has been forgotten is refused. An ID from the future is kept until its date is near, since to forget it would shut out admins with the right time. Such IDs get half of the memory at most. [Bug 181](bug-181-future-id-locks-out-admins.md) changed which ID is forgotten.
A repeated deploy is told [its own version](bug-120-another-commands-answer.md). A repeated request for a token gets 410, since only the first was told a secret that works.
`recover-atlas` and `confirm-disk` do not pass the atlas's leader, so the client makes no second attempt at them after one whose outcome is unknown.

**Tests.** `TestADeployThatWasAnsweredIsNotCarriedOutAgainAfterItsRollback`, `TestAnIssuerThatWasRemovedStaysRemoved`, `TestARevocationThatWasAnsweredSparesALaterTokenOfTheSameName`, `TestAnAttemptAtADeployThatComesLateChangesNothing`, `TestARepeatedDeployIsToldItsOwnVersion` and `TestARepeatedRequestForATokenMakesNoOther` on real processes; `TestAnotherAttemptAtACommandChangesNothing`; `TestACommandsIDIsTheSameInAllItsAttemptsAndInNoOtherCommand`; in the Go client, `TestACommandHasOneIDInAllItsAttempts` and `TestACommandThatTheAtlasDoesNotRememberHasOneAttempt`.

**Cost.** The formats of the atlas and of a command have changed. An admin whose clock is further behind than the last 256 commands reach is refused, and told to check it. Speed was not measured.

**Attempts that failed.** Capping an ID's date at the proxy's time gave each attempt of a client with a fast clock a later date, so a forgotten command ran again. Hashing the token too told attempts apart when a client renewed its token between them.
