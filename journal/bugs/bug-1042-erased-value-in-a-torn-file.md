# Bug 1042: an erased value stayed in the torn end of a feed's file

State: fixed

Found by: a test of damaged disks from outside

**How it showed.** A proxy died, and its open segment lost its last 20 bytes. Later `erase --wait` said that the values were gone. One was still in that file, in the clear.

**Cause.** A start ignores a torn block, but leaves it in the file. An erasure searched only whole blocks, and rewrote a file only if it found something.

**Fix.** An erasure also rewrites any file that is longer than its whole blocks. Cutting the end off at the start would not have mended the files that an earlier release has sealed with their torn ends.

**Test.** `TestAnErasureCutsOffATornEnd`.

**Cost.** One rewrite for each torn file.
