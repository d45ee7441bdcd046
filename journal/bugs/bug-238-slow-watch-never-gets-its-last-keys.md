# Bug 238: over a slow link, a watch never got its last keys

State: fixed

Found by: a tester of the clients

**How it showed.** 64 keys of 50 kB that never changed were watched at 50 kB/s. curl had them all after 66 s. After 330 s the three clients had 45 to 47.

**Cause.** A stream that is still sending its first states counts as behind after 3 s. The client left it after its patience, which is 45 s at most, and each new stream began with the same keys.

**Fix.** The patience starts afresh whenever a stream brings its first state of a key. That happens 64 times at most, so a stream that stays behind is still left.

**Test.** `TestAWatchStaysWhileItsFirstStatesComeSlowly`, and its like in TypeScript and Python.

**Cost.** A watch leaves a proxy whose own link is slow only once it has all its keys from there, or none has come for a whole patience.
