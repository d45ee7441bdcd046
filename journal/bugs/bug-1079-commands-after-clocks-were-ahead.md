# Bug 1079: after clocks were repaired, admins' commands were refused

State: fixed

Found by: a test of wrong clocks on real processes

**How it showed.** Most clocks were nine hours ahead for 15 s, while a job made 288 tokens. Afterwards `deploy`, `token revoke` and `recover` were refused as "too old", also after a restart.

**Cause.** The atlas remembered 256 commands. To forget one, it refuses every ID up to that one's date, and all 256 dates were nine hours ahead.

**Fix.** A command is forgotten only a minute after `Atlas.Past` has passed its date. Wrong clocks hardly move that. Until then the memory grows, up to 1,024 commands.
From cluster version 3, a date that a full memory must forget sooner is kept as a span, [as for receipts](../wrong-clocks.md), and shuts out no other.

**Tests.** `TestCommandsUnderClocksThatWereAheadShutOutNobodyAfterTheRepair`, `TestTheMemoryOfCommandsShrinksOnceTheirDatesHavePassed`, `TestAFullMemoryForgetsWrongDatesAsASpan`.

**Cost.** After a burst of commands, or while `Past` makes up for an outage, the atlas's list of commands is up to four times as long. Format 3 has one more field in the atlas.

**What is left.** Before version 3, over 1,024 commands under wrong clocks still shut admins out. From then on, commands are refused when the forgotten dates truly come, for as long as those span.
A cluster that 4fe11fcb has left in this state stays so until the date, since it cannot tell which commands have run.
