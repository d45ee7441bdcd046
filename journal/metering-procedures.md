# Bounding a procedure's time and memory

**The problem.** A procedure runs on the holder's only thread. Starlark's step limit counts instructions, and its source
shows that one instruction may allocate 16 GiB (`[0] * 1000000000`) or never finish (hashing a tuple that shares its
halves 60 times). Go cannot stop a goroutine or cap its memory, and a limit in wall time would make the simulator's runs
differ.

**Options.** A process of its own would add a round trip to a call of some microseconds; a fork of the interpreter would
have to be kept up for good. Neither was built. We rewrite the syntax tree instead, so that each costly operation passes
a hook that adds to the same step count. A hook is an index (`$key[k]`) and not a call, which would need a frame and an
allocation. In a profile of a checkout the hooks take 7%, the arithmetic inside them included. A test runs programs with
and without the rewriting and compares the results.

**What the attacks showed.** The 71 in `attack_test.go` all stop; the greediest had allocated 84 MiB. The first cost
model took a probe along a hash chain to be cheap. Integers `i << 32` all have one hash, so that each probe compares big
integers, and filling a dict with them ran for 2.8 s before the limit struck. Such keys now pay for their size at each
probe: 0.17 s, still the slowest; the others take under 0.1 s. The price is that every lookup costs more once a call has
seen a large dict. A call can build one of 4,000 keys, but not of 12,000.

A later reading of the code found two more. The keys of a dict literal were not metered, and colliding ones ran for 1.7 s; they now
stop after 0.14 s. A function with `**kwargs` hashed an argument's name of 240 kB in every call, for 2.1 s; a name of over 256 bytes
is now refused at the deploy.

[costly-calls.md](costly-calls.md) later found a dozen more, and added a limit on real time after all.
Bugs [19](bugs/bug-19-one-call-kills-proxies.md), [20](bugs/bug-20-colliding-names.md) and [63](bugs/bug-63-large-dicts.md) changed the prices again, and ended the limit on a dict's size.

**Speed** (`go test ./examples/shop -bench .`, microseconds a call, two runs on a busy 32-core Xeon, `GOGC=800`):

| | new dicts in each call | decoded dicts recycled |
|---|---|---|
| hold, general admission | 11.2, 9.8 (6.6 kB) | 12.7, 9.7 (3.6 kB) |
| checkout of a hold, general admission | 13.2, 13.7 (9.3 kB) | 13.1, 15.0 (5.7 kB) |
| checkout of a hold, numbered | 16.1, 14.6 (9.8 kB) | 14.8, 13.9 (6.3 kB) |
| checkout outright, numbered | 19.3, 20.3 (11.1 kB) | 22.5, 19.4 (7.5 kB) |
| the same, two blocks | 38.8, 32.7 (16.6 kB) | 35.6, 30.0 (11.5 kB) |

The aim was 10 µs and is missed. The guess that allocating Starlark's 500-byte dicts was the cause was wrong: recycling
them changes the time by less than the noise. It is kept for the third less garbage. The profile is flat: 21% decoding,
11% encoding, and the rest in the interpreter. One thread still runs about 70,000 checkouts of holds a second.
[core-costs.md](core-costs.md) later made calls cheaper.
