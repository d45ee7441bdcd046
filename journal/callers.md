# Callers: a shopper's own token

## The problem
Someone who tried Fletch as a new user made the storefront token that our own documents showed, and bought ten seats for ten cents. The token
could call any procedure, and so `shop.reprice`. Closing that would have left three more holes:

- A checkout that left out the price book paid the face price.
- The shop found its price book by a `kind` in the value, so any object that a caller could write could pose as one.
- A token's prefixes are fixed, so one for `cart/` opens every cart, and none could go to a browser.

[The guide](../docs/callers.md) says what was built. This file says why.

## Where an issuer's keys are
| Option | The issuer is down and a proxy restarts | Fetches under forged key IDs, at 400 proxies |
|---|---|---|
| each proxy fetches and caches, as `keyfunc` does | all its users get 401 | 400 in each interval of its limit |
| keys in the atlas; one proxy polls every 2 s | fine | none extra, but 43,000 a day for ever |
| keys in the atlas; a proxy claims the right to fetch by a command | fine | one. But a command that is turned down makes a version too, so up to 400 new atlases in each interval |
| **keys in the atlas; its leader fetches each minute, or when a proxy asks** | fine | one in 2 s, and no new atlas unless the keys have changed |

Only the last was built. The core decides when to fetch, so the simulator can check the pace, and the shell does the HTTP.
Fetched keys name the version of the record that they replace. Without that, a slow fetch by a former leader brings back a withdrawn key:
with the check taken out, the simulator shows it within 40 seeds.

A token with an unknown key waits up to 3 s, so that an issuer which signs the moment that it publishes causes no 401. After a wait in vain,
none waits for 10 s, or forged tokens could hold connections for good. In the first version each waiting token polled the atlas every 20 ms by
itself. That was outside the throttle, and 18,000 connections would have woken the proxy 900,000 times a second. They now share one wait.

With fetching gone from the library's job, what is left is reading JWKs and checking signatures. `go-jose` does both, has no dependencies, and demands
a list of algorithms. `golang-jwt` would have needed a second library for JWKs, whose newest version needs a newer Go than ours.

## Where the rules are checked
At first sight the origin is enough. But a holder may run a *newer* module than the origin has. So a call that was allowed under yesterday's rules could run
code that was written for admins only. Running only the origin's version would mean keeping old modules. Instead the operation carries the user's claims,
about 100 bytes, and the holder checks again, in 0.2 µs. That also gave `ctx.caller` its claims. The origin still checks, so that a forbidden call gets 403 and goes no further.

The rules are calls in the module's source, and not a second file, because then they cannot be deployed apart from the code.

## Patterns
- **Variables and claims look alike**, as `{e}` and `{sub}`. If every name that the token lacks were a variable, a typing error or a missing claim would
  allow everything. So one letter is a variable, anything longer is a claim, and a missing claim fits nothing.
- **A claim is compared, and never pasted into a pattern.** It must be a whole segment, since `{a}-{b}` can be split in two ways.
- **Odd characters are escaped and not refused.** Refusing was simpler, but Auth0's subjects have `|` and others are e-mail addresses.
- **Two issuers can both have a user `7`.** Kubernetes puts a prefix before the name. Ours is kept apart by `::`, which no escaped text contains,
  and a second issuer is refused until it has one.

## Inventing regions
`cart/{sub}@*` fits 41 keys. A procedure that opens a cart on first use would give her 41 carts, and a limit of four tickets would be 164. Forbidding `@*` would
not do, because her cart's region is known only to whoever made it. So a key that she was free to choose must exist, unless the rule says otherwise.

Naming an absent key still leaves a stub for a while. We considered reading each key before the call, which costs a remote checkout a second round trip, and refusing at
the bucket, which needs a committed receipt to be a true refusal. But a stub is about as large as the receipt that any call leaves. So it is enough that she cannot
make sixteen for the price of one: each absent key costs a second of her rate. That leaves her about one a second at each proxy, beside twenty receipts.

## Her IDs
Adding her name to a receipt's fingerprint keeps others from reading it. But a thief who sent her ID first would make her own call fail with 422.
Keying receipts by both would have touched every place that knows an ID. So the API replaces the ID's 74 random bits by a hash of the ID and her name, and
keeps its date. Merely XORing her name in would let a thief compute the ID that collides. The fingerprint has her name too, but not her other claims, which a new token may change.

## Limits in bounded memory
A rate is one time for each caller: when she will have paid for what she has sent. A caller who has paid needs no entry. At 100,000 entries those who
owe least are forgiven, because evicting the oldest would let a crowd wipe out an attacker's debt. Verified tokens are forgotten at random, because evicting the oldest
misses every time when slightly too many take turns.

`fletch-lab attack`, with 1,000 pipelining connections for 20 s, three regions of two, on a busy machine. No run had an election or a failed operation:

| Attack | The neighbour's local p99, ms | The attacker got |
|---|---|---|
| `one-user` | 28.3 → 31.0 | 492 reads, which is her rate, and 30,845 times 429 |
| `forged-signatures` | 30.0 → 30.5 | 44,660 times 401 |
| `forged-keys` | 24.8 → 27.0 | 55,044 times 401 |

## What it costs
The goal is at most 10% of an operation's 350 µs. All figures are from a machine that was busy with other work.

| `BenchmarkVerify`, µs | ES256 | RS256 | EdDSA |
|---|---|---|---|
| a token's first sight at a proxy | 105 | 67 | 74 |
| a later one, among 100,000 | 1.2 | 1.4 | 1.1 |

A whole request through the API takes 5.9 µs with a known JWT, and 4.5 with a service token (`BenchmarkUsers`).

Then `peak` on eight real proxies, with `--scale 0.02 --shoppers 2000`. That is the 375 operations a second and the 250 shoppers that each of 400 proxies would have.
These are µs of CPU for each operation, in three runs, and every history was checked:

| `--jwt` | the first 6 s, in which 19% of operations bring a new token | the next 24 s, with 1% |
|---|---|---|
| `none` | 604, 705, 674 | 610, 605, 564 |
| `ES256` | 918, 754, 771 | 642, 584, 565 |
| `RS256` | 576, 714, 740 | 563, 451, 552 |
| `EdDSA` | 815, 785, 814 | 601, 545, 612 |

The noise is larger than the effect, so we also took one proxy's profile. Tokens, rules, rates and shares were 1.2% of its time, which was only 4 samples. With
`--shoppers 200000`, so that 56% of operations brought a new ES256 token, they were 15.6%: about 170 µs for each first sight. **So the goal holds once tokens
are known, and is missed while more than about one operation in five brings a new one**, as in a sale's first seconds. Checks take turns at the throttle, which allows
a proxy about 3,000 a second.

## The shop
It now goes by keys. The first attempt derived the counter's and the blocks' keys from the price book's, with `partition` and `startswith`. Each method call costs
several allocations in Starlark, and a checkout went from 61 to 101. Slices and `in` brought that back to 64. Only the box office writes under `event/`, so once a key
is known to be there, the event number in its value can be believed.

| Best of 25, µs | hold | edit | basket | checkout of a hold | outright | two blocks |
|---|---|---|---|---|---|---|
| by `kind` | 6.4 | 2.5 | 17.7 | 9.8 | 10.5 | 16.3 |
| by key | 6.3 | 2.4 | 17.3 | 11.3 | 11.4 | 18.3 |

So a checkout is 1 to 2 µs dearer, which is under 0.1% of `peak`'s CPU.
