# Bug 1170: behind a balancer that rewrites `Host`, plain HTTP was told "refused" of a write that had run

State: fixed in part

Found by: a review of what earlier fixes had left

**How it showed.** nginx set `Host` to the proxy's own address, and sent a write again after its first answer was lost. curl got the second copy's 503 as `refused`. [Bug 350](bug-350-resent-write-called-refused.md) had left this.

**Cause.** The proxy took its own address in `Host` for proof that nothing was in between. It said so in `sure_for`, which only Fletch's clients check.

**Fix.** For a write with an ID, `Host` counts only if the request has `Fletch-Target`, as theirs do. Any other sender gets `unknown`, unless it says in `Fletch-No-Resend` that nothing sends it twice.

**Tests.** `TestAWriteWithAnIDIsToldRefusedOnlyIfItsSenderCanRuleOutCopies`, and "curl with an ID" in `TestAWriteThatABalancerSendsTwiceIsNeverCalledRefused`, with real nginx.

**Cost.** A program of plain HTTP that sends IDs must add that header to keep `refused`. The lab's client and the audit's did.

**What is left.** Two cases, in each of which a straight request and a second copy are the same bytes to the proxy and to the client. Only calling every such refusal `unknown` would mend them, which was not tried.

| Case | What that would cost |
|---|---|
| A write without an ID, behind a server that rewrites `Host` | Every "sold out" and 429 of such a write would be `unknown`, with no safe retry. The server could still run it twice |
| A resending server at the proxy's own advertised name and port, which adds no header | No client could say `refused`, and a deploy with a syntax error would end as unknown |
