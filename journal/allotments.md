# Allotments

## The problem
When a sale goes global, every hold and checkout goes to its block. In `global-on-sale` they wait 175 ms at the median and 316 at p99, and no
protocol for one object can do much better. So the stock has to be split: [the manual](../docs/allotments.md) says how that works and what it costs.
