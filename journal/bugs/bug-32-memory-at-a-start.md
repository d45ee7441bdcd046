# Bug 32: a start went beyond `--memory`

State: fixed

Found by: the review at 52a7f88

**How it showed.** A proxy that was 95% full took 3,347 MiB as it restarted, with `--memory 3072MiB`. With all data on one shelf it took 1,275 MiB of 1,024.

**Cause.** A start read all encoded snapshots and all logs before it decoded any, and a log could be as large as its state. So it needed twice the data, and its largest shelf once more. The share for data is half of the memory.

**Fix.** A snapshot is decoded straight from its file. A checkpoint is made once the log has outgrown half of the state, so a start needs about one and a half times the data.

**Tests.** `test/operators/memory_at_start.py`, with three shelves, and with one whose restart comes just before a checkpoint. `TestALogIsCheckpointedBeforeItOutgrowsHalfOfTheState` has the bound.

**Cost.** A large shelf writes its checkpoints twice as often: up to two bytes for each byte of log, where it was one. A start reads each snapshot twice, for its checksum. Neither was timed.

**An attempt that was not enough.** Decoding from the files alone left 3,007 MiB, and a full proxy would have gone over.
