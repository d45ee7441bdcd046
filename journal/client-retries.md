# When a client may say "refused"

## The problem
A shop that hears "refused" tells the shopper that nothing was bought. So the client may say it only if no attempt,
at any proxy, can still take effect.

## The options
1. **Report the last attempt.** Wrong: a 503 after a timeout says nothing of the timeout.
2. **Call every network error unknown.** Safe, but a cluster that is simply not running would never give a clear answer.
3. **Tell a failed dial from a broken exchange by the error.** Wrong in Go, and not obviously. `net/http` itself resends
   a request that has an `Idempotency-Key` when a connection that it has used before breaks. The caller sees only how the
   second copy fared, which may be a failed dial or a 403, while the first is being committed.
4. **Count the connections that an attempt was given**, with `httptrace`. None means that it never left. More than one
   means that a copy's fate is unknown, whatever the answer to the last.

We chose 4. `TestAHiddenResendIsADoubt` fails without the second half of that rule.

The rest follows from the same care. A refusal waits for the attempts still under way, since one may succeed. A status
without Fletch's problem document came from something in between, and is unknown. A token is not created again after an
unknown outcome, because its secret cannot be told twice.

The TypeScript client has no such trace in `fetch`. It says refused only for a failure to resolve or connect, and
unknown for everything else, which errs on the safe side.

The Python client uses `http.client`, which never resends and connects in a step of its own, so it knows what has left. It has two other troubles.
- A thread cannot be cancelled, so an attempt that was still connecting could send after its caller had been told "refused". Each attempt therefore
  takes a lock before it sends, under which the end of the operation shuts it out or learns that it has sent. `test_nothing_leaves_after_a_refusal` shows that.
- Nothing reads an idle connection, so one that the proxy has closed would turn the next write into a doubt. It is checked just before use.
