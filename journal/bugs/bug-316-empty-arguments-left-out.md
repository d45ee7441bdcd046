# Bug 316: a call's answer left out a follow-up's empty arguments or value

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** `{}`, `[]` and `""` were told as None is. What was stored and run was right.

**Cause.** The answer's encoder takes `omitempty` to mean empty JSON.

**Fix.** The two members are left out only if they are not there.

**Test.** `TestACallsAnswerShowsEmptyArgumentsAndValues`.

**Cost.** None.
