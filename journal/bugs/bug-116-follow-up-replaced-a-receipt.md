# Bug 116: a follow-up's receipt took the place of a client's

State: fixed

Found by: a tester of the clients

**How it showed.** A service paid for a hold under the ID that `ctx.later` had returned, with the same first key. The pending call was then said to have run, with the payment's result.
Once it had run, the payment's repeat got 422 `id_reused`, which invites a second payment.

**Cause.** A follow-up left its receipt under its own ID, which is a valid ID for a client too.

**Fix.** It leaves it under that ID with another UUID version (`OpID.OfRun`), which the API accepts from no client. `GET /v1/follow-ups/{id}` looks there.

**Tests.** `TestAWriteUnderTheIDOfAPendingCallKeepsItsOutcome` on real processes, `TestACallAndAWriteWithItsIDKeepTheirOwnOutcomes`.

**Cost.** The outcome of a follow-up that ran before the upgrade is no longer found.
