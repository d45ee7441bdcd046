# Bug 1283: tables of marks and large answers pile up behind a stalled disk

State: fixed

Found by: a reading of the fix of [bug 1190](bug-1190-a-witness-that-crashes-forgets.md)

**How it showed.** Only in unit tests. Three real proxies, with a stall of 8 s and 100 readers of a large value, kept to `--memory`.

**Cause.** Each round with a new mark queued a copy of the whole table, though only the last is written. With hundreds of shelves, a stall of some seconds would keep thousands of copies.
The answers that waited were bounded in number, but not in bytes.

**Fix.** The store keeps only the latest table. Answers wait up to 64 MiB, and any more count as lost messages.

**Tests.** `TestOnlyTheLatestMarksWaitForAStalledDisk`, `TestTheAnswersThatWaitForAStalledDiskAreBoundedInBytes`.

**Cost.** A request whose answer is dropped is sent again.
