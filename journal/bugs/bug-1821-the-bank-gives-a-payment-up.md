# Bug 1821: the storefront's bank gives a payment up

State: fixed

Found by: a test of the storefront in a browser

**How it showed.** A shopper paid while the proxies were down for 35 s. She got neither her seats nor a refund. After an outage of 10 s she got her seats.

**Cause.** The stand-in made one call of `confirm`, which ends with the client's timeout.

**Fix.** It tries for three days, unless the call itself is at fault. The payment's key makes it count once.

**Test.** `TestTheBankConfirmsAgainUnlessItsCallIsAtFault`.

**Cost.** A goroutine for each payment that waits. The stand-in still keeps those in memory, so it forgets them if `fletch dev` is stopped.
