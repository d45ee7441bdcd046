# Bug 350: behind nginx, a write that took effect was called "refused"

State: fixed

Found by: a review among other people's programs

**How it showed.** nginx with its defaults stood before two proxies, one of them cut off. The other was killed with writes under way. nginx sent each PUT again, to the one
that was cut off, and passed on its 503. In four runs of five, one to three "refused" keys existed.

**Cause.** A proxy knows only that its own copy had no effect. Bug 14 had the same cause in browsers, and its fix was in the TypeScript client alone.

**Options.**

| | Why not |
|---|---|
| Tell operators to turn resending off | The default stays a wrong answer |
| Send every write as a POST | nginx can be told to resend those, and other servers do |
| Make the refusal true, by a receipt that bars all copies | It takes a commit, and a proxy refuses because it is cut off or full |
| Call every refusal of a write unknown, unless it is for the form | Right, and simple. But a service that talks straight to proxies would lose "refused" under overload, where it matters most |
| Look for `Via` or `X-Forwarded-For` | By default neither nginx nor HAProxy adds any header |
| Let the client compare its socket's address with the one that the proxy saw | NAT fails it, Node's `fetch` hides the socket, and it does nothing for curl or older clients |
| Doubt by default, and look for proof that the request came straight | Chosen |

The first guess was that a proxy could detect a balancer. It can only detect that there seems to be none: the request names this very socket in `Host`. A balancer stands before
several proxies, so it has another name or port. One that rewrites `Host` to the proxy's address still fools the proxy. So the refusal also says, in `sure_for`, which address the client must have dialled,
and the clients compare. A balancer that never resends says so in `Fletch-No-Resend`, and gets its refusals back.

The status is kept, and only `outcome` changes. A 504 would have agreed with the old table of statuses, but would lose the turn of a 429, and the 401 on which a client gets a new token.

Listing which refusals every copy meets turned up three that look like form and are not. A 400 from the core depends on the proxy's atlas and clock. An admin's 400 depends on the cluster.
A user's 403 depends on the last deploy. And a rejection is in doubt too if the request has no ID: the second copy of "create if absent" gets 412 because the first has run.

Clients of the first release get a new token only after a 401 that is `refused`. Behind a balancer a write's 401 is now `unknown`, so a client that only writes would be stuck for good.
A token that had expired two minutes before the ID's date cannot have run that ID anywhere, so that refusal stands, and bounds the wait.

**Tests.** `TestAWriteThatABalancerSendsTwiceIsNeverCalledRefused` has real nginx and HAProxy in four set-ups, and loses the first answer on purpose. `TestTheShippedBalancersSendNoRequestTwice`,
`TestOnlyARequestThatCameStraightIsToldRefused`, `TestBehindABalancerARefusalIsTrueOfEveryCopy`, `TestARefusalIsBelievedOnlyIfItIsTrueOfEveryCopy`, and its like in the other two clients.

The review's steps were also repeated by hand, once for each build of the proxies, with 20 writers for each client. The first release's Python client before its own proxies called 3 stored keys refused.
Neither it before the new proxies, nor the new Python and TypeScript clients before either, called any.

**Cost.** Nothing for a success. A client that reaches a proxy by an alias or a mapped port is told `unknown` where `refused` would be true. So is a new client by a proxy of the first release.

**What is left.** A resending server at the proxy's own advertised name and port, which adds no header, looks like none to both ends. A plain HTTP client cannot see through one that rewrites `Host`: see [bug 1170](bug-1170-host-taken-for-proof.md).
