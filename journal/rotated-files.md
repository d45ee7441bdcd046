# A follower's file may be rotated

**The problem.** Operators rotate files of JSON lines, whatever a manual says. A follower wrote on into the deleted file and moved its cursor, and five of ten orders were lost without a word ([bug 2160](bugs/bug-2160-a-follower-writes-into-a-deleted-file.md)).

## Renaming
- *Reopen on SIGHUP,* as daemons do. It is right only if the operator has set that up.
- *Look at the path before each page.* A rename, a read and a delete can still come between the look and the write.
- *Look after the sync as well.* That lost nothing, but the sync is most of a busy follower's time. Pages were cut off while gzip read them, and 13 lines came twice.
- *Look just before and after the write, and sync then.* This was chosen. If the path still leads to the file after the write, whoever renames it later has the page. If not, the page is cut off and written to the next file.
  A copy that was made in between has it twice, which a reader can tell by versions. It is never in neither.

## Emptying in place
logrotate's `copytruncate` copies the file and then empties it. What is written in between is in neither, and the follower sees only an empty file.

- *Go on,* as before. That loses those lines silently.
- *Write the last minutes again.* No number of minutes is sure, and every rotation would repeat lines.
- *Always stop.* That is safe, but stops a quiet follower that has lost nothing.
- *Look for the copy.* This was chosen. The cursor has the file's length and last 256 bytes, so a file beside it that has those is proof. Without proof it is a gap, and `--on-gap` decides.

The cursor also has the file's inode, so the same holds between runs, and a restart does not pass over the gap. A file that is deleted and made again by somebody else may get the same inode, and then gives a needless gap.

## Standard output
A follower cannot reopen what a shell has opened. If that is a file, it syncs each page, and stops once the file has left the path that `/proc` gave at the start. Behind a pipe it can see nothing.

## With logrotate itself
It rotated each file about 100 times in 40 s, while three clients wrote. A follower that stopped was started again.

| Lines in no file, though the last run ended with 0 | 86c36ac3, of 17,656 | Now |
|---|---|---|
| `create` and `compress` | 17,588 | 0 |
| `copytruncate` | 30 | it stops, with 1 |
| standard output, `create` and `compress` | 17,656 | 0 |
| standard output, `copytruncate` | 44 | it stops, with 1 |

## Wrong guesses
We took an output that had no name at the start for one that a parent reads through its descriptor. In that trial the file was rotated and deleted while the follower was starting, and all 7,448 lines were lost. With a cursor, it now stops.
A file that is renamed in the milliseconds between the shell's opening it and the follower's first look is still taken for the right one, until it is deleted.

We first refused all bytes beyond the cursor that no page had announced. A test that tears a line by hand showed that to be too strict: no cursor can have passed half a line, so it is safe to cut.
