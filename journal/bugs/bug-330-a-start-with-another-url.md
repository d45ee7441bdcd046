# Bug 330: a start with another `--advertise-url` got a certificate that did not fit its URL

State: fixed

Found by: a tester of the operator's tools

**How it showed.** The start was accepted without a word. `status` and `Fletch-Holder` still named the old URL, but the certificate named only the new host.

**Cause.** The URL was missing from the flags that a start compares with the atlas, and the certificate went by the flag.

**Fix.** Such a start is refused, as with another name, region or peer address. The manual already said that a change takes a new join.

**Test.** `TestAStartWithAnotherURLIsRefused`.

**Cost.** A proxy whose flag differs from its record no longer starts. Leave the flag out, and give further hosts with `--tls-name`.
