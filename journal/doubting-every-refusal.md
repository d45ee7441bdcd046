# Doubting every refusal: an attempt that was undone

**The problem.** A proxy takes its own address in `Host` for a sign that nothing can have sent a write twice. A server that rewrites `Host` and resends defeats that, so a write that has run can be called refused ([bug 350](bug-350-resent-write-called-refused.md), and bug 1170 for what is left).

**What was built.** For a write with an ID, `Host` counted only beside `Fletch-Target`, whose senders check `sure_for`. Any other sender got `unknown`, unless it sent `Fletch-No-Resend`. Through real nginx, curl with an ID was then never told `refused` falsely.

**Why it was undone.**

- The clients of 1261a67a look like curl. With nothing in between, they got `unknown` for a procedure that does not exist, and failed their own tests in `make old-clients`.
- So did every program that follows the manual of 4fe11fcb, which promises `refused` to a request that came straight. The lab and the audit both reported violations until they sent the new header.
- It mended one case of three. A write without an ID, and a resender at the proxy's own address, stayed as they were.

**What is left to try.** Make the refusal true instead of doubting it: have the first key's holder commit it for that ID. That cannot work for a proxy that is cut off, so only that proxy's 503 would need to become `unknown`, which old clients retry anyway.
