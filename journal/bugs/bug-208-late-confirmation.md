# Bug 208: a confirm-disk that was held up confirmed a later run

State: fixed

Found by: a tester of the operators' tools

**How it showed.** A truthful `confirm-disk` was held up between the command and the proxy, and ended as unknown. The proxy later restarted on an old disk, and then the request arrived. A confirmed write was lost.

**Cause.** The request named the proxy, and not its run.

**Fix.** A status has `run`, which is random for each start. The Go client, and so the command, reads it and sends it along, and the proxy refuses any other.
A request left in the data folder (`--data`) names the run too, also for `recover-atlas`: it could outlive its sender by 30 s of wall clock, even in a copy of the disk.

**Tests.** `TestALateConfirmationOfADiskDoesNotHoldForALaterRun`, `TestARequestInTheFolderConfirmsOnlyTheRunThatItsSenderHeardFrom`.

**Cost.** One more request, which the proxy answers by itself, and a second more with `--data`. The API has `run` and `local`. A request over plain HTTP that leaves `run` out still works, and means the run that it finds.
