# Bug 1141: a procedure's error could put a value into the log

State: fixed

Found by: a review of the manual's warnings

**How it showed.** The holder logged the latest message, such as `key "12 Rose Lane" not in dict`. No erasure reaches a log.

**Cause.** The interpreter's messages quote their operands, and `fail` says what it is given.

**Fix.** The log has the file and the line, as a user's answer has. Taking out only what is in quotes would have left numbers, and all of `fail`'s text.

**Test.** `TestTheLogHasAnErrorsLineAndNoValue`.

**Cost.** To see the message, an operator makes the call with a service token, or with `fletch try`.
