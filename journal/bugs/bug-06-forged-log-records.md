# Bug 6: what a client once sent was taken for a record of the log

State: fixed

Found by: the review at 52a7f88

**How it showed.** A shopper had calls rejected for a seat with an odd name, so that her text reached the log. After a clean stop all three proxies refused to
start: "damaged at byte 972237, and has later writes". With another text, a proxy that was killed came back without its atlas, and erased its keys.

**Cause.** Pebble reused the files of old logs, so old entries followed a log's end. It replays a record of its oldest format there, which needs no log number.
And our own check for damage searched every byte after the end for a record, also inside a write that was torn.

**Fix.** No log's file is reused (`raftlog/pebble.go`). Each record begins with a *seal*, 16 random letters from `store/log/SEAL` that no client sees, and only
a record with the seal proves damage (`raftlog/tail.go`). Either half alone leaves one of the two causes.

**Tests.** `TestWhatAnEntryOnceHeldIsNeverReplayedAsAWrite` and `TestATornWriteIsATornEndWhateverItHolds`. On real processes, with `-tags slow`:
`TestNoShoppersTextKeepsAProxyFromRestarting` and `TestNoShoppersTextErasesAProxyThatIsKilled`.

**Cost.** A small file, 18 bytes a record, and slower syncs, since each one now extends its file. With two stores on a busy disk the median went from 0.77 to
1.01 ms, and from 1.10 to 1.32. It was not measured on a quiet disk. Zeroing old files in the background might win it back, and was not tried.
