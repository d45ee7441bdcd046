# The target, on the code of 0.4.0

## The questions, written before any machine was started
32 cores cannot play these loads, and [earlier fleets](where-the-time-goes.md) failed in ways that no smaller bed had shown. 615 core-hours are left, so they are asked in this order, on a fleet that shrinks twice.

1. **Is the record sale carried,** three times, with nothing unanswered, a checkout p99 of 500 ms, 3 s with the kill, and no wait over 10 s?
2. **Is it carried when doubled?**
3. **Is the p99 of `peak` 220 ms, and does `flapping-region` end,** on machines like those on which it collapsed?
4. **Does one event keep selling and recover** at [three times its capacity](../../lab/plans/the-sale-alone-tripled.json)?
5. **Do ten minutes stay level,** with 20 million objects and 2 million connections?

[This](../../lab/plans/target.txt) is the list of runs. Nothing is left for 1,000 machines: [100 were tried](real-power-cuts.md).
