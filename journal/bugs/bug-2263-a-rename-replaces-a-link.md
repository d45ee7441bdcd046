# Bug 2263: a saved file replaces a link, and its target stays old

State: fixed

Found by: giving commands symbolic links, on real processes

**How it showed.** `authority export ca.pem` said that the file trusted the authority, while the file to which it had led kept its old text. A follower's cursor never reached the volume to which its name led. A named pipe as a cursor hung the follower, even through SIGTERM.

**Cause.** Both are saved by a rename, which replaces the link itself.

**Fix.** `place.Replaceable` follows the links first, and refuses what is no ordinary file.

**Test.** `TestAnAuthorityIsExportedToWhereALinkLeads`, `TestACursorIsSavedWhereItsLinkLeads`, `TestANamedPipeIsNoCursor`.

**Cost.** The target's folder must be writable. An import's progress still replaces a link, which at worst repeats rows.
