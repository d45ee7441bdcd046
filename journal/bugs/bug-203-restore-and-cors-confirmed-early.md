# Bug 203: the end of a restore and a change of CORS were confirmed before they were in force

State: fixed

Found by: a reading of the fixes of bugs 190 and 195

**How it showed.** A proxy's reports were lost. After either command was confirmed, it still admitted requests by the earlier atlas, which lacks the backup's tokens, issuers and modules, or has the old origins.

**Cause.** `Command.Binds` left them out, so they waited only for the proxies that report, as a deploy did in [bug 195](bug-195-old-code-across-one-cut-link.md).

**Fix.** They wait as a revocation does.

**Tests.** `TestAProxyWhoseReportsAreLostDoesNotGoByAnAtlasFromBeforeTheEndOfARestore`, and a new case of `TestAProxyWhoseReportsAreLostDoesNotGoByAnAtlasFromBeforeAConfirmedChange`.
`TestTheStatusLeadsOutOfAWaitForMostProxies` used CORS as a harmless command, with five proxies of fifteen up. It now raises the cluster version to what it is, which waits for all that CORS waited for.

**Cost.** As in bug 195: 2.25 s more while a proxy is silent, and an unknown outcome while half are.

**The other commands,** by reading:

| Command | Why it need not wait |
|---|---|
| fetched keys of an issuer | Nobody is told. `fletch issuer add`, which promises to end a key at once, does wait |
| the beginning of a restore | Nothing is loaded until every proxy has stored it |
| leave, drain, `recover`, the beginning of a rotation, naming keepers, raising the version | The answer says only that it has begun, and later steps have their own conditions |
| cuts of a backup | They give no right and take none |
| a join, and the removal of a proxy that is down | They are the way out when most proxies are gone, so they cannot wait for most. They are promised to take effect only as the atlas spreads |
