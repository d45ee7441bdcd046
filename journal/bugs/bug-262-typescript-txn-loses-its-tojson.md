# Bug 262: TypeScript ignored the `toJSON` of a txn or call that was an instance of a class

State: fixed

Found by: a tester of the fixes of the clients

**How it showed.** Such a txn committed without its conditions, and a call lost its `args`.

**Cause.** The fix of [bug 246](bug-246-getters-were-not-sent.md) copied the object, which dropped its class's `toJSON`.

**Fix.** The client applies `toJSON` first, and checks and sends the result. So it does for an endpoint.

**Test.** "a txn, a call or an endpoint with toJSON is sent as that says", in `clients/typescript/test/retry.test.ts`.

**Cost.** None.
