# Bug 1600: a follower that starts during an outage ends

State: fixed

Found by: a tester, whose recorded sale restarted its follower while most proxies were paused

**How it shows.** `fletch feed follow` is started while no proxy serves, as after a power cut that takes it too. It ends with 1 after 10 s, and copies nothing once the cluster is back. One that was started a second before the outage goes on, as docs/feeds.md promises.

**Cause.** The command looks its feed up before it enters the loop that outlasts outages.

**Fix.** The look-up is repeated by the same rule. [Bug 1825](bug-1825-a-follower-starts-before-its-database.md) is the same for PostgreSQL.

**Test.** `TestAFollowerThatStartsInAnOutageWaitsForItsEnd`.

**Cost.** A follower with a wrong URL no longer ends, but prints its error at each try. A wrong token or feed still ends it, and so does any outage under `--until-caught-up`.
