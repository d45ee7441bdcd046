# Bug 169: TypeScript stored a Promise as `{}`, and an invalid Date as `null`

State: fixed

Found by: a tester of the fixes of procedures and clients

**How it showed.** A `put` whose value lacked an `await` succeeded, and replaced the object with `{}`. An `Error`, a `RegExp` and an `ArrayBuffer` went the same way.

**Cause.** The fix of bug 122 listed the kinds to refuse: `Map` and `Set`.

**Fix.** The client lists those to take: arrays, ordinary objects and instances, valid dates, and whatever has `toJSON`. It refuses any other object before it sends anything.

**Tests.** In `silence.test.ts`: "a write that would lose a condition or a value on its way is not sent", and the control "dates, instances and whatever has toJSON are sent".

**Cost.** Typed arrays, boxed primitives and instances that set `Symbol.toStringTag` are refused too, unless they have `toJSON`.
