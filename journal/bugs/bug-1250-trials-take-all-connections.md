# Bug 1250: many watches that began together took all of a browser's connections

State: fixed

Found by: a test of the fixes for clocks and clients, on real processes

**How it showed.** A page began 60 watches, 200 ms from its proxy. A read timed out, and the last watch was live after 18 s. With the client of 4fe11fcb that took 3 s.

**Cause.** The fix of [bug 1015](bug-1015-a-forbidden-watch-takes-all-connections.md) gave each a trial on a connection of its own, and each then made its group begin anew.

**Fix.** One newcomer at a time has a trial. The others join without one.
That alone let one forbidden key among them stall the rest for over 20 s, since each carrier was refused in turn. So a carrier also leaves out the member whose key a 403 names. All are now live after 3 to 4 s.

**Test.** "leave a connection free while many wait for their first states" in `shared.test.ts`. Leaving a member out was checked only on real processes.

**Cost.** A forbidden watch that skips its trial costs its group a few requests.
