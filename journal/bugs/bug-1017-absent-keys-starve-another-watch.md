# Bug 1017: a watch was starved by the absent keys of another on its stream

State: fixed

Found by: a test of the clients from outside

**How it showed.** A watch of 60 absent keys joined the stream of one whose key existed. That one was then stale for 28 s of 35.

**Cause.** A proxy ends a stream whose absent keys the user's rate cannot pay for, and refuses her a new one for a while. The two watches then shared again.

**Fix.** [The trial](bug-1015-a-forbidden-watch-takes-all-connections.md) shows whether a watch has absent keys. Those that have some share only with each other.

Parting them only after the first failure would leave the innocent watch stale for the whole fine. A proxy that dropped just the absent keys would break the promise that the newest state always comes.

**Test.** "keep absent keys out of the streams of those that have none" in `shared.test.ts`.

**Cost.** Such watches take one more of the browser's connections.

**What is left.** The rate is the user's. While she is over it, none of her watches can begin a stream, and those with absent keys end together.
