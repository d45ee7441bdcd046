# Bug 372: a proxy that was restarted from its `argv` outlived `fletch dev`

State: fixed

Found by: a review in a browser

**How it showed.** After Ctrl-C that proxy ran on, and the next `fletch dev` found its port taken.

**Cause.** `fletch dev` stopped only its own children.

**Fix.** At its end it also stops whichever process has locked one of its data folders. The kernel names that process, so no stale file of process IDs can make it stop a stranger.
It does not do so at its start, when the holder may belong to another `fletch dev` on the same folder.

**Test.** `TestDevPrintsALineThatBuysATicketAndResumes`.

**Cost.** None.
