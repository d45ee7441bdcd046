[5ed3a3f2.csv](5ed3a3f2.csv) has the rows of [`hot-block` and `baskets`](../../the-last-timings.md#the-final-code).

**The first comparison is withdrawn, since it was unfair to the peers.** Both kept a row to themselves until another region had its last write, so any
popular event made a queue. Its ratios, such as 143 times in the p99 of regional checkouts, measured that mistake. Once it was mended, a PostgreSQL for
each region matched Fletch in that figure, 70 against 69 ms, and a single one beat Fletch in the p99 of all checkouts, 169 against 174
([journal](../../../treating-the-peers-fairly.md)). That run's report was not kept. The withdrawn reports are in this folder at commit `03f743b`.
