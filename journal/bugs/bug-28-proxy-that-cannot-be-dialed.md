# Bug 28: repairs never finished on a proxy that could not be dialed

State: fixed

Found by: the review at 52a7f88

**How it showed.** One proxy had a closed peer port, or a misspelt `--advertise-addr`. It was ready, and nobody logged a warning. A minute after one death five shelves had four healthy voters, and after two more deaths three shelves were stranded.

**Cause.** A link stands whichever end has dialed, so the proxy counted as up and was chosen for replicas. But only the sender dialed for a snapshot.

**Fix.** A sender that cannot dial asks the peer, over their link, to dial back. That, a snapshot that is not sent, and a peer that cannot be dialed for 10 s are all warnings.
Two proxies of which neither can dial the other are cut off from each other, and a repair between them waits until that is mended. `fletch safe-to-stop` counts a proxy that it cannot dial as silent, which errs on the safe side.

**Tests.** `TestAPeerThatCannotBeDialedCallsBackForItsSnapshot`, and `test/operators/undialable_proxy.py` with `firewall` and `address`.

**Cost.** A new kind of frame and of greeting. Such a snapshot starts up to 1.5 s later.
