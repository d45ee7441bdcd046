# Bug 1242: two jumps of the clocks still leave lasting certificates

State: fixed

Found by: a test of other fixes from outside

**How it showed.** All clocks were one year ahead, and then ten. After the repair, every proxy kept a certificate of 3,680 days.

**Cause.** The fix of bug 1127 goes by a certificate's predecessor, and that was from the first jump.

**Fix.** If two certificates in a row had ended when they were replaced, a proxy goes on remembering the one before them.

**Test.** "twice ahead and back" in `TestAJumpOfAllClocksLeavesCertificatesOfTheUsualLife`.

**Cost.** A proxy whose certificate has really run out twice in a row remembers an older one, until its next timely renewal. If all clocks fall behind meanwhile, they can shorten its certificate to that one's end.
