# Bug 295: a proxy died or hung with the reader of its log

State: fixed

Found by: a tester of the operator's tools

**How it showed.** journald was stopped and started. Nothing happened until one proxy was restarted: the five others logged that, and died together. systemd takes SIGPIPE for a clean exit. A reader that only stalled hung the core.

**Cause.** Lines went straight to the standard error, from the core's goroutine too, and Go ends a program whose write there gets EPIPE.

**Fix.** A proxy ignores SIGPIPE. It waits for a line for 250 ms at most, and for none behind it. The unit also restarts a proxy after SIGHUP.

**Tests.** `TestAProxyOutlivesTheReaderOfItsLog`, `TestAStalledLogHoldsUpOneLineAndCountsThoseItDrops`.

**Cost.** Lines are lost while the reader is gone, or over 4,096 behind, and `command` lines are among them. The proxy used to stop instead.
