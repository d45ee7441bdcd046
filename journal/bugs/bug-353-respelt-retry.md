# Bug 353: a retry whose JSON was spelt anew was advised to run again

State: fixed

Found by: a review among other people's programs

**How it showed.** A purchase with `"Zo\u00eb"` was repeated under its ID with `"Zoë"`. It got 422, and the hint "leave out --id", which buys twice.

**Cause.** A receipt's fingerprint was of the arguments' bytes. Any JSON library may change those, when a request is stored in a queue and sent again.

**Options.**

| | Why not |
|---|---|
| Only mend the hint | The caller still cannot learn the outcome |
| Give the first outcome to any request with the ID | A reused ID would silently skip a different purchase |
| Make values canonical as they arrive | It changes what is stored, the order that a procedure sees, and 2.0 into 2. Older receipts would no longer match |
| RFC 8785 | It rounds numbers to floats, so two 64-bit IDs could count as equal |
| Let the holder compute a canonical fingerprint | No change of format, but up to 4.5 ms for each value, in the loop that all operations share |
| Two fingerprints in each receipt | Eight more bytes on every receipt |
| The API computes it, and the operation carries it | Chosen |

The canonical fingerprint is the old function applied to the respelt operation, so the two are equal for JSON that is canonical already. A receipt keeps the canonical one. A request matches if either of its two does, which covers
receipts of the first release. Numbers are compared by exact value, since JavaScript writes 2.0 as 2.

That alone would have broken an identical retry at a proxy that has yet to hear of version 2, and one whose procedure has been removed, since neither carries the new field. So after a 422 the API asks once more, with the canonical spelling itself.

An admin's command had the same fault, and there another spelling simply ran again. Its ID is now of the canonical path, query and body.

**Tests.** `TestARetryThatIsSpeltAnewGetsTheFirstOutcome` on real proxies, `TestEqualValuesAndNoOthersHaveOneCanonicalSpelling`, `TestARetryMatchesItsReceiptAcrossARaiseOfTheVersion`, `TestACommandInAnotherSpellingIsTheSameCommand`.

**Cost.** From `BenchmarkCanonicalOperation`, in one run on a shared machine, at the proxy that takes the request:

| Arguments | |
|---|---|
| a checkout's, `{"seats":2}` | 16 ns, and no more bytes |
| 66 bytes with an escape and unsorted names | 1.9 µs |
| 256 KiB of small objects | 4.5 ms |

**What is left.** A receipt from before version 2 matches only its first spelling, unless that was canonical. Another gets 422, whose text now says that the ID has run. So does a number that was rounded on its way.
An admin's command whose attempts straddle the raise to version 2 may be taken for two, if they reach proxies on different sides of it before the first has been agreed.

No design can mend the first two, and in both a 422 has no effect:

> A: a retry's 9007199254740993 is rounded to 9007199254740992. B: the ID is used again, for another order that has that number. The requests are the same, and B must get 422.

> A: an old receipt is of this request in another spelling. B: it is of another request. The receipt has only a hash of the first bytes, which are gone in both.
