# Testing procedures without a cluster

## The problem
`fletch try` ran one call, and only listed its follow-ups. It had no clock to set, `print` did nothing, and an error had one line and no stack.
So whoever wanted to test a hold that expires had to write a cluster's stand-in. We had done that three times ourselves, in Go, for the storefront, the library and the shop,
on packages under `internal/` that no user can import. Each copy was a little wrong. The storefront's gave every object version 1, took any keys and any size of arguments,
and reported as "rejected" the calls that a cluster refuses with 403.

## What a test runs on
| Option | A test takes | |
|---|---|---|
| `fletch dev` and a client | 5 s to start three proxies, and a real minute for a hold to expire | It is the product, but its clock cannot be set, and the order of follow-ups cannot be chosen |
| The simulator | not built | It has the real holder. But it would link the simulator into the product, a failure would be buried in elections, and the time that a call sees would depend on simulated round trips |
| **The interpreter and the API's parsers, on a map** | about 1 ms | Chosen |

Package `offline` calls the API's own code for a request's body, a user's claims and her rules, and the interpreter for the rest. What it has to repeat is small:
a write adds 1 to a version, a follow-up that is due runs once, and one with an error has failed. `TestFletchTestAnswersAsAClusterDoes` makes 29 calls on three real proxies,
and has the real `fletch test` demand the same outcomes, results, reasons, rises of versions and final objects. On its first run it found one difference: the stand-in
sent `"read":[]` where a client leaves it out, which moved the limit on a user's body by ten bytes.

`fletch try` now runs on the same package. Its own reading of keys and JSON is gone, and with it [bug 440](bugs/bug-440-try-mends-what-a-cluster-refuses.md).

## Decisions
**Tests are in Starlark,** and not in each client's language. One runner serves users of all three, and CI needs only the program. The test's own code runs unmetered, since
a million steps would not do for a test of 150 random calls.

**The clock of processor time is left out.** With it, the same seed could pass on one machine and fail on a busy one. Steps stop nearly every call that time would.

**Seeds are 1 to 20, and not drawn afresh.** A fresh seed finds more over the months, but fails a build that changed nothing. A test is repeated only if a draw had
more than one outcome, so most run once. Twenty is few: our first test of the runner waited for one of the six orders of three follow-ups, and seeds 1 to 20 never drew it.
I suspected that neighbouring seeds were alike, but 6,000 seeds gave each order 965 to 1,024 times. It was the 2.6% chance. `--seeds` is there for CI.

**`t.advance` stops at each due time.** The other way is to shuffle all that falls due within the whole span, which a cluster's promise allows. But a job that
runs every minute would then run once or twice in an hour's advance, which nobody expects. A test gets late follow-ups by `t.set_time`.

**A call must succeed unless the test says otherwise,** as an exception fails a test elsewhere. Even `t.try_call` fails the test on an error in the procedure, so that random tests cannot swallow bugs.
My first version let `t.refuses("no rule", "shop.hodl")` pass, since a cluster gives a user the same 403 for a procedure that does not exist. Such a test guards nothing, so a missing procedure now always fails.

**Only `shop.star` is deployed for `shop_test.star`.** To deploy every file of the folder would also deploy helpers and old versions.

**`print` in a procedure costs no steps,** as on a proxy, or a call could pass in production and fail in its test. But a list that contains itself 2¹⁰⁰ times would then hang the runner. So printing has a meter of its own,
and falls silent when that is used up. On a proxy it costs one more test of a pointer.

## Times
The first twelve tests of the storefront, of which six depend on the seed, copied into that many folders. These are whole commands, the median of three, on three cores of a machine with a load of 60 on 32.

| Tests | With one seed | With the default 20 |
|---|---|---|
| 12 | 0.05 s | 0.15 s |
| 120 | 0.22 s | 1.0 s |
| 1,200 | 1.2 s | 6.9 s |

In a profile of the storefront's whole suite, three quarters of the runner's time was in the procedures themselves. Tests run one after another, but [their seeds now run side by side](runs/building-at-ten-times.md).
