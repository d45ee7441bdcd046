Each file here is one `fletch-lab compare`, as `make compare` makes them.

**The first comparison is withdrawn, since it was unfair to the peers.** Both kept a row to themselves until another region had its last write, so any
popular event made a queue. Its ratios, such as 143 times in the p99 of regional checkouts, measured that mistake. Once it was mended, a PostgreSQL for
each region matched Fletch in that figure, 70 against 69 ms, and a single one beat Fletch in the p99 of all checkouts, 169 against 174
([journal](../../../treating-the-peers-fairly.md)). That run's report was not kept, and this folder has no other yet. The withdrawn reports are in this folder at commit `03f743b`.
