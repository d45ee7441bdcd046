# Bug 442: a misspelt name in `ctx.later` was deployed

State: fixed

Found by: writing a shop as a new user would

**How it showed.** `ctx.later(0, "typo.expier", …)` deployed, and then every call that reached the line had an error. For another module's procedure the call even succeeded, and only its follow-up failed.

**Cause.** The name was looked at only when the line ran.

**Fix.** A deploy finds the names that are literals, or globals that are literals, and checks them against the source itself and the modules that are deployed.

| For a module that is not deployed | |
|---|---|
| refuse | The shop names the library, which is optional, and the library names the shop. Neither could be deployed first |
| refuse if the function is one of the module's own, as in "shpo.expire" | The library has an `expire`, and schedules the shop's |
| **accept, and have `fletch deploy` note it** | |

The check is no part of compiling, so a stored module with such a name still loads, and can be restored or rolled back to. A repeat of a deploy that has succeeded is not checked again:
the other module may have changed meanwhile, and a refusal would be false.

**Tests.** `TestAMissingTargetIsFoundHoweverItIsWritten`, `TestADeployThatNamesAMissingProcedureIsRefused`.

**Cost.** Two modules that each gain a procedure which the other schedules take three deploys. A deploy may still remove a procedure that another module names, and a computed name is not checked.
