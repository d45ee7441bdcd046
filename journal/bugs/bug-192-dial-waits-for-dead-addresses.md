# Bug 192: a dial waited 1.5 s for each dead address of a peer

State: fixed

Found by: a tester of the fixes of the door

**How it showed.** Peers' names had one IPv4 and two IPv6 addresses, and a firewall dropped IPv6. `fletch safe-to-stop` said wrongly that a restart would strand the atlas, and a restarted proxy was ready after 3.5 s.

**Cause.** Since the fix of [bug 30](bug-30-dead-name-server.md), a proxy looks names up itself. It tried their addresses one after another, where Go's dialer had raced the two families.

**Fix.** Each address has a head start of 300 ms on the next, and the second is of the other family. `safe-to-stop` is right after 0.7 s, and a restart is ready after 0.5 s.

**Tests.** `TestADeadAddressDelaysADialOnlyBriefly`.

**Cost.** A peer that has several addresses, and is over 300 ms away, may see a connection that is closed at once.
