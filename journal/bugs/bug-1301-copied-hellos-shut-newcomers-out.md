# Bug 1301: copied hellos from ever new addresses shut newcomers out

State: open

**For users.** A flood of TLS hellos from ever new addresses shuts new clients out. Keep connections open, and filter floods in front of the proxies.

Found by: a review of the known limits

**How it shows.** Each second, 2,000 new addresses send a hello and no more, to a lobby with 512 places. In one run, 49 of 50 honest newcomers were closed or waited over 2 s.

**Cause.** Until its token is due, such a connection is the same as a shopper's. This is the bound of [bug 191](bug-191-strangers-shut-out-newcomers.md).

**Options.** None is known at the proxy. More memory gives more places.

**Test.** `TestMoreHellosFromEverNewAddressesThanPlacesShutNoNewcomerOut` is expected to fail.
