# Bug 78: a power cut while the MANIFEST changed could leave a store that is called corrupt

State: fixed

Found by: the review at 52a7f88

**How it showed.** Random power cuts of a disk in memory ended in "could not open manifest file". It takes a file system that keeps a later name in a folder and
loses an earlier one, and was not seen on a real disk.

**Cause.** Pebble syncs its folder only after it has made both the MANIFEST and the marker that names it.

**Fix.** The folder is synced as soon as a MANIFEST is created (`raftlog/pebble.go`).

**Tests.** `TestAManifestIsInItsFolderForGoodBeforeAMarkerNamesIt`, and `TestNoPowerCutStopsTheStart`, whose disk may lose any name that is not synced.

**Cost.** One sync of a folder at each start, and for each MiB of MANIFEST. Not measured.
