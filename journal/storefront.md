# The storefront

**The problem.** Built as a new user would build it, a storefront needed five polling loops and a backend. Watches, follow-ups and users' tokens
were meant to remove both. [examples/storefront](../examples/storefront) is the test of that, and is also the code that newcomers will copy.
So each choice below went to the design with the least to explain. None was decided by speed, and the storefront has not been run under load.

## Its own procedures
The [shop](../examples/shop) is the benchmark. It sells the best free seat in one step, keeps no orders, and has carts that a service creates. Adding
chosen seats, a queue and payments would have changed what every report measures. The storefront's module is separate, and is about 140 lines.

## Four tickets a person
| Option | |
|---|---|
| a limit in each cart | `cart/{sub}@*` has a key for every region, and each would have its own four |
| carts, and a counter for each person | two objects to keep in step, and every call must name both |
| **one account, whose key has no region** | the rule leaves her no choice of key. The count is worked out from her holds and orders, so it cannot drift |

The price is that her account is not born in her region. It moves there if she uses it enough.

## The waiting room
| Option | |
|---|---|
| a fixed number inside | somebody must notice that a shopper has left, which takes heartbeats or another timer |
| a recurring job that raises "now serving" | it must be started and stopped, and every hold must read the door, which ties all sections to one holder |
| a time of entry, compared with `ctx.now` | the least code, but the page must act on a timer of its own, and cannot show the line moving |
| **a follow-up for each turn** | `join` schedules `admit`, which writes her account. A hold touches only the account and one section |

## Payment
A shopper's browser carries the order's details to the bank, so the bank's confirmation may name any account, order and amount.

- **Which keys does `confirm` write?** If it wrote the sections, the payer would choose which. So the account alone says who owns a seat, and
  follow-ups change the map afterwards. The seat stays held until its follow-up runs, so their order does not matter.
- **How is a repeat recognised?** An operation ID is remembered for five minutes, and banks retry for days. Our first plan kept the payment's ID in the order.
  That leaves a payment for an unknown order unrecorded. A shopper can work out her next order's ID, pay for it beforehand, be refunded, create the order, and wait for the
  bank to repeat itself. So each payment has an object of its own, which records the first verdict.
- **Why is a late payment not honoured if the seats are still free?** It would have to check the limit and every section again. A refund is always right.

## Getting the client into the page
| Option | |
|---|---|
| bundle it during the build | building Fletch would need Node |
| load it from a CDN | it is not published, and `fletch dev` should work offline |
| a small client written for the page | it would not show that the real one works in a browser, and would lack its failover |
| **commit a bundle** | 23 KB from esbuild. `make clients` fails if it differs from the sources |

The page has no framework and no build step. Its only timer redraws the countdowns.

## A shopper's clock
An operation ID is dated by the client, and the cluster refuses one that is over a minute ahead. That suits servers. In a browser whose
clock was an hour fast, the page could not even join the line.

| Option | |
|---|---|
| let the proxy make the ID | if that answer is lost, the retry is another operation |
| allow more lead | receipts are kept that much longer, and some clock is always worse |
| the `Date` header | it is one machine's clock, in whole seconds |
| **`Fletch-Time` in answers to users** | the cluster's time, which the proxy has just read to check her token |

The client does not simply adopt that time, because an answer may have taken seconds. The proxy read its clock between the request and the answer,
so the client moves its offset only as far as that demands. A clock that is right is never touched.

## Living in `fletch dev`
A dev cluster is also where users try their own issuers and endpoints. Only one issuer may be without a namespace, so the stand-in has one (`guest`).
Its endpoints' names begin with `storefront-`, and its origin is added to those that are there.
