# Bug 1425: a silent connection to PostgreSQL hung a follower for good

State: fixed

Found by: a test of the clients from outside

**How it showed.** A relay stopped passing bytes, and kept the connection open. New connections worked, but after 150 s the follower had neither gone on nor said anything.

**Cause.** No statement had a deadline, and the relay answered TCP's keep-alives.

**Fix.** A step has a minute, and is then tried on a new connection with twice the time. A fixed limit would never let a large snapshot end. Asking `pg_stat_activity` whether the statement runs fails behind a pooler.

**Test.** `TestAStepThatGetsNoAnswerIsTriedAgainWithMorePatience`.

**Cost.** A step of over a minute takes up to three times as long.
