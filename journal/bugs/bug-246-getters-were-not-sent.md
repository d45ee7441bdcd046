# Bug 246: TypeScript dropped a txn's `if` that was a getter of a class

State: fixed

Found by: a tester of the clients

**How it showed.** Such a txn committed without its conditions. A call's `args`, an endpoint's `secret` and a purchase's `signal` were dropped in the same way.

**Cause.** JSON and spreading take only an object's own enumerable fields.

**Fix.** The client reads those fields by name. It refuses an `if` or a `put` that is not a plain object.

**Test.** "a field that is a getter of a class is sent, or else refused", in `clients/typescript/test/retry.test.ts`.

**Cost.** An instance of a class can no longer be a txn's `if` or `put`.
