# Bug 71: `getattr` with a default took an unreadable value for none

State: fixed

Found by: the review at 52a7f88

**How it showed.** With `getattr(o, "value", None) or {"visits": 0}`, an account with 41 visits and a field of `1e999` became `{"visits":1}`.

**Cause.** Starlark's `getattr` answers any error with the default, and a value that cannot be parsed is such an error.

**Fix.** The wrapper of `getattr` reads an object's field first, and passes an error on.

**Tests.** `TestGetattrDoesNotTakeAnUnreadableValueForNone` on real processes, `TestNoBuiltinHidesThatAValueCannotBeRead`.

**Cost.** None.
