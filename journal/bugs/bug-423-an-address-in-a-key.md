# Bug 423: an e-mail address in a key got an error about regions

State: fixed

Found by: a review as a new user

**How it showed.** `fletch put email/a@example.com 1` said only `the cluster has no region "example.com"`.

**Options.** Taking an unknown region for a part of the name would turn a misspelt region into another key, and change a key's meaning when a region joins.

**Fix.** That refusal, and that of any byte which a key may not have, say how to write it: `:40` for `@`, as the clients' `segment` does.

**Test.** `TestABackupGoesToAnS3EndpointWithAPath` writes such a key by that advice, and restores it.
