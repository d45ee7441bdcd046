# Bug 1035: TypeScript stored `2 ** 60` as another integer

State: fixed

Found by: a test of building an application from the manual

**How it showed.** `put(key, 2 ** 60)` stored 1152921504606847000, and not 1152921504606846976.

**Cause.** JavaScript writes a number's shortest digits, and pads them with zeros below 1e21. Every reader takes that for an exact integer.

**Fix.** Such a number is written with its own digits. To refuse it would have broken programs that store `1e16`.

Python writes such a float with an exponent. Go's `encoding/json` pads as JavaScript does, a `float32` from 2^24 on. The Go client finds such floats in the value, and puts their own digits into the JSON.
It refuses a value in which another number has the same padded digits. A type with its own `MarshalJSON` is written as it says.

**Tests.** `numbers.test.ts` and `TestALargeFloatIsWrittenWithItsOwnDigits`.

**Cost.** A stored request with such a number gets 422 if one release of the client sends it first, and the other repeats it. The Go client makes one more pass over each body.
