# Bug 269: a build with other formats was taken for a peer

State: fixed

Found by: the check of the promises (LIVE-7, OPS-9)

**How it showed.** Proxies of b4fc6ff and of a later build were mixed. They could not decode each other's messages, and two panicked in `atlas.NewView`.

**Cause.** Before the first release, formats change within cluster version 1. The numbers in the handshake and in the data folder were raised by hand, and nothing noticed when that was forgotten.

**Fix.** Both now come from `format.Layout`, which is 3. A peer or a data folder of another layout is refused. A test fails if a golden file changes and the layout does not. After the first release the layout stays, and cluster versions do this job. Backups have no layout: their format has not changed, and they are the way across.

**Tests.** `TestABuildOfAnEarlierLayoutIsNotHeard`, `TestAStoreOfTheSecondLayoutIsRefused`, `TestTheDraftChangesWithEveryChangeOfFormat`. Since the first release, [drafts](../freezing-formats.md) do the job between unreleased builds.

**Cost.** Format: no earlier build's proxy or data folder is accepted, even if its formats happen to be the same. Such a build says only "tls: no application protocol" of a newer peer.
