# Bug 206: TypeScript did not check what `toJSON` returns

State: fixed

Found by: a tester of the clients

**How it showed.** A value whose `toJSON` returned a `Set`, or was `async`, was stored as `{}`.

**Cause.** The library that writes JSON calls the check of bug 169 before `toJSON`, where `JSON.stringify` calls it after.

**Fix.** The check calls `toJSON` itself, and judges the result.

**Test.** Three more cases of "a write that would lose a condition or a value on its way is not sent", in `silence.test.ts`.

**Cost.** None.
