# Bug 122: the TypeScript client dropped a condition that was `undefined`

State: fixed

Found by: a tester of the clients

**How it showed.** Two callers took one lock with `if: {[key]: seen?.version}`. A txn with `put: {a: undefined, b: 1}` wrote only `b`. `NaN` was stored as `null`, and a `Map` as `{}`.

**Cause.** Encoding as JSON leaves out or changes such values without a word.

**Fix.** The client refuses them before it sends anything, and `ifVersion: undefined` too. Inside a value, a member that is `undefined` is still left out, as is usual for optional ones.

**Tests.** "a write that would lose a condition or a value on its way is not sent", in `silence.test.ts`.

**Cost.** Code that passes `ifVersion: undefined` for no condition must leave it out. A txn's values are encoded twice.
