# Bug 1930: an old disk served an erased value whose wrong date no proxy had a note of

State: fixed

Found by: a review of the fix of [bug 1485](bug-1485-an-old-disk-serves-a-misdated-change.md)

**How it showed.** Clocks that were ahead dated a change in the future, and feeds dropped it. Every proxy that had it then lost its disk, or went back to an earlier copy, before the key was erased.
Once the date had come, a proxy started on a copy that had the change. Its feed served the value.

**Cause.** An erasure that had ended covered changes by their dates. Three fixes had each added a way to learn of wrong dates, and this case escaped them all.

**Fix.** The dates only guarded against an erasure that names too high a version. So the version is now lowered to the key's last, and an erasure masks by versions alone.
The notes of wrong dates are gone: those from receipts, from erased changes and from dropped files.

| Where the version is lowered | Why |
|---|---|
| When the erasure is asked for | No write that follows the request is erased |
| By each proxy, before it writes the erasure into its ledger | A proxy of 86c36ac3 may have taken the request. So the fix needs no cluster version |

Such an entry has the last possible date for `done_at`. Earlier releases then mask by versions alone too, and pass the entry on unchanged.

Two faults were found beside it. An erasure of a value that the key still had never ended, and held up all later ones: it is now refused.
And an erasure through an overwritten version left that value as the next change's `previous_value`.

The first version of this waited for ever for the holder of a key in an unknown region, which 86c36ac3 had taken. A rolling upgrade of real proxies showed it.

**What lost.**
- A flag in the atlas for erasures whose version was checked. It needs version 4, and until then erasures would have had neither the flag nor the notes.
- Lowering the versions in the ledgers of 86c36ac3 at the upgrade. One that was too high would then hide the writes between its erasure and the upgrade, and only their dates tell those apart.
  So those entries keep the dates that they were stored with. They also keep the rule for dates that are still to come ([bug 2280](bug-2280-an-upgrade-uncovers-an-erased-value.md)). Erasing the key again frees it of dates.

**Cost.** An erasure needs its key's holder: once for the request, and once for each proxy. If a shelf goes on from old disks and repeats versions, feeds hide the new values that bear erased ones.

**Test.** `TestAnOldDiskBringsBackNoErasedValueWhateverItsDate`, `TestAnErasureOfAnEarlierReleaseKeepsToItsDates`, and on real processes `TestAnOldDiskServesNoErasedValueWhoseWrongDateNobodyKnows`.
