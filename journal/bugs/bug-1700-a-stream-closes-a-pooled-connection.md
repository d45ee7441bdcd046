# Bug 1700: a user's stream closes a connection that a balancer may be about to use

State: open

**For users.** Behind a balancer, a user who opens a watch while 16 connections count for her can rarely cost another's request a 502. Retry it with the same ID, as the clients do.

Found by: the fix of [bug 1200](bug-1200-users-limit-closes-a-pooled-connection.md), of which this is the rest

**How it shows.** A user has as many connections as she may, some of them idle in a balancer's pool, and opens a watch. One idle connection is closed. A request that is just then on its way over it gets the balancer's 502.
That has been shown on the registry, and not seen with a real balancer.

**Cause.** A stream keeps its connection, so it cannot borrow a place until its answer.

**The bound.** In one run the idle connections are her own, and she never uses them again. In another they are a balancer's, which opened them for her requests. The proxy reads the same bytes in both.
In the first it must serve the stream and keep her limit, so it must close one. It then does that in the second too.

**Options.** Each gives up a promise: to refuse the stream until an idle connection has been silent for two minutes, or to count only connections in use.

**Test.** `TestAUsersStreamClosesNoConnectionThatABalancerShares` is expected to fail.
