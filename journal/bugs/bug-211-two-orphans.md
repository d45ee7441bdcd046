# Bug 211: two proxies that knew only each other never caught up

State: fixed

Found by: a tester of the fixes of the core

**How it showed.** Two proxies were down while all others were replaced at new addresses. They started on their own disks, with `--join` naming a live member, and answered 503 for good.

**Cause.** The fix of [bug 175](bug-175-old-disk-that-knows-no-member.md) dialed the `--join` addresses only while a proxy had no link at all. These two linked with each other.

**Fix.** A link counts only while the proxy has caught up. So one that has not for 2 s dials those addresses too.

**Test.** `TestOrphansThatKnowEachOtherLearnFromASeed`.

**Does it let an old atlas in?** No. Only a newer one is adopted, and it renews no lease: the proxy still admits nothing until the leader or the witnesses of that atlas have answered its pings.
To offer a forged one takes a seed's or a member's address, and the key of the authority or of a proxy that joined after the victim's atlas. No token is enough. That was so before, at rarer moments. This was read, and not tested.

**Cost.** One handshake with each seed every 2 s, from each proxy that cannot catch up. Such a proxy takes an atlas on the authority's word alone, as only one without any link did before ([trust](../../docs/guarantees.md#trust)).
