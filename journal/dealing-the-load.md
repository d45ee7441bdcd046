# One generator had all of Osaka

**The problem.** In real runs of `flapping-region` the generators fell 0.9 to 2 s behind, and held back 250,000 operations. Regional reads of healthy
regions were as slow as Osaka's checkouts. Doubling the generators' cores had not cured it.

**Wrong guess.** We blamed the processor time of TLS handshakes. In a profile they are 16% of a generator that uses one core. The reports had the better clue: 51,443 attempts
`interrupted`, which happens only when a generator's 13,500 slots are all in use.

**The cause.** Generators were dealt whole regions. Osaka sends 13,700 operations a second, so one generator had 19,600 and the others about 9,000. When Osaka hung, that one used up its slots
in a second, and its three other regions waited too. Even while Osaka was only slow, each of its proxies needed some 350 connections more at once, and was allowed to dial two at a time.

**What changed.**
- Generators are dealt the shoppers of single proxies, so each has a tenth of every region. Carts already belonged to proxies. A hold now waits in a queue of its region *and generator*, and visitors' carts are numbered apart.
  With one generator, and in the timed simulator, every draw is as it was.
- A generator opens connections for a second without answers before it plays, up to its slots. It used to open them for a quarter of a second. Real shoppers have theirs open.
- A busy proxy gets one more turn to dial for each 128 of those. That also halves the time that opening them takes.

No rule of retrying, waiting or checking changed.

**How it was measured.** Without Fletch: the first of ten generators played `flapping-region`'s traffic, unscaled, against 400 TLS ports of a fake whose handshakes take 5 ms. All that concerned Osaka
took 0.3 to 0.7 s longer for 4 s, and later hung for 3 s. Each figure is one run, on a machine of 32 cores with a load average of 27 to 82, so the tails are noisy.

| Generator | Slow: held back | Hung: held back | Late at p99, ms | Other regions' reads at p99, ms | Interrupted |
|---|---|---|---|---|---|
| as it was | 24%; 24% | 69%; 73% | 2,291; 18,794 | 2,449; 9,433 | 28,833; 62,133 |
| whole regions, with more connections and dials | 0.5% | 71% | 18,533 | 3,019 | 61,390 |
| dealt by proxy, with more connections | 0.02% | 1.6% | 22 | 41 | 434 |
| **and more dials** | 0.04%; 0.04%; 0.05% | 3.0%; 3.0%; 4.0% | 125; 127; 58 | 185; 208; 126 | 430; 463; 482 |

In the two runs that were 18 s late, handshakes timed out, probably because the fake had run out of files too. The last row was worse than the one before, but the machine was twice as busy then.
We kept the dials because opening the connections took 3 s in place of 7, and have not shown that they help the play.

**Left.** A hang of three seconds in the busiest region nearly fills every generator's slots, so a longer one, or a busier region, needs more `--generators`. `held_back` says when.
