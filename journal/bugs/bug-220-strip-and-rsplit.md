# Bug 220: `strip("")` and `rsplit` were not as Starlark specifies

State: fixed

Found by: a tester of the clients

**How it showed.** `" a ".strip("")` gave `"a"`, and `"aaa".rsplit("aa", 1)` gave `["", "a"]`.

**Cause.** The interpreter takes an empty set of characters for none given, and looks for the separator of `rsplit` from the left.

**Fix.** Fletch corrects those results.

**Test.** `TestStringMethodsAreAsSpecified`.

**Cost.** `rsplit` with a limit goes over its string twice. Not measured.
