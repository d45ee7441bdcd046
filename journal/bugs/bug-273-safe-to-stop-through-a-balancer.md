# Bug 273: through a balancer, `safe-to-stop` said yes for another proxy

State: fixed

Found by: a reading of the recoveries and the operator's advice

**How it showed.** On real proxies. With a balancer's URL in `FLETCH_URL`, the command succeeded for whichever proxy the balancer picked. It printed that name, but `fletch safe-to-stop && systemctl restart fletch` does not read it.

**Cause.** The command took whoever answered for the proxy that was meant.

**Fix.** It takes a proxy's name, and fails if another answers. Without a name, the URL must be the one that the answering proxy advertises.

**Test.** `TestSafeToStopThroughABalancerAnswersOnlyForTheProxyThatIsNamed`.

**Cost.** A script that asks at another address, such as `localhost`, must add the name.
