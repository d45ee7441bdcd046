# Importing into a running cluster

## The problem
`fletch restore` takes only JSON lines, and only an empty cluster. Loading one more stadium took a script of one's own.

## One write for each row
A transaction could carry 16 rows. But it gathers its objects on one shelf first, and new names are spread over all shelves by their buckets, so 15 stubs would travel in parcels for
each commit saved. A restore's bulk load is faster still, but has no conditions, receipts or priority, and feeds would miss it. Plain conditional writes need no new protocol, and shelves batch them anyhow.

## Finding the table without guessing
A sniffer counts separators, and is wrong about a German file whose only commas are decimal. The user has already named some columns, in `--key`. So the header is the first row that has those,
and the separator is the one that makes it so. That also skips titles and Excel's `sep=` line.

Cells are text unless a type is given, since inferring types turns seat `007` into 7. A typed cell is read both ways, with a decimal point and with a comma, or day first and month first.
It is taken if only one reading exists, or both agree. Otherwise the row is bad, and the message names the option.

A small table was saved in 72 ways that people's tools have. 44 gave the same bytes, and 14 were refused with the line and the cause. The rest differed as the file did, but for one:
a row of totals became `seat/Total-124`. Such a row is now bad.

## Measured
400,000 rows took 95 s with `--parallel 1024`, into six proxies with a feed, all on three cores.

## Yielding to checkouts
I had taken low priority to be enough. `hot-block` ran on ten real proxies of a quiet machine, with and without an import, twice for each row.

| `--parallel` | Checkouts' p50, ms | p99, ms | Shoppers' requests refused |
|---|---|---|---|
| 256, the default, which wrote 840 rows a second across the world | 119 and 121, against 119 and 115 | 363 and 358, against 356 and 343 | 0 |
| 4,096 | 173 and 150, against 117 and 112 | 482 and 442, against 358 and 339 | 147 and 142 |

Priority orders a holder's queue, but thousands of rows that wait, are refused and return still take the proxies' time. A lower limit would be wrong for some other cluster.
So the import has [a window](../internal/cli/bulk/window.go), which halves when its rows begin to take longer. That was measured only where import, load and six proxies shared three cores, in one run each:

| | Checkouts' p50 and p99, ms | Refused | Rows in 14 s |
|---|---|---|---|
| No import | 36, 87 | 0 | |
| 4,096 rows under way | 266, 1,250 | 297 | 5,993 without a hole |
| A window of up to 4,096 | 87, 179 | 0 | 22,606 |

So an import still slows checkouts where it uses up the last idle processor, and `--rate` is for that. With the default it wrote 880 rows a second across the world.
