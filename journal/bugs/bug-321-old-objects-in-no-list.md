# Bug 321: a recovery's report sent the operator after recent creations, when old objects were lost unlisted

State: fixed

Found by: a tester of the operator's tools

**How it showed.** A shelf retired into another while one of that one's voters was cut off. The other voters then died for good. After `fletch recover`, 100 old objects were gone, and half of them were in no list.

**Cause.** Their buckets had moved with them, and the retired shelf was erased, so no record of those names was left. The report said that only names created on the lost shelf could be missing.

**Fix.** The names cannot be listed. The report now has `inherited_from` for each lost shelf that had taken over a retired or a lost one, and the command and the manual say what may then be missing.

**Test.** `TestAReportNamesTheShelvesThatALostOneHadTakenOver`, `TestAReportWarnsThatInheritedObjectsMayBeInNoList`.

**Cost.** The report says so also if the survivor missed nothing. To tell the two apart would change a stored format.
