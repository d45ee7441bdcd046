# The client path

**The problem.** A refusal cost 29 to 36 µs, where a bare loop takes 5. And an operator's new connection waited behind a crowd's until it timed out.

## An operator's new connection
One proxy on one core had 600 busy connections, and 10,000 more from the same address that dialled again whenever they failed. `fletch where` ran once a second.

| | Its times, s |
|---|---|
| before | timed out after 10, both times |
| with a pass in its hello, and accepting first among the chores | 1.2, 1.2, 1.1, 0.7, 1.4, 1.0 |

A port for operators would also get past the kernel's queue of connections, but it is an option that must be set, opened and known before the bad day. The pass needs nothing.
Beyond about 1,400 new connections a second to a full core, that queue stays full, and an operator waits in it. That figure is from the share, and was not measured.
