# Bug 1066: a misspelt reason passes mypy

State: open

**For users.** A misspelt reason passes mypy, unless that is run with `--strict-equality`.

Found by: a test of an application engineer's work

**How it showed.** `reason("shop.hold", error) == "sould out"` passes, unless mypy has `--strict-equality`. It breaks PROC-N4.

**Cause.** Plain mypy lets any two values be compared.

**Fix.** None. A subclass of `str` whose `__eq__` takes only the declared reasons was tried, and mypy still passed the mistake. A function that takes the reason as an argument would be checked, but that is a new interface, and leaves this one as it is. The manual now names the flag.

**Why no generated file can mend it.** If the left side's `__eq__` does not take a string, mypy tries the string's own, which takes any object. So it passes `x == "sould out"` whatever the type of `x`.
mypy 1.0.1 passed it for an enum, for a class whose `__eq__` is `None`, and for one whose `__eq__` takes only the right text, although it refused a direct call of that last method. A `# mypy:` comment holds only for its own file.

**Test.** `TestMypyFindsMistakesWithoutItsStrictFlags` is expected to fail.
