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
400,000 rows took 95 s with `--parallel 1024`, into six proxies with a feed, all on three cores. Its effect on checkouts was not measured.
