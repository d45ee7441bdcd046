# Which refusals to doubt

**The problem.** A proxy takes its own address in `Host` for a sign that nothing can have sent a write twice. A server that rewrites `Host` and resends defeats that, so a write that has run can be called refused ([bug 350](bugs/bug-350-resent-write-called-refused.md), and bug 1170 for what is left).

**What was built.** For a write with an ID, `Host` counted only beside `Fletch-Target`, whose senders check `sure_for`. Any other sender got `unknown`, unless it sent `Fletch-No-Resend`. Through real nginx, curl with an ID was then never told `refused` falsely.

**Why it was undone.**

- The clients of 1261a67a look like curl. With nothing in between, they got `unknown` for a procedure that does not exist, and failed their own tests in `make old-clients`.
- So did every program that follows the manual of 4fe11fcb, which promises `refused` to a request that came straight. The lab and the audit both reported violations until they sent the new header.
- It mended one case of three. A write without an ID, and a resender at the proxy's own address, stayed as they were.

**Having the holder commit the refusal** was not built. It would make a refusal true of every copy, but the refusals that matter cannot get that far. A 503 comes from a proxy that cannot reach the holder,
and a 429 from one that has no time to. It would mend only a 401, 403 or 404, and would let a caller without a valid token cause commits.

**Doubting 503 and 429 for every write** without `Fletch-Target` was built next. A write without an ID then got `unknown` and no ID, so it had no safe retry after a plain overload.
That broke the promise that such a write is told an ID, and six tests of the API. A hidden resender can run it twice in any case.

**Chosen: doubt 503 and 429 for a write with an ID.** Those differ from proxy to proxy, so one fault is enough for a false refusal. The others take an admin's act between the two copies.
Its sender does the same after either outcome: it sends the request again. The clients of both releases pass their own tests.

**What is left to try.** Doubt those two for Fletch's own clients too, unless a program tells them that nothing resends. That would mend a resender which has a proxy's own name, port and certificate.
Every service would then lose `refused` under overload and in an outage, and the command line its exit status for that.
